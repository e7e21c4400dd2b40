package ingest

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/network/transport"
	"github.com/sobel-market/livedge/internal/node/directory"
	"github.com/sobel-market/livedge/internal/node/service"
	"github.com/sobel-market/livedge/internal/node/statefile"
)

const (
	methodArchiveEvents      = "ingest.ArchiveEvents"
	methodListArchivedEvents = "ingest.ListArchivedEvents"
	archiveExpiryInterval    = 10 * time.Second
	// archiveSuffix follows the channel, the part index and the end of eventIDLifetime in Unix seconds in a file's name.
	archiveSuffix = "v1.json.gz"
)

// eventArchive keeps saved events in two regions for eventRetention, where retention removes their entries sooner.
type eventArchive struct {
	env       *service.Environment
	path      string
	isEnabled bool
	startedAt time.Time
}

// eventBatch is the events of one entry.
type eventBatch struct {
	events []SavedEvent

	mutex      sync.Mutex // guards isArchived, and is held during an attempt to set it
	isArchived bool
}

type archiveRequest struct {
	Channel string
	Events  []SavedEvent
}

func newEventArchive(env *service.Environment) *eventArchive {
	a := &eventArchive{env: env, path: filepath.Join(env.Config.DataDirectory, "events"), isEnabled: env.Config.Retention < eventRetention, startedAt: time.Now()}
	transport.Serve(env.Transport, methodArchiveEvents, a.serveArchiveEvents)
	transport.Serve(env.Transport, methodListArchivedEvents, a.serveListArchivedEvents)
	return a
}

// isInUse reports whether the log may lack recent events, also because retention was shorter before a restart, or is on a peer.
func (a *eventArchive) isInUse() bool {
	_, err := os.Stat(a.path)
	return a.isEnabled || err == nil
}

// storeEntry archives the events of an entry on this node's disk, since its origin may have had a longer retention.
func (a *eventArchive) storeEntry(channel string, entry *media.IndexEntry) {
	if _, err := a.serveArchiveEvents(context.Background(), a.env.Self.Name, archiveRequest{channel, listSavedEvents(entry)}); err != nil {
		a.env.Logger.Warn("cannot archive the events of an entry", "channel", channel, "index", entry.Index, "error", err)
	}
}

// saveBatch returns nil once a majority of the channel's replicas have batch on disk.
func (a *eventArchive) saveBatch(ctx context.Context, channel string, batch *eventBatch) error {
	batch.mutex.Lock()
	defer batch.mutex.Unlock()
	if !a.isEnabled || batch.isArchived {
		return nil
	}
	err := directory.CallMajority(ctx, listVoters(new(a.env.Directory.GetChannelRecord(channel))), func(ctx context.Context, name string) error {
		// The call outlives the majority, so that the third replica gets its copy too.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), originCallTimeout)
		defer cancel()
		_, err := transport.Call[archiveRequest, struct{}](ctx, a.env.Transport, name, methodArchiveEvents, archiveRequest{channel, batch.events})
		return transport.IgnoreUnknownMethod(err)
	})
	batch.isArchived = err == nil
	return err
}

// startSave is saveBatch for events whose request may have ended. batch may be nil.
func (a *eventArchive) startSave(channel string, batch *eventBatch) {
	if !a.isEnabled || batch == nil {
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), originCallTimeout)
		defer cancel()
		_ = a.saveBatch(ctx, channel, batch) // A request repeats it before it confirms one of the events.
	}()
}

func (a *eventArchive) downloadBatches(ctx context.Context, peer, channel string) ([][]SavedEvent, error) {
	return transport.Download[string, [][]SavedEvent](ctx, a.env.Transport, peer, methodListArchivedEvents, channel, registryTimeout)
}

// fetchBatches returns the archived events of channel. Any regional node may have been a replica, so those of all regions but one must have a complete archive.
func (a *eventArchive) fetchBatches(ctx context.Context, channel string) ([][]SavedEvent, error) {
	if !a.isInUse() {
		return nil, nil
	}
	nodes := a.env.Directory.Members().WithRole(cluster.RoleRegional)
	responses, failures := make([][][]SavedEvent, len(nodes)), make([]error, len(nodes))
	statuses := make([]archiveStatus, len(nodes))
	var group sync.WaitGroup
	for index, node := range nodes {
		group.Go(func() {
			if statuses[index], failures[index] = a.fetchStatus(ctx, node.Name, channel); failures[index] == nil {
				responses[index], failures[index] = a.downloadBatches(ctx, node.Name, channel)
			}
			if statuses[index].IsIncomplete {
				failures[index] = fmt.Errorf("node %s has not copied the events of every regional node since its start", node.Name)
			}
		})
	}
	group.Wait()
	failedRegions := map[string]bool{}
	for index, node := range nodes {
		if transport.IgnoreUnknownMethod(failures[index]) != nil {
			failedRegions[node.Region] = true
		}
	}
	if len(failedRegions) > 1 {
		return nil, fmt.Errorf("read the archived events of channel %s: %w", channel, errors.Join(failures...))
	}
	deletion := a.env.Directory.GetChannelRecord(channel).LastDeletion
	isDeleted := func(index uint64) bool { return deletion != nil && media.GenerationOf(index) <= deletion.Generation }
	batches := slices.DeleteFunc(slices.Concat(responses...), func(events []SavedEvent) bool { return len(events) == 0 || isDeleted(events[0].PartIndex) })
	for _, status := range statuses {
		for _, index := range status.DamagedIndexes {
			if !isDeleted(index) && !slices.ContainsFunc(batches, func(events []SavedEvent) bool { return events[0].PartIndex == index }) {
				return nil, fmt.Errorf("no intact copy of the archived events of channel %s at part index %d can be read", channel, index)
			}
		}
	}
	return batches, nil
}

