package ingest

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sobel-market/livedge/internal/cluster"
	"github.com/sobel-market/livedge/internal/periodic"
	"github.com/sobel-market/livedge/internal/transport"
)

const archiveRepairInterval = 250 * time.Millisecond

// runRepair copies the other nodes' events of each channel that this node replicates, at its start
// and after each change of the channel's record, until ctx ends. Its disk or its seat may be new.
func (a *eventArchive) runRepair(ctx context.Context) {
	if !a.isEnabled {
		return
	}
	copiedRevisions := map[string]int64{}
	periodic.Run(ctx, archiveRepairInterval, func() {
		for _, node := range a.env.Directory.Members().WithRole(cluster.RoleRegional) {
			if node.Name == a.env.Self.Name || copiedRevisions[node.Name] == a.env.Directory.Revision() || isSilent(a.env, node.Name) {
				continue
			}
			update := a.env.Directory.ChangesSince(copiedRevisions[node.Name])
			group, ctx := errgroup.WithContext(ctx)
			group.SetLimit(maxConcurrentRecoveries)
			for _, record := range update.Channels {
				if ctx.Err() == nil && !record.Deleted && slices.Contains(listVoters(record), a.env.Self.Name) {
					group.Go(func() error { return a.copyBatches(ctx, node.Name, record.ID) })
				}
			}
			if group.Wait() == nil {
				copiedRevisions[node.Name] = update.Revision
			}
		}
	})
}

func (a *eventArchive) copyBatches(ctx context.Context, peer, channel string) error {
	batches, err := a.downloadBatches(ctx, peer, channel)
	for _, events := range batches {
		if _, err := a.serveArchiveEvents(ctx, peer, archiveRequest{channel, events}); err != nil {
			return err
		}
	}
	return transport.IgnoreUnknownMethod(err)
}
