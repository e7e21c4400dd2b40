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

	"github.com/sobel-market/livedge/internal/cluster"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/directory"
	"github.com/sobel-market/livedge/internal/node/service"
	"github.com/sobel-market/livedge/internal/node/statefile"
	"github.com/sobel-market/livedge/internal/transport"
)

const (
	methodArchiveEvents      = "ingest.ArchiveEvents"
	methodListArchivedEvents = "ingest.ListArchivedEvents"
	archiveExpiryInterval    = 10 * time.Second
	// archiveSuffix follows the channel, the part index and the expiry in Unix seconds in a file's name.
	archiveSuffix = "v1.json.gz"
)

// eventArchive keeps saved events in two regions for eventIDLifetime, where retention removes their entries sooner.
type eventArchive struct {
	env       *service.Environment
	path      string
	isEnabled bool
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
	a := &eventArchive{env: env, path: filepath.Join(env.Config.DataDirectory, "events"), isEnabled: env.Config.Retention < eventIDLifetime}
	transport.Serve(env.Transport, methodArchiveEvents, a.serveArchiveEvents)
	transport.Serve(env.Transport, methodListArchivedEvents, a.serveListArchivedEvents)
	return a
}

// saveBatch returns nil once a majority of the channel's replicas have batch on disk.
func (a *eventArchive) saveBatch(ctx context.Context, channel string, batch *eventBatch) error {
	batch.mutex.Lock()
	defer batch.mutex.Unlock()
	if !a.isEnabled || batch.isArchived {
		return nil
	}
	err := directory.CallMajority(ctx, listVoters(new(a.env.Directory.GetChannelRecord(channel))), func(ctx context.Context, name string) error {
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

// fetchBatches returns the archived events of channel. Any regional node may have been a replica, so those of all regions but one must answer.
func (a *eventArchive) fetchBatches(ctx context.Context, channel string) ([][]SavedEvent, error) {
	if !a.isEnabled {
		return nil, nil
	}
	nodes := a.env.Directory.Members().WithRole(cluster.RoleRegional)
	responses, failures := make([][][]SavedEvent, len(nodes)), make([]error, len(nodes))
	var group sync.WaitGroup
	for index, node := range nodes {
		group.Go(func() {
			responses[index], failures[index] = a.downloadBatches(ctx, node.Name, channel)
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
	return slices.DeleteFunc(slices.Concat(responses...), func(events []SavedEvent) bool {
		return len(events) == 0 || deletion != nil && media.GenerationOf(events[0].PartIndex) <= deletion.Generation
	}), nil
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

func (a *eventArchive) serveListArchivedEvents(_ context.Context, _, channel string) (batches [][]SavedEvent, _ error) {
	paths, err := a.listFiles(func(fileChannel string, isExpired bool) bool { return fileChannel == channel && !isExpired })
	for _, path := range paths {
		events, err := statefile.Read[[]SavedEvent](path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		batches = append(batches, slices.DeleteFunc(events, func(event SavedEvent) bool { return event.isExpired(a.env.Transport.Now()) }))
	}
	return batches, err
}

func (a *eventArchive) removeExpiredFiles() {
	paths, err := a.listFiles(func(_ string, isExpired bool) bool { return isExpired })
	for _, path := range paths {
		err = errors.Join(err, os.Remove(path))
	}
	if err != nil && !errors.Is(err, transport.ErrUnconfirmedClock) {
		a.env.Logger.Warn("cannot remove expired events", "error", err)
	}
}

func (a *eventArchive) listFiles(matches func(channel string, isExpired bool) bool) (paths []string, _ error) {
	files, err := os.ReadDir(a.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err := errors.Join(err, a.env.Transport.CheckClock()); err != nil {
		return nil, err
	}
	for _, file := range files {
		if fields := strings.SplitN(file.Name(), ".", 4); len(fields) == 4 && fields[3] == archiveSuffix {
			if expiry, err := strconv.ParseInt(fields[2], 10, 64); err == nil && matches(fields[0], a.env.Transport.Now().Unix() > expiry) {
				paths = append(paths, filepath.Join(a.path, file.Name()))
			}
		}
	}
	return paths, nil
}
