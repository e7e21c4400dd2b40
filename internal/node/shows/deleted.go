package shows

import (
	"context"
	"encoding/binary"
	"fmt"
	"sync"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/replica"
	"github.com/sobel-market/livedge/internal/protocol/wire"
)

// A deletion stops replication, and leaves the channel's parts on the disks. The archive takes what it lacks from there.

// deletionWait is how long after a deletion a read waits for every replica. A majority has every saved slot unless it has lost a disk.
const deletionWait = 10 * time.Minute

type deletedSlotRequest struct {
	slotRequest
	// MinEpoch is the least epoch of a copy that the caller needs.
	MinEpoch uint64 `json:"min_epoch"`
}

// hasDeletedEntries reports whether the node has an archive, and its disk has the start of the last generation of the deleted channel.
// The node keeps the catalog for that long, so that it does not read those entries again after a restart.
func (s *Service) hasDeletedEntries(record *cluster.Channel) bool {
	payload, _ := s.log.ReadDeleted(media.PartKey{Channel: record.ID, Index: media.FirstIndex(record.Generation)})
	return payload != nil && s.archive != nil
}

// handleReadDeleted returns the epoch and the payload of the slot, or nothing.
func (s *Service) handleReadDeleted(_ context.Context, request deletedSlotRequest) ([]byte, error) {
	payload, epoch := s.log.ReadDeleted(media.PartKey{Channel: request.ID, Track: media.Track(request.Track), Index: request.Index})
	if payload == nil || epoch < request.MinEpoch {
		return nil, nil
	}
	return append(binary.AppendUvarint(nil, epoch), payload...), nil
}

// readDeleted returns the copy of the highest epoch, which is the saved one if any is, or replica.ErrRemoved.
func (c *channel) readDeleted(ctx context.Context, record *cluster.Channel, key media.PartKey) ([]byte, error) {
	s := c.service
	payload, epoch := s.log.ReadDeleted(key)
	request := deletedSlotRequest{slotRequest: slotRequest{channelKey: c.key, Track: uint8(key.Track), Index: key.Index}}
	if payload != nil {
		request.MinEpoch = epoch + 1
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	peers, answerCount := c.listPeers(record), 0
	var answersMutex sync.Mutex
	var calls sync.WaitGroup
	for _, name := range peers {
		if s.env.Transport.Peer(name).Silent {
			continue
		}
		calls.Go(func() {
			response, err := call(ctx, s.env, name, methodReadDeleted, request)
			if err != nil {
				return
			}
			answersMutex.Lock()
			defer answersMutex.Unlock()
			reader := wire.NewReader(response)
			if answerCount++; len(response) > 0 {
				if peerEpoch := reader.ReadUvarint(); payload == nil || peerEpoch > epoch {
					payload, epoch = reader.ReadRemaining(), peerEpoch
				}
			}
		})
	}
	calls.Wait()
	switch isMajorityEnough := payload != nil || s.now().Sub(record.EndedAt) > deletionWait; {
	case answerCount < len(peers) && (answerCount == 0 || !isMajorityEnough):
		return nil, fmt.Errorf("read %s of a deleted channel: %w", key, replica.ErrUnknown)
	case payload == nil:
		return nil, replica.ErrRemoved
	}
	return payload, nil
}
