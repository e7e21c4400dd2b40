package shows

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/network/transport"
	"github.com/sobel-market/livedge/internal/node/statefile"
	"github.com/sobel-market/livedge/internal/storage/catalog"
	"github.com/sobel-market/livedge/internal/storage/replication"
)

// A node has state only for the channels that have had entries. It learns of them from its disk, its peers and the saved entries.

// syncedMarkName is an empty file. It shows that the node has copied all catalogs of its peers since its disk was last empty.
const syncedMarkName = "synced"

const (
	// A node that starts on an empty disk asks its peers every firstRetryInterval. After firstContactTimeout, a silent one no longer keeps it unready.
	firstRetryInterval  = 250 * time.Millisecond
	firstContactTimeout = 2 * time.Second
)

// listedCopy is an element of the response of methodListCopies.
type listedCopy struct {
	channelKey
	Position catalog.Position `json:"position"`
	HasCopy  bool             `json:"has_copy,omitempty"`
}

type listCopiesRequest struct {
	Replica  string           `json:"replica"`
	Settings *storageSettings `json:"settings,omitempty"`
}

func (s *Service) handleListCopies(_ context.Context, request listCopiesRequest) ([]byte, error) {
	s.setPeerSettings(request.Replica, request.Settings)
	var copies []listedCopy
	for _, c := range s.listChannels() {
		if slices.Contains(c.getRecord().Replicas, request.Replica) {
			c.update(func() { copies = append(copies, listedCopy{c.key, c.saved.position, c.hasCopy}) })
		}
	}
	return json.Marshal(copies)
}

// discoverChannels runs once, at the node's start.
func (s *Service) discoverChannels(ctx context.Context) {
	if !s.env.Directory.WaitUntil(ctx, func() bool { return s.env.Directory.Revision() > 0 }) {
		return
	}
	// peers is true for those that share a channel with this node, and false for those that have shared only a deleted one.
	peers := map[string]bool{}
	addFormerPeers := func(deletion *cluster.Deletion) {
		if deletion != nil && slices.Contains(deletion.Replicas, s.env.Self.Name) {
			for _, name := range deletion.Replicas {
				if _, isKnown := peers[name]; !isKnown {
					peers[name] = false
				}
			}
		}
	}
	for record := range s.env.Directory.Channels() {
		if addFormerPeers(record.LastDeletion); record.Deleted || !slices.Contains(record.Replicas, s.env.Self.Name) {
			continue
		}
		for _, name := range record.Replicas {
			peers[name] = true
		}
		if len(record.EarlierSets) > 0 || s.log.GetLogStatus(record.ID).Last != nil {
			s.requireChannel(newChannelKey(record))
		}
	}
	for record := range s.env.Directory.Tombstones() {
		addFormerPeers(record.LastDeletion)
	}
	loaded := s.listChannels()
	slices.SortFunc(s.storedStreams, func(a, b replication.StreamID) int { return cmp.Compare(a.Generation, b.Generation) })
	for _, stream := range s.storedStreams {
		loaded = s.discoverDeletedChannel(stream, loaded)
	}
	s.storedStreams = nil
	s.hasListedChannels.Store(true)
	delete(peers, s.env.Self.Name)
	var calls, formerPeerCalls, reachableCalls sync.WaitGroup
	defer formerPeerCalls.Wait()
	startedAt := time.Now()
	for name, sharesChannel := range peers {
		group := &formerPeerCalls
		if sharesChannel {
			group = &calls
		}
		reachableCalls.Add(1)
		group.Go(func() {
			stopWaiting := sync.OnceFunc(reachableCalls.Done)
			defer stopWaiting()
			for !s.env.Directory.Members().IsRemoved(name) && s.compareCopies(ctx, name) != nil && ctx.Err() == nil {
				delay := firstRetryInterval
				if time.Since(startedAt) > firstContactTimeout && s.env.Transport.Peer(name).Silent {
					delay = retryInterval
					stopWaiting()
				}
				select {
				case <-time.After(delay):
				case <-ctx.Done():
				}
			}
		})
	}
	reachableCalls.Wait()
	s.hasFetchedCopies.Store(true)
	if calls.Wait(); ctx.Err() == nil && !s.isSynced.Swap(true) {
		_ = statefile.WriteBytes(filepath.Join(s.getDirectory(), syncedMarkName), nil) // Without it, the next start waits for the peers again.
	}
}

// checkReady keeps an operator from replacing the next disk before this one has the catalogs again.
func (s *Service) checkReady() error {
	if !s.isSynced.Load() && !s.hasFetchedCopies.Load() {
		return errors.New("the node is copying the show catalogs from its peers")
	}
	return nil
}

func (s *Service) hasSyncedMark() bool {
	_, err := os.Stat(filepath.Join(s.getDirectory(), syncedMarkName))
	return err == nil
}

// compareCopies fetches the catalogs that the peer called name has and this node lacks, and schedules an exchange for those that differ.
func (s *Service) compareCopies(ctx context.Context, name string) error {
	listContext, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	var fetches errgroup.Group
	fetches.SetLimit(maxConcurrentReads)
	copies, err := callJSON[[]listedCopy](listContext, s.env, name, methodListCopies, listCopiesRequest{s.env.Self.Name, s.describeSettings()})
	for _, listed := range copies {
		if cluster.ValidateName("channel", listed.ID) != nil {
			continue
		}
		c := s.requireChannel(listed.channelKey)
		var request exchangeMessage
		c.update(func() {
			c.needsExchange, request = c.needsExchange || !c.hasCopy || c.saved.position != listed.Position, c.describeCopy()
		})
		if listed.HasCopy && !request.HasCopy {
			fetches.Go(func() error {
				c.callPeers(ctx, []string{name}, request)
				var hasCopy bool
				if c.update(func() { hasCopy = c.hasCopy }); !hasCopy {
					return fmt.Errorf("node %s has not sent the show catalog of channel %s", name, listed.ID)
				}
				return nil
			})
		}
	}
	return errors.Join(transport.IgnoreUnknownMethod(err), fetches.Wait())
}

// applyUpdate wakes the channels whose replicas may have changed.
func (s *Service) applyUpdate(update cluster.Update) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, record := range update.Channels {
		if c := s.latestChannels[record.ID]; c != nil {
			if c.wake(); newChannelKey(record) == c.key {
				c.observeRecord(record)
				// A successor answers without the earlier shows until it has the catalog.
				c.hasNewRecord.Store(len(record.ProposedReplicas) > 0 || !slices.Contains(record.Replicas, s.env.Self.Name))
			}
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
