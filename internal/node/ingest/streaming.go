package ingest

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/ingest/timeline"
	"github.com/sobel-market/livedge/internal/media"
)

const (
	methodSaveFrames = "ingest.SaveFrames"
	// maxRestoredBytes limits the frames in one call of methodSaveFrames, so that it ends within originCallTimeout at 0.2 Mbit/s.
	maxRestoredBytes = 128 << 10
)

// ListStreamedTracks implements timeline.Streamer.
func (s *show) ListStreamedTracks() media.TrackSet { return s.origin.ListStreamedTracks() }

// isImmediate reports whether viewers may get frames before they are saved.
func (s *show) isImmediate() bool {
	record, found := s.record.FindChannel()
	return found && record.GetRelease() == cluster.ReleaseImmediate && s.host != nil && !s.host.start.IsOnNode
}

// AppendChunks implements timeline.Streamer.
func (s *show) AppendChunks(chunks []*media.SourceChunk) {
	isImmediate := s.isImmediate()
	for _, chunk := range chunks {
		chunk.IsImmediate = isImmediate
	}
	s.origin.AppendChunks(chunks)
}

// saveFramesRequest asks an origin for the timeline.FrameState of each of Ranges, after it has taken Record.
type saveFramesRequest struct {
	Channel string
	// Generation is that in which the frames were streamed.
	Generation uint32
	Ranges     []frameRange
	// Record is empty or an encoded media.BacklogRecord.
	Record []byte
	// StartsOrigin asks a replica to become the origin without a host. A majority has answered that the show is over.
	StartsOrigin bool `json:",omitempty"`
	// AcceptsAnyAge is true if viewers may have got the frames, and the sender has found that they are not saved.
	AcceptsAnyAge bool `json:",omitempty"`
}

type frameRange struct {
	Session uint64
	Track   media.Track
	media.FrameRange
}

// saveFrames has the result of a replica.FrameSaver. It sends only the frames that the origin lacks.
func (s *Service) saveFrames(ctx context.Context, chunks []*media.SourceChunk, acceptsAnyAge bool) (settled []*media.SourceChunk) {
	request := saveFramesRequest{Channel: chunks[0].Channel, Generation: media.GenerationOf(chunks[0].Epoch), AcceptsAnyAge: acceptsAnyAge}
	if record := s.env.Directory.GetChannelRecord(request.Channel); isDeletedGeneration(&record, request.Generation) {
		return chunks
	}
	for _, chunk := range chunks {
		request.Ranges = append(request.Ranges, frameRange{chunk.Session, chunk.Track, media.FrameRange{First: chunk.FirstFrame, End: chunk.EndFrame()}})
	}
	states, showState, err := callOrigin[saveFramesRequest, []timeline.FrameState](ctx, s.env, request.Channel, methodSaveFrames, request)
	if request.StartsOrigin = err == nil && states == nil && showState == StateEnded; request.StartsOrigin {
		states, _, err = callOrigin[saveFramesRequest, []timeline.FrameState](ctx, s.env, request.Channel, methodSaveFrames, request)
	}
	if err != nil || states == nil || len(*states) != len(chunks) {
		return nil
	}
	var missing []media.BacklogRun
	for index, chunk := range chunks {
		if state := (*states)[index]; state == timeline.FramesSettled {
			settled = append(settled, chunk)
		} else if state == timeline.FramesMissing {
			if run, err := chunk.RestoreRun(); err == nil {
				missing = append(missing, run)
			} else {
				s.env.Logger.Error("dropping a malformed chunk that no saved part has", "channel", request.Channel, "error", err)
				settled = append(settled, chunk)
			}
		}
	}
	for _, record := range splitIntoRecords(missing) {
		request.Ranges, request.Record = nil, record.Encode()
		if states, _, err = callOrigin[saveFramesRequest, []timeline.FrameState](ctx, s.env, request.Channel, methodSaveFrames, request); states == nil {
			break
		}
	}
	if len(missing) > 0 {
		s.env.Logger.Info("passed streamed frames that no saved part has to the origin", "channel", request.Channel, "chunk_count", len(missing), "error", err)
	}
	return settled
}

