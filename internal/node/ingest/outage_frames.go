package ingest

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/ingest/timeline"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/network/transport"
)

// Readers find a backlog record only near the capture time of its frames. After a long outage, an origin
// therefore fetches the streamed frames that no part has, and saves them before the log continues.

const methodListOutageFrames = "ingest.ListOutageFrames"

// listOutageFramesRequest asks a replica for the next page of its frames from before a long outage.
type listOutageFramesRequest struct {
	Channel string
	// After is the last run of the previous page, or zero.
	After media.BacklogRange
}

func compareRuns(a, b media.BacklogRange) int {
	return cmp.Or(cmp.Compare(a.Session, b.Session), cmp.Compare(a.Track, b.Track), cmp.Compare(a.First, b.First), cmp.Compare(a.Count, b.Count))
}

// serveListOutageFrames returns an encoded media.BacklogRecord, or nil after the last page.
func (s *Service) serveListOutageFrames(_ context.Context, _ string, request listOutageFramesRequest) ([]byte, error) {
	record, now := s.env.Directory.GetChannelRecord(request.Channel), s.env.Transport.Now()
	var runs []media.BacklogRun
	for _, chunk := range s.replicas.ListUnsettledChunks(request.Channel) {
		if now.Sub(chunk.CaptureTime) < timeline.LongOutage || isDeletedGeneration(&record, media.GenerationOf(chunk.Epoch)) {
			continue
		}
		// saveFrames reports a malformed chunk.
		if run, err := chunk.RestoreRun(); err == nil && compareRuns(run.Describe(), request.After) > 0 {
			runs = append(runs, run)
		}
	}
	if len(runs) == 0 {
		return nil, nil
	}
	slices.SortFunc(runs, func(a, b media.BacklogRun) int { return compareRuns(a.Describe(), b.Describe()) })
	return splitIntoRecords(runs)[0].Encode(), nil
}

// fetchOutageFrames returns the frames of all replicas that answer. A majority would not do, because a spare or a new
// disk has no chunk log. Once a majority has answered, it does not wait for a replica that the transport finds silent.
func (s *Service) fetchOutageFrames(channel string) (runs []media.BacklogRun) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	type response struct {
		name string
		runs []media.BacklogRun
		err  error
	}
	replicas := listVoters(new(s.env.Directory.GetChannelRecord(channel)))
	responses := make(chan response, len(replicas))
	for _, name := range replicas {
		go func() {
			fetched, err := s.fetchOutageFramesOf(ctx, name, channel)
			responses <- response{name, fetched, transport.IgnoreUnknownMethod(err)}
		}()
	}
	mayAnswer := func(name string) bool { return !s.env.Transport.Peer(name).Silent }
	for pending, answerCount := slices.Clone(replicas), 0; len(pending) > 0 && (answerCount <= len(replicas)/2 || slices.ContainsFunc(pending, mayAnswer)); {
		select {
		case reply := <-responses:
			pending = slices.DeleteFunc(pending, func(name string) bool { return name == reply.name })
			if runs = append(runs, reply.runs...); reply.err == nil {
				answerCount++
			}
		case <-time.After(tickInterval):
		}
	}
	slices.SortFunc(runs, func(a, b media.BacklogRun) int { return compareRuns(a.Describe(), b.Describe()) })
	return runs
}

func (s *Service) fetchOutageFramesOf(ctx context.Context, name, channel string) (runs []media.BacklogRun, _ error) {
	for request := (listOutageFramesRequest{Channel: channel}); ; request.After = runs[len(runs)-1].Describe() {
		callContext, cancel := context.WithTimeout(ctx, originCallTimeout)
		encoded, err := transport.Call[listOutageFramesRequest, []byte](callContext, s.env.Transport, name, methodListOutageFrames, request)
		if cancel(); err != nil || len(encoded) == 0 {
			return runs, err
		}
		record, err := media.DecodeBacklogRecord(encoded)
		if err != nil || len(record.Runs) == 0 {
			return runs, err
		}
		runs = append(runs, record.Runs...)
	}
}

// hasRecentEntry reports whether any generation of channel is known to have an entry from within timeline.LongOutage.
func (s *Service) hasRecentEntry(channel string) bool {
	ctx, cancel := context.WithTimeout(context.Background(), originCallTimeout)
	defer cancel()
	for _, err := range s.reader.ScanIndex(ctx, channel, s.env.Transport.Now().Add(-timeline.LongOutage), time.Time{}) {
		return err == nil
	}
	return false
}

// startOutageRestore returns a channel that is closed after recordRefreshed, once the origin may continue log.
// hasShow is closed when the origin's show has started.
func (w *originWorker) startOutageRestore(log *inheritedLog, recordRefreshed, hasShow <-chan struct{}) <-chan struct{} {
	s, channel := w.channel.service, w.channel.id
	record := s.env.Directory.GetChannelRecord(channel)
	isFirstShow := log.nextIndex == media.FirstIndex(record.Generation) && len(record.EarlierSets) == 0
	if count := len(log.tail); isFirstShow || count > 0 && s.env.Transport.Now().Sub(log.tail[count-1].Entry.CaptureTime) < timeline.LongOutage {
		return recordRefreshed
	}
	isRestored := make(chan struct{})
	go func() {
		runs := s.fetchOutageFrames(channel)
		// A replica that was down for long has old chunks also after a short outage of the others.
		if len(runs) > 0 && s.hasRecentEntry(channel) {
			runs = nil
		}
		<-hasShow
		select {
		case <-recordRefreshed:
		case <-w.origin.Done():
			return
		}
		defer close(isRestored)
		if len(runs) == 0 {
			return
		}
		w.updateShow(func(current *show) {
			err := current.cutter.RestoreAfterOutage(runs, cmp.Or(record.PreviousSession, runs[len(runs)-1].Session), s.env.Transport.Now())
			s.env.Logger.Info("saving streamed frames from before a long outage", "channel", channel, "chunk_count", len(runs), "error", err)
		})
	}()
	return isRestored
}
