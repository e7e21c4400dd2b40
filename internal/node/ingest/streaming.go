package ingest

import (
	"context"
	"fmt"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/ingest/timeline"
	"github.com/sobel-market/livedge/internal/media"
)

const (
	methodSaveFrames = "ingest.SaveFrames"
	// maxRestoredBytes limits the frames in one call of methodSaveFrames.
	maxRestoredBytes = 4 << 20
)

// ListStreamedTracks implements timeline.Streamer.
func (s *show) ListStreamedTracks() media.TrackSet { return s.origin.ListStreamedTracks() }

// isImmediate reports whether viewers may get frames before they are saved.
func (s *show) isImmediate() bool {
	record, found := s.service.env.Directory.FindChannel(s.origin.Channel())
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
}

type frameRange struct {
	Session uint64
	Track   media.Track
	media.FrameRange
}

// saveFrames is a replica.FrameSaver. It sends only the frames that the origin lacks.
func (s *Service) saveFrames(ctx context.Context, chunks []*media.SourceChunk) (settled []*media.SourceChunk) {
	request := saveFramesRequest{Channel: chunks[0].Channel, Generation: media.GenerationOf(chunks[0].Epoch)}
	if record := s.env.Directory.GetChannelRecord(request.Channel); isDeletedGeneration(&record, request.Generation) {
		return chunks
	}
	for _, chunk := range chunks {
		request.Ranges = append(request.Ranges, frameRange{chunk.Session, chunk.Track, media.FrameRange{First: chunk.FirstFrame, End: chunk.EndFrame()}})
	}
	states, _, err := callOrigin[saveFramesRequest, []timeline.FrameState](ctx, s.env, request.Channel, methodSaveFrames, request)
	if err != nil || states == nil || len(*states) != len(chunks) {
		return nil
	}
	var missing media.BacklogRecord
	size := 0
	for index, chunk := range chunks {
		if state := (*states)[index]; state == timeline.FramesSettled {
			settled = append(settled, chunk)
		} else if state == timeline.FramesMissing && size < maxRestoredBytes {
			if run, err := chunk.RestoreRun(); err == nil {
				missing.Runs, size = append(missing.Runs, run), size+len(chunk.Payload)
			}
		}
	}
	if len(missing.Runs) > 0 {
		request.Ranges, request.Record = nil, missing.Encode()
		_, _, err = callOrigin[saveFramesRequest, []timeline.FrameState](ctx, s.env, request.Channel, methodSaveFrames, request)
		s.env.Logger.Info("passed streamed frames that no saved part has to the origin", "channel", request.Channel, "chunk_count", len(missing.Runs), "error", err)
	}
	return settled
}

// isDeletedGeneration reports whether generation belongs to a channel that has been deleted, also if record is of a later one with its ID.
func isDeletedGeneration(record *cluster.Channel, generation uint32) bool {
	return record.Deleted && generation <= record.Generation || record.LastDeletion != nil && generation <= record.LastDeletion.Generation
}

func (s *Service) serveSaveFrames(_ context.Context, _ string, request saveFramesRequest) (reply originReply[[]timeline.FrameState], err error) {
	if record := s.env.Directory.GetChannelRecord(request.Channel); isDeletedGeneration(&record, request.Generation) {
		return reply, fmt.Errorf("generation %d of channel %s is deleted", request.Generation, request.Channel)
	}
	frames := &media.BacklogRecord{}
	if len(request.Record) > 0 {
		if frames, err = media.DecodeBacklogRecord(request.Record); err != nil {
			return reply, err
		}
	}
	isOrigin := s.withShow(request.Channel, func(show *show) {
		for index := 0; index < len(frames.Runs) && err == nil; index++ {
			err = show.cutter.RestoreFrames(frames.Runs[index], s.env.Transport.Now())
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
