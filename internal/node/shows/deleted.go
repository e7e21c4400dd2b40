package shows

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/replica"
	"github.com/sobel-market/livedge/internal/protocol/wire"
	"github.com/sobel-market/livedge/internal/storage/replication"
)

// A deletion stops replication, and leaves the channel's parts on the disks. The archive takes what it lacks from there.

// deletionWait is how long after a deletion a read waits for every replica. A majority has every saved slot unless it has lost a disk.
const deletionWait = 10 * time.Minute

type deletedSlotRequest struct {
	slotRequest
	// MinEpoch is the least epoch of a copy that the caller needs.
	MinEpoch uint64 `json:"min_epoch"`
}

// hasDeletedEntries reports whether the disk has the entry at index of the deleted channel, or the start of a later generation.
func (s *Service) hasDeletedEntries(record *cluster.Channel, index uint64) bool {
	for ; isOwnIndex(record, index); index = findNextGenerationStart(record, index) {
		if key := (media.PartKey{Channel: record.ID, Index: index}); s.log.GetDeletedHash(key) != 0 {
			if payload, _ := s.log.ReadDeleted(key); payload != nil {
				return true
			}
		}
	}
	return false
}

// discoverDeletedChannel creates the state of the deleted channel that stream belongs to, unless it is in loaded. A deletion can precede the first checkpoint.
// loaded must have the channels of all earlier generations. The result adds a created one.
func (s *Service) discoverDeletedChannel(stream replication.StreamID, loaded []*channel) []*channel {
	record := s.env.Directory.GetChannelRecord(stream.Channel)
	deletion := record.LastDeletion
	if deletion == nil || stream.Generation > deletion.Generation || s.log.GetDeletedHash(media.PartKey{Channel: record.ID, Index: media.FirstIndex(stream.Generation)}) == 0 {
		return loaded
	}
	// A record has no history of an earlier channel with one generation.
	key, known := channelKey{record.ID, stream.Generation}, knownRecord{Generation: stream.Generation, Replicas: deletion.Replicas}
	if stream.Generation < deletion.Generation && !slices.Contains(known.Replicas, s.env.Self.Name) {
		known.Replicas = append(slices.Clip(known.Replicas), s.env.Self.Name)
	}
	var hasHistory bool
	for _, history := range record.ListHistories() {
		if last := history.Sets[len(history.Sets)-1]; history.FirstGeneration <= stream.Generation && stream.Generation <= last.Generation {
			key.FirstGeneration, known, hasHistory = history.FirstGeneration, newKnownRecord(last, history.Sets[:len(history.Sets)-1]), true
		}
	}
	hasStream := func(c *channel) bool {
		return c.key.ID == key.ID && c.key.FirstGeneration <= stream.Generation && stream.Generation <= c.getRecord().Generation
	}
	if !slices.Contains(known.Replicas, s.env.Self.Name) || slices.ContainsFunc(loaded, hasStream) || !hasHistory && s.extendDeletedChannel(stream, known.Replicas, loaded) {
		return loaded
	}
	created := s.requireChannel(key)
	created.mayHaveMissedDeletion.Store(true)
	created.mergeKnownRecord(&known)
	return append(loaded, created)
}

// handleReadDeleted returns the epoch and the payload of the slot, or nothing.
func (s *Service) handleReadDeleted(_ context.Context, request deletedSlotRequest) ([]byte, error) {
	payload, epoch := s.log.ReadDeleted(media.PartKey{Channel: request.ID, Track: media.Track(request.Track), Index: request.Index})
	if payload == nil || epoch < request.MinEpoch {
		return nil, nil
	}
	return append(binary.AppendUvarint(nil, epoch), payload...), nil
}

// readDeleted returns the copy of the highest epoch, which is the saved one if any is. Otherwise the error is that of explainAbsence.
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
		return nil, c.explainAbsence(ctx, record, key)
	}
	return payload, nil
}

// explainAbsence returns replica.ErrAbsent if the slot, which no disk has, was never saved, and replica.ErrRemoved if it may have expired.
func (c *channel) explainAbsence(ctx context.Context, record *cluster.Channel, key media.PartKey) error {
	if key.Track == media.TrackIndex {
		return replica.ErrRemoved
	}
	payload, err := c.readDeleted(ctx, record, media.PartKey{Channel: key.Channel, Index: key.Index})
	if err != nil {
		return err
	}
	// Entries have their own log, and can outlast their video.
	if saved, err := media.DecodeIndexRecord(payload); err != nil || saved.Entry.CaptureTime.Before(c.service.log.GetExpiryCutoff()) {
		return replica.ErrRemoved
	}
	return replica.ErrAbsent
}
