package registry

import (
	"context"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/sobel-market/livedge/internal/network/transport"
)

const (
	// kindSnapshotOffer is a MsgSnap with only the Index of its snapshot, which may not fit
	// a message. The follower gets it with methodSnapshot.
	kindSnapshotOffer transport.Kind = 129
	methodSnapshot                   = "registry.snapshot"
	// transferStartTimeout bounds the wait until a member starts to send its log or snapshot.
	transferStartTimeout = 30 * time.Second
)

func (s *Service) handleSnapshot(context.Context, string, struct{}) ([]byte, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return proto.Marshal(s.log.getImage().GetSnapshot())
}

func (s *Service) hasApplied(index uint64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return index <= s.appliedIndex
}

// downloadSnapshots completes each offer and passes it to Raft, until ctx ends.
// The leader repeats its offer, so a failure needs no retry.
func (s *Service) downloadSnapshots(ctx context.Context) {
	for {
		var offer receivedMessage
		select {
		case <-ctx.Done():
			return
		case offer = <-s.snapshotOffers:
		}
		// An offer can cross the acknowledgement. Raft acknowledges an old snapshot by its index alone.
		if s.hasApplied(offer.GetIndex()) {
			offer.Snapshot = &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: offer.Index}}
			enqueueMessage(s.messages, offer)
			continue
		}
		encoded, err := transport.Download[struct{}, []byte](ctx, s.env.Transport, offer.from, methodSnapshot, struct{}{}, transferStartTimeout)
		if offer.Snapshot = new(raftpb.Snapshot); err == nil {
			err = proto.Unmarshal(encoded, offer.Snapshot)
		}
		if err == nil {
			enqueueMessage(s.messages, offer)
		} else if ctx.Err() == nil {
			s.env.Logger.Warn("cannot download the registry snapshot", "peer", offer.from, "error", err)
		}
	}
}