func (a *eventArchive) fetchStatus(ctx context.Context, peer, channel string) (archiveStatus, error) {
	status, err := transport.Download[string, archiveStatus](ctx, a.env.Transport, peer, methodDescribeArchive, channel, registryTimeout)
	return status, transport.IgnoreUnknownMethod(err)
}

func (a *eventArchive) serveArchiveEvents(_ context.Context, _ string, request archiveRequest) (struct{}, error) {
	if err := cluster.ValidateName("channel", request.Channel); err != nil || len(request.Events) == 0 {
		return struct{}{}, err
	}
	if err := os.Mkdir(a.path, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return struct{}{}, err
	}
	last := slices.MaxFunc(request.Events, func(a, b SavedEvent) int { return a.ProgramTime.Compare(b.ProgramTime) })
	name := fmt.Sprintf("%s.%d.%d.%s", request.Channel, last.PartIndex, last.ProgramTime.Add(eventIDLifetime).Unix(), archiveSuffix)
	path := filepath.Join(a.path, name)
	if _, err := statefile.Read[[]SavedEvent](path); err == nil {
		return struct{}{}, nil
	}
	return struct{}{}, statefile.Write(path, request.Events)
}

// serveListArchivedEvents leaves out the damaged files, which methodDescribeArchive names.
func (a *eventArchive) serveListArchivedEvents(_ context.Context, _, channel string) ([][]SavedEvent, error) {
	batches, _, err := a.readBatches(channel)
	return batches, err
}

func (a *eventArchive) readBatches(channel string) (batches [][]SavedEvent, damagedIndexes []uint64, _ error) {
	files, err := a.listFiles(func(fileChannel string, isExpired bool) bool { return fileChannel == channel && !isExpired })
	for _, file := range files {
		if events, err := file.readEvents(); err != nil {
			damagedIndexes = append(damagedIndexes, file.partIndex)
		} else {
			batches = append(batches, slices.DeleteFunc(events, func(event SavedEvent) bool { return event.isExpired(a.env.Transport.Now()) }))
		}
	}
	return batches, damagedIndexes, err
}

func (a *eventArchive) removeExpiredFiles() {
	files, err := a.listFiles(func(_ string, isExpired bool) bool { return isExpired })
	for _, file := range files {
		err = errors.Join(err, os.Remove(file.path))
	}
	if !a.isEnabled && time.Since(a.startedAt) > eventRetention {
		_ = os.Remove(a.path) // It fails while the directory has files.
	}
	if err != nil && !errors.Is(err, transport.ErrUnconfirmedClock) {
		a.env.Logger.Warn("cannot remove expired events", "error", err)
	}
}

// archiveFile is the file of one eventBatch.
type archiveFile struct {
	path, channel string
	partIndex     uint64
}

// readEvents returns no events and no error for a file that has expired since it was listed.
func (f archiveFile) readEvents() ([]SavedEvent, error) {
	events, err := statefile.Read[[]SavedEvent](f.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return events, err
}

func (a *eventArchive) listFiles(matches func(channel string, isExpired bool) bool) (files []archiveFile, _ error) {
	entries, err := os.ReadDir(a.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err := errors.Join(err, a.env.Transport.CheckClock()); err != nil {
		return nil, err
	}
	cutoff := a.env.Transport.Now().Add(eventIDLifetime - eventRetention).Unix()
	for _, entry := range entries {
		if fields := strings.SplitN(entry.Name(), ".", 4); len(fields) == 4 && fields[3] == archiveSuffix {
			partIndex, indexErr := strconv.ParseUint(fields[1], 10, 64)
			if expiry, err := strconv.ParseInt(fields[2], 10, 64); err == nil && indexErr == nil && matches(fields[0], cutoff > expiry) {
				files = append(files, archiveFile{filepath.Join(a.path, entry.Name()), fields[0], partIndex})
			}
		}
	}
	return files, nil
}
