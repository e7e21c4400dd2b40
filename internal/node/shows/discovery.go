package shows

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/network/transport"
	"github.com/sobel-market/livedge/internal/node/statefile"
	"github.com/sobel-market/livedge/internal/storage/catalog"
)

// A node has state only for the channels that have had entries. It learns of them from its disk, its peers and the saved entries.

// syncedMarkName is an empty file. It shows that the node has learned of all catalogs of its peers since its disk was last empty.
const syncedMarkName = "synced"

// listedCopy is an element of the response of methodListCopies.
type listedCopy struct {
	channelKey
	Position catalog.Position `json:"position"`
}

type listCopiesRequest struct {
	Replica string `json:"replica"`
}

func (s *Service) handleListCopies(_ context.Context, request listCopiesRequest) ([]byte, error) {
	var copies []listedCopy
	for _, c := range s.listChannels() {
		if slices.Contains(c.getRecord().Replicas, request.Replica) {
			c.update(func() { copies = append(copies, listedCopy{c.key, c.saved.position}) })
		}
	}
	return json.Marshal(copies)
}

// discoverChannels runs once, at the node's start.
func (s *Service) discoverChannels(ctx context.Context) {
	if !s.env.Directory.WaitUntil(ctx, func() bool { return s.env.Directory.Revision() > 0 }) {
		return
	}
	peers := map[string]bool{}
	for _, record := range s.env.Directory.ListChannels() {
		if record.Deleted || !slices.Contains(record.Replicas, s.env.Self.Name) {
			continue
		}
		for _, name := range record.Replicas {
			peers[name] = true
		}
		if len(record.EarlierSets) > 0 || s.log.GetLogStatus(record.ID).Last != nil {
			s.requireChannel(newChannelKey(record))
		}
	}
	s.hasListedChannels.Store(true)
	delete(peers, s.env.Self.Name)
	var calls sync.WaitGroup
	for name := range peers {
		calls.Go(func() {
			for !s.env.Directory.Members().IsRemoved(name) && s.compareCopies(ctx, name) != nil && ctx.Err() == nil {
				select {
				case <-time.After(retryInterval):
				case <-ctx.Done():
				}
			}
		})
	}
	if calls.Wait(); ctx.Err() == nil && !s.isSynced.Swap(true) {
		_ = statefile.WriteBytes(filepath.Join(s.getDirectory(), syncedMarkName), nil) // Without it, the next start waits for the peers again.
	}
}

func (s *Service) hasSyncedMark() bool {
	_, err := os.Stat(filepath.Join(s.getDirectory(), syncedMarkName))
	return err == nil
}

// compareCopies schedules an exchange for each channel of which the peer called name has another copy.
func (s *Service) compareCopies(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	copies, err := callJSON[[]listedCopy](ctx, s.env, name, methodListCopies, listCopiesRequest{s.env.Self.Name})
	for _, listed := range copies {
		if cluster.ValidateName("channel", listed.ID) == nil {
			c := s.requireChannel(listed.channelKey)
			c.update(func() { c.needsExchange = c.needsExchange || !c.hasCopy || c.saved.position != listed.Position })
		}
	}
	return transport.IgnoreUnknownMethod(err)
}

// applyUpdate wakes the channels whose replicas may have changed.
func (s *Service) applyUpdate(update cluster.Update) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, record := range update.Channels {
		if c := s.latestChannels[record.ID]; c != nil {
			c.wake()
		}
	}
}

// entryObserver is the replica.Observer that wakes a channel at its saved entries.
type entryObserver struct{ *Service }

func (entryObserver) GetChunkDemand(string) media.TrackSet { return 0 }
func (entryObserver) OnChunk(*media.Chunk)                 {}
func (entryObserver) OnChunksSaved(*media.ChunkNotice)     {}
func (entryObserver) OnPart(media.Part, uint64)            {}

func (o entryObserver) OnSaved(notice media.SaveNotice) {
	if notice.Track != media.TrackIndex {
		return
	}
	if record, found := o.env.Directory.FindChannel(notice.Channel); found {
		o.requireChannel(newChannelKey(record))
	}
}
