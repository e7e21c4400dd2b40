package registry

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/network/transport"
	"github.com/sobel-market/livedge/internal/node/directory"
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
//
// The majorities are those of the voters in the most up-to-date log seen so far.
// If a reply changes the voters during step 2, the recovery starts again.
//
// Members that are all recovering may all have bad disks. Unless enough replies are from members
// that run Raft, the log must therefore have every change that a quorum of the regional nodes has.
const (
	methodFence = "registry.fence"
	// fenceTermStep exceeds the terms that a member can gain in elections that no
	// other member has heard of.
	fenceTermStep         = 1000
	recoveryRetryInterval = 100 * time.Millisecond
)

// logPosition describes the last entry of a log.
type logPosition struct {
	LogTerm uint64 `json:"log_term"`
	Index   uint64 `json:"index"`
}

func getPosition(image *raftpb.Message) logPosition {
	return logPosition{image.GetLogTerm(), image.GetIndex()}
}

func comparePositions(a, b logPosition) int {
	return cmp.Or(cmp.Compare(a.LogTerm, b.LogTerm), cmp.Compare(a.Index, b.Index))
}

// compareImages orders logs by how up to date they are. It also orders the first
// snapshots of different members files, so that all members choose the same one.
func compareImages(a, b *raftpb.Message) int {
	if order := comparePositions(getPosition(a), getPosition(b)); order != 0 || a.GetIndex() > initialIndex {
		return order
	}
	dataA, dataB := a.GetSnapshot().GetData(), b.GetSnapshot().GetData()
	return cmp.Or(cmp.Compare(len(dataA), len(dataB)), bytes.Compare(dataA, dataB))
}

type fenceRequest struct {
	// Term is 0 to ask without fencing.
	Term uint64 `json:"term"`
	// logPosition is that of the most up-to-date log that the caller has.
	logPosition
}

type fenceResponse struct {
	Term uint64 `json:"term"`
	// Image is the encoded result of raftLog.getImageAfter, taken after the fence.
	Image []byte `json:"image,omitempty"`
	// IsRecovering reports that the member has not yet confirmed its own log. Earlier releases omit it.
	IsRecovering bool `json:"is_recovering,omitempty"`
}

func (s *Service) handleFence(_ context.Context, _ string, request fenceRequest) (response fenceResponse, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if image := s.log.getImage(); request.Term > image.GetTerm() {
		if s.raft == nil {
			err = s.log.save(&raftpb.Message{Term: &request.Term, Commit: image.Commit})
		} else {
			// Raft takes a response only from a voter, which this member may not be.
			voter := s.voters.GetVoters()[0]
			if err = s.raft.Step(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: &voter, To: &s.id, Term: &request.Term}); err == nil {
				err = s.processReady()
			}
		}
		if err != nil {
			return response, err
		}
	}
	response.Term, response.IsRecovering = s.log.getImage().GetTerm(), s.raft == nil
	response.Image, err = proto.Marshal(s.log.getImageAfter(request.logPosition))
	return response, err
}

// recovery is the state of one run of recoverLog.
type recovery struct {
	service *Service
	newest  *replayedLog
	// term is the highest term in any reply.
	term uint64
	// regionalRevision is the highest revision of a quorum of the regional nodes, or nil until they have supplied it.
	regionalRevision atomic.Pointer[int64]
	// startConfirmation starts confirmMembership at its first call.
	startConfirmation func()
}

var (
	errLogUnconfirmed = errors.New("no running member confirms it, and no quorum of the regional nodes has answered")
	errLogOutdated    = errors.New(`it is older than the regional nodes' directory: start a member that has the current log, or run "livedge restore"`)
	errNoRestoredLog  = fmt.Errorf(`if no member has started on the %s of "livedge restore", copy that into data_dir`, RestoredLogName)
)

// checkLog returns an error if the newest log may lack a confirmed change. recoveredResponders are the members that have replied and run Raft.
func (r *recovery) checkLog(recoveredResponders []string) error {
	env, logIndex := r.service.env, int64(r.newest.image.GetIndex())
	membership, membershipRevision := env.Directory.GetMembership()
	if logIndex > initialIndex && len(recoveredResponders) > 0 && r.newest.hasRecoveryQuorum(env.Self.Name, recoveredResponders) {
		return nil
	}
	r.startConfirmation()
	regionalRevision := r.regionalRevision.Load()
	switch {
	case regionalRevision != nil && max(*regionalRevision, membershipRevision, env.Directory.Revision()) > logIndex:
		return errLogOutdated
	case logIndex == initialIndex && membership.ClusterID != 0:
		// A restored cluster has no first start: its log begins with the snapshot of the restore.
		return errNoRestoredLog
	case regionalRevision == nil:
		return errLogUnconfirmed
	}
	return nil
}

// setLogDoubt makes doubt, a result of checkLog, the cause that CheckLeader reports.
func (s *Service) setLogDoubt(doubt error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if errors.Is(doubt, errLogOutdated) && !errors.Is(s.logDoubt, errLogOutdated) {
		s.env.Logger.Warn("the registry log is older than the regional nodes' directory: waiting for another member or a restore")
	}
	s.logDoubt = doubt
}

// confirmMembership sets regionalRevision, unless ctx ends first.
func (r *recovery) confirmMembership(ctx context.Context) {
	for ticker := time.NewTicker(recoveryRetryInterval); ctx.Err() == nil; <-ticker.C {
		if revision, err := directory.ConfirmMembership(ctx, r.service.env); err == nil {
			r.regionalRevision.Store(&revision)
			return
		}
	}
}

