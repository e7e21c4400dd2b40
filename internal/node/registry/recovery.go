package registry

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/sobel-market/livedge/internal/cluster"
	"github.com/sobel-market/livedge/internal/transport"
)

// Raft assumes that a member never forgets, but an old disk looks like an
// intact one. So a member takes part in Raft only after this recovery:
//
//  1. It asks the other members for their terms.
//  2. It fences them at a much higher term. What its previous process voted for
//     or acknowledged can then no longer be part of a majority.
//  3. It adopts the most up-to-date log among their replies and its own.
//
// Each step needs replies from enough members that every majority contains one
// of them besides this member: three of four, or two of two. Members that are
// themselves recovering reply too, so a cold start completes. With at most one
// bad disk, a committed entry is in one of the logs that step 3 compares.
const (
	methodFence = "registry.fence"
	// fenceTermStep exceeds the terms that a member can gain in elections that no
	// other member has heard of.
	fenceTermStep         = 1000
	recoveryCallTimeout   = 3 * time.Second
	recoveryRetryInterval = 100 * time.Millisecond
)

type fenceRequest struct {
	// Term is 0 to ask for the term only.
	Term uint64 `json:"term"`
}

type fenceResponse struct {
	Term uint64 `json:"term"`
	// Image is the encoded result of raftLog.getImage, taken after the fence.
	Image []byte `json:"image,omitempty"`
}

func (s *Service) handleFence(_ context.Context, _ string, request fenceRequest) (response fenceResponse, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if image := s.log.getImage(); request.Term > image.GetTerm() {
		if s.raft == nil {
			err = s.log.save(&raftpb.Message{Term: &request.Term, Commit: image.Commit})
		} else if err = s.raft.Step(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: &s.id, To: &s.id, Term: &request.Term}); err == nil {
			err = s.processReady()
		}
		if err != nil {
			return response, err
		}
	}
	image := s.log.getImage()
	response.Term = image.GetTerm()
	if request.Term > 0 {
		response.Image, err = proto.Marshal(image)
	}
	return response, err
}

// recoverLog runs the recovery and starts Raft.
func (s *Service) recoverLog(ctx context.Context) error {
	responses, err := s.collectFenceResponses(ctx, fenceRequest{})
	if err != nil {
		return err
	}
	s.mutex.Lock()
	term := s.log.getImage().GetTerm()
	s.mutex.Unlock()
	for _, response := range responses {
		term = max(term, response.Term)
	}
	// Members that start together choose the same term, and so do not depose each other's leader.
	term = (term/fenceTermStep + 2) * fenceTermStep
	if responses, err = s.collectFenceResponses(ctx, fenceRequest{Term: term}); err != nil {
		return err
	}

	s.mutex.Lock()
	defer s.mutex.Unlock()
	images := []*raftpb.Message{s.log.getImage()}
	term = max(term, images[0].GetTerm())
	for _, response := range responses {
		image := &raftpb.Message{}
		if err := proto.Unmarshal(response.Image, image); err != nil {
			return fmt.Errorf("decode a member's log: %w", err)
		}
		images, term = append(images, image), max(term, response.Term)
	}
	newest := slices.MaxFunc(images, func(a, b *raftpb.Message) int {
		return cmp.Or(cmp.Compare(a.GetLogTerm(), b.GetLogTerm()), cmp.Compare(a.GetIndex(), b.GetIndex()))
	})
	if s.id, err = findRaftID(s.env.Self.Name, newest); err != nil {
		return err
	}
	newest.Term, newest.Vote = &term, &s.id
	if err := s.log.replace(newest); err != nil {
		return err
	}
	return s.startRaft()
}

// collectFenceResponses calls the other members until enough of them have replied.
func (s *Service) collectFenceResponses(ctx context.Context, request fenceRequest) ([]fenceResponse, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s.mutex.Lock()
	members := s.getNewestDirectory().Members().WithRole(cluster.RoleRegistry)
	s.mutex.Unlock()
	results := make(chan fenceResponse, len(members))
	for _, member := range members {
		if member.Name == s.env.Self.Name {
			continue
		}
		go func() {
			for ticker := time.NewTicker(recoveryRetryInterval); ctx.Err() == nil; <-ticker.C {
				callCtx, cancelCall := context.WithTimeout(ctx, recoveryCallTimeout)
				response, err := transport.Call[fenceRequest, fenceResponse](callCtx, s.env.Transport, member.Name, methodFence, request)
				cancelCall()
				if err == nil {
					results <- response
					return
				}
			}
		}()
	}
	majority := len(members)/2 + 1
	responses := make([]fenceResponse, min(len(members)-majority+1, len(members)-1))
	for index := range responses {
		select {
		case responses[index] = <-results:
		case <-ctx.Done():
			return nil, errors.Join(errRecovering, ctx.Err())
		}
	}
	return responses, nil
}
