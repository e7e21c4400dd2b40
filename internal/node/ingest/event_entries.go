package ingest

import (
	"context"
	"fmt"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/replica"
	"github.com/sobel-market/livedge/internal/node/service"
	"github.com/sobel-market/livedge/internal/protocol/push"
)

const (
	// Earlier releases omit the sequences, so an edge must not take their answer. Their edges call methodListEventEntriesV1.
	methodListEventEntries   = "ingest.ListEventEntries.v2"
	methodListEventEntriesV1 = "ingest.ListEventEntries"
	// EventBlockDuration is the span of capture times of one ListEventEntries.
	EventBlockDuration = 10 * time.Second
)

type listEventEntriesRequest struct {
	Channel string
	Start   time.Time
	// AllowsOpenEnds is true if the caller knows IsOpenEnd.
	AllowsOpenEnds bool
}

// IsOpenEnd reports whether entry, from ListEventEntries, stands for the entries of its generation that only a
// silent replica may have. Such an entry has the generation's last index, and nothing else.
func IsOpenEnd(entry *media.IndexEntry) bool {
	return entry.Index == getOpenEndIndex(media.GenerationOf(entry.Index))
}

func getOpenEndIndex(generation uint32) uint64 { return media.FirstIndex(generation+1) - 1 }

// ListEventEntries returns the first saved entry that was captured in the EventBlockDuration
// from start, and the later ones that have events, without their tracks, and then any for which IsOpenEnd is true. It works from any node.
func ListEventEntries(ctx context.Context, env *service.Environment, channel string, start time.Time) ([]media.IndexEntry, error) {
	entries, _, err := callOrigin[listEventEntriesRequest, []media.IndexEntry](ctx, env, channel, methodListEventEntries, listEventEntriesRequest{channel, start, true})
	if entries == nil {
		return nil, err
	}
	return *entries, nil
}

// serveListEventEntries needs no origin, so every replica returns a Result.
func (s *Service) serveListEventEntries(ctx context.Context, _ string, request listEventEntriesRequest) (reply originReply[[]media.IndexEntry], _ error) {
	if maxAge := 2 * push.MaxEventAge; s.env.Transport.Now().Sub(request.Start) > maxAge {
		return reply, fmt.Errorf("start %s is more than %s ago", request.Start.UTC().Format(time.RFC3339), maxAge)
	}
	// Without the channel's record, a scan would find no entry.
	if _, found := s.env.Directory.FindChannel(request.Channel); !found {
		return reply, fmt.Errorf("node %s does not know channel %s", s.env.Self.Name, request.Channel)
	}
	entries := []media.IndexEntry{}
	listOpenEnds := func() []uint32 { return nil }
	if request.AllowsOpenEnds {
		ctx, listOpenEnds = replica.AllowOpenEnds(ctx)
	}
	for record, err := range s.reader.ScanIndex(ctx, request.Channel, request.Start, request.Start.Add(EventBlockDuration)) {
		if err != nil {
			return reply, fmt.Errorf("read the events of channel %s: %w", request.Channel, err)
		}
		if entry := record.Entry; (len(entries) == 0 || len(entry.Events) > 0) && !entry.CaptureTime.Before(request.Start) {
			entry.Tracks, entry.Configs = nil, nil
			entries = append(entries, entry)
		}
	}
	for _, generation := range listOpenEnds() {
		entries = append(entries, media.IndexEntry{Index: getOpenEndIndex(generation)})
	}
	reply.Result = &entries
	return reply, nil
}