// recoverLog runs the recovery and starts Raft.
func (s *Service) recoverLog(ctx context.Context) error {
	s.mutex.Lock()
	image := s.log.getImage()
	s.mutex.Unlock()
	r := &recovery{service: s, term: image.GetTerm()}
	if err := r.adoptImage(image); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r.startConfirmation = sync.OnceFunc(func() { go r.confirmMembership(ctx) })
	if image.GetIndex() == initialIndex {
		// The members file may lack the present members, or their addresses.
		r.startConfirmation()
	}
	for voterSets := [][]uint64(nil); !slices.EqualFunc(voterSets, r.newest.voterSets, slices.Equal); {
		if err := r.collectReplies(ctx, 0); err != nil {
			return err
		}
		// Members that start together choose the same term, and so do not depose each other's leader.
		voterSets, r.term = r.newest.voterSets, (r.term/fenceTermStep+2)*fenceTermStep
		if err := r.collectReplies(ctx, r.term); err != nil {
			return err
		}
	}

	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.id, s.incarnation = getRaftID(s.env.Self.Name, r.newest.incarnations), r.newest.incarnations[s.env.Self.Name]
	maps.Copy(s.senders, r.newest.names)
	r.newest.image.Term, r.newest.image.Vote = new(max(r.term, s.log.getImage().GetTerm())), new(s.id)
	if err := s.log.replace(r.newest.image); err != nil {
		return err
	}
	return s.startRaft()
}

// adoptImage also gives the node's directory the committed part of image, which has the members' addresses.
func (r *recovery) adoptImage(image *raftpb.Message) (err error) {
	if r.newest, err = replayLog(image); err == nil {
		r.service.possibleVoters.Store(&voterSet{slices.Concat(r.newest.voterSets...), r.newest.incarnations})
		r.service.env.Directory.Apply(r.newest.committed)
	}
	return err
}

type fenceReply struct {
	fenceResponse
	member string
	// base is the log whose position the request had.
	base *raftpb.Message
}

func (r *recovery) applyReply(reply fenceReply) error {
	r.term = max(r.term, reply.Term)
	image := &raftpb.Message{}
	if err := proto.Unmarshal(reply.Image, image); err != nil {
		return fmt.Errorf("decode the log of member %s: %w", reply.member, err)
	}
	if compareImages(image, r.newest.image) <= 0 {
		// An equal log can still know of a later commit.
		if getPosition(image) != getPosition(r.newest.image) || image.GetCommit() <= r.newest.image.GetCommit() {
			return nil
		}
	}
	if image.Snapshot == nil {
		image.Snapshot, image.Entries = reply.base.Snapshot, slices.Concat(reply.base.Entries, image.Entries)
	}
	return r.adoptImage(image)
}

// collectReplies fences the other members at term until enough of them have replied.
func (r *recovery) collectReplies(ctx context.Context, term uint64) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	self := r.service.env.Self.Name
	replies, isCalled := make(chan fenceReply), map[string]bool{self: true}
	// repliesSinceRetry has the members whose last call has ended.
	var repliesSinceRetry []string
	// recoveredResponders are those of responders that run Raft.
	var responders, recoveredResponders []string
	for {
		var doubt error
		hasQuorum := r.newest.hasRecoveryQuorum(self, responders)
		if hasQuorum {
			doubt = r.checkLog(recoveredResponders)
		}
		if r.service.setLogDoubt(doubt); hasQuorum && doubt == nil {
			return nil
		}
		for _, member := range slices.AppendSeq(r.service.listKnownMembers(), maps.Values(r.newest.names)) {
			if !isCalled[member] && r.service.isRaftPeer(member) {
				isCalled[member] = true
				go r.service.fenceMember(ctx, member, term, r.newest.image, replies)
			}
		}
		select {
		case reply := <-replies:
			// An earlier reply may have shown that the member was removed.
			if !r.service.isRaftPeer(reply.member) {
				delete(isCalled, reply.member)
				continue
			}
			if err := r.applyReply(reply); err != nil {
				return err
			}
			if !slices.Contains(responders, reply.member) {
				responders = append(responders, reply.member)
			}
			if !reply.IsRecovering && !slices.Contains(recoveredResponders, reply.member) {
				recoveredResponders = append(recoveredResponders, reply.member)
			}
			repliesSinceRetry = append(repliesSinceRetry, reply.member)
		case <-time.After(recoveryRetryInterval):
			// A member that has replied may have a newer log now.
			if doubt != nil || r.newest.image.GetIndex() == initialIndex {
				maps.DeleteFunc(isCalled, func(member string, _ bool) bool { return slices.Contains(repliesSinceRetry, member) })
				repliesSinceRetry = nil
			}
		case <-ctx.Done():
			return errors.Join(errRecovering, ctx.Err())
		}
	}
}

// listKnownMembers returns nodes that may have a newer log, although this member's log may not name them.
func (s *Service) listKnownMembers() []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for range len(s.messages) {
		message := <-s.messages
		s.senders[message.GetFrom()] = message.from
	}
	names := slices.Collect(maps.Values(s.senders))
	for _, node := range s.env.Directory.Members().WithRole(cluster.RoleRegistry) {
		names = append(names, node.Name)
	}
	return names
}

// fenceMember calls member until it replies or ctx ends.
func (s *Service) fenceMember(ctx context.Context, member string, term uint64, base *raftpb.Message, replies chan<- fenceReply) {
	for ticker := time.NewTicker(recoveryRetryInterval); ctx.Err() == nil; <-ticker.C {
		response, err := transport.Download[fenceRequest, fenceResponse](ctx, s.env.Transport, member, methodFence, fenceRequest{term, getPosition(base)}, transferStartTimeout)
		if err == nil {
			select {
			case replies <- fenceReply{response, member, base}:
			case <-ctx.Done():
			}
			return
		}
	}
}