// splitIntoRecords returns runs in order. A record exceeds maxRestoredBytes only if it has a single run.
func splitIntoRecords(runs []media.BacklogRun) (records []*media.BacklogRecord) {
	recordSize := 0
	for _, run := range runs {
		size := 0
		for _, frame := range run.Frames {
			size += len(frame.Data)
		}
		if recordSize += size; len(records) == 0 || recordSize > maxRestoredBytes {
			records, recordSize = append(records, &media.BacklogRecord{}), size
		}
		last := records[len(records)-1]
		last.Runs = append(last.Runs, run)
	}
	return records
}

// isDeletedGeneration reports whether generation belongs to a channel that has been deleted, also if record is of a later one with its ID.
func isDeletedGeneration(record *cluster.Channel, generation uint32) bool {
	return record.Deleted && generation <= record.Generation || record.LastDeletion != nil && generation <= record.LastDeletion.Generation
}

func (s *Service) serveSaveFrames(ctx context.Context, _ string, request saveFramesRequest) (reply originReply[[]timeline.FrameState], err error) {
	if record := s.env.Directory.GetChannelRecord(request.Channel); isDeletedGeneration(&record, request.Generation) {
		return reply, fmt.Errorf("generation %d of channel %s is deleted", request.Generation, request.Channel)
	}
	frames := &media.BacklogRecord{}
	if len(request.Record) > 0 {
		if frames, err = media.DecodeBacklogRecord(request.Record); err != nil {
			return reply, err
		}
	}
	if request.StartsOrigin && s.hasReportedEnd(request.Channel, s.findStateWithoutOrigin(request.Channel, s.replicas.GetLogStatus(request.Channel))) {
		s.startOriginForFrames(ctx, request.Channel)
	}
	// Until the origin has restored the frames from before a long outage, it would discard them as too old.
	var current *show
	if s.withShow(request.Channel, func(show *show) { current = show }) {
		if err := current.waitForRecord(ctx); err != nil {
			return reply, err
		}
	}
	isOrigin := s.withShow(request.Channel, func(show *show) {
		if !show.isRecordRefreshed() {
			err = fmt.Errorf("the origin of channel %s is starting", request.Channel)
			return
		}
		if request.StartsOrigin && len(frames.Runs) > 0 {
			show.adoptEndedSession(frames.Runs[0].Session)
		}
		restoreRun := show.cutter.RestoreRecentFrames
		if request.AcceptsAnyAge {
			restoreRun = show.cutter.RestoreFrames
		}
		for index := 0; index < len(frames.Runs) && err == nil; index++ {
			err = restoreRun(frames.Runs[index], s.env.Transport.Now())
		}
		if len(frames.Runs) > 0 && show.cutter.Session() != 0 {
			show.neededAt = s.env.Transport.Now()
		}
		states := make([]timeline.FrameState, len(request.Ranges))
		for index, requested := range request.Ranges {
			states[index] = show.cutter.FindFrameState(requested.Session, requested.Track, requested.FrameRange)
		}
		reply.Result = &states
	})
	if !isOrigin {
		reply.State = s.findStateWithoutOrigin(request.Channel, s.replicas.GetLogStatus(request.Channel))
	}
	return reply, err
}

// adoptEndedSession lets a generation without a host save frames of session, once the show is over.
func (s *show) adoptEndedSession(session uint64) {
	if channel, env := s.origin.Channel(), s.service.env; s.cutter.Session() == 0 && s.service.hasReportedEnd(channel, s.findState()) {
		s.cutter.AdoptEndedSession(cmp.Or(env.Directory.GetChannelRecord(channel).PreviousSession, session), env.Transport.Now())
	}
}

// hasReportedEnd reports whether the show, which has state, is over and its notifications say so. Until
// then a host may continue it, and a new generation without one would start its reconnect window again.
func (s *Service) hasReportedEnd(channel string, state ShowState) bool {
	latest, hasLatest := s.outbox.FindLatest(channel)
	return state == StateEnded && (!hasLatest || getNotifiedState(latest) == StateEnded)
}

// startOriginForFrames makes this node the origin of channel if no other is, and waits until it has a show.
func (s *Service) startOriginForFrames(ctx context.Context, channel string) {
	ctx, cancel := context.WithTimeout(ctx, claimTimeout)
	defer cancel()
	if _, err := s.replicas.Acquire(ctx, channel); err != nil {
		s.env.Logger.Debug("no origin started for streamed frames", "channel", channel, "error", err)
		return
	}
	for ctx.Err() == nil && !s.withShow(channel, func(*show) {}) {
		time.Sleep(tickInterval)
	}
}
