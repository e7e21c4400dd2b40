package client

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/sobel-market/livedge/client/internal/httpconn"
	"github.com/sobel-market/livedge/client/internal/scan"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/playback/ladder"
	"github.com/sobel-market/livedge/internal/playback/playout"
	"github.com/sobel-market/livedge/internal/protocol/push"
)

// pushReader reads one push response. Unlike push.Reader, it times each video
// part and holds no buffer between messages.
type pushReader struct {
	viewer *Viewer
	stream *viewerStream
	body   *httpconn.Response
	// entry is the last entry, which describes the audio part that follows it.
	// Its byte slices are invalid after handleEntry.
	entry *media.IndexEntry
	// lastFrames has the latest frames of each track that the response has had, or that its request names.
	lastFrames [media.TrackCount]frameRange
}

func (v *Viewer) readPush(ctx context.Context, stream *viewerStream, conn *httpconn.Conn, report ViewerResponse) error {
	sent := time.Now()
	conn.QueueGet(v.requester.channelPath, "push?", formatTLSQuery(stream.edge.URL), stream.request.Encode())
	response, err := v.requester.readResponse(ctx, conn, &report)
	if err != nil {
		return err
	}
	v.update(stream, func(time.Duration) { v.clock.ObserveRoundTrip(report.Started.Sub(sent)) })
	reader := pushReader{viewer: v, stream: stream, body: response}
	if request := stream.request; request.AllowsChunks {
		reader.lastFrames[stream.video] = frameRange{session: request.VideoAfter.Session, end: request.VideoAfter.NextFrame}
		reader.lastFrames[media.TrackAudio] = frameRange{session: request.AudioAfter.Session, end: request.AudioAfter.NextFrame}
	}
	for err == nil {
		err = reader.readMessage()
	}
	return err
}

func (r *pushReader) readMessage() error {
	typeByte, err := r.body.ReadByte()
	if err != nil {
		return err
	}
	size, err := binary.ReadUvarint(r.body)
	if err != nil {
		return err
	}
	messageType := push.Type(typeByte)
	if messageType == push.TypePart || messageType == push.TypeChunk {
		r.stream.meter.begin()
	}
	return readBody(r.body, size, func(body []byte) error {
		if messageType == push.TypePadding {
			return nil
		}
		if messageType == push.TypeChunk {
			chunk, err := push.DecodeChunk(body)
			if err != nil {
				return err
			}
			return r.handleChunk(chunk)
		}
		if messageType == push.TypePart {
			part, err := push.DecodePart(body) // Unlike a Message, it needs no allocation.
			if err != nil {
				return err
			}
			return r.handlePart(part)
		}
		message, err := push.DecodeMessage(messageType, body)
		if err != nil {
			return err
		}
		return r.handleMessage(message)
	})
}

func (r *pushReader) handleMessage(message push.Message) error {
	viewer, stream := r.viewer, r.stream
	switch message := message.(type) {
	case push.Status:
		viewer.update(stream, func(now time.Duration) {
			viewer.clock.ObserveServerTime(now, message.ServerTime)
			viewer.observeState(now, stream, message)
		})
	case push.Entry:
		if viewer.isLaterShow(message.ShowStartIndex) {
			return errShowEnded
		}
		r.entry = message.IndexEntry
		viewer.update(stream, r.handleEntry)
	case push.Init:
		viewer.reportInit(stream, message.Track, message.Data)
	case push.Gap:
		viewer.update(stream, func(time.Duration) { viewer.handleGap(stream, message) })
	case push.Switch:
		if message.Track.IsVideo() {
			r.lastFrames[message.Track] = frameRange{}
		}
		viewer.update(stream, func(now time.Duration) { viewer.handleSwitch(now, stream, message) })
	case push.Move:
		viewer.update(stream, func(time.Duration) { viewer.handleMove(stream, message) })
	case push.End:
		switch message.Reason {
		case push.EndOfShow, push.EndChannelClosed:
			return errShowEnded
		case push.EndUnauthorized:
			return ErrViewerUnauthorized
		}
		return fmt.Errorf("push response ended with reason %s", message.Reason)
	}
	return nil
}

func (v *Viewer) reportInit(stream *viewerStream, track Track, data []byte) {
	if v.options.Trace.OnInit != nil {
		v.update(stream, func(time.Duration) { v.options.Trace.OnInit(track, data) })
	}
}

func (r *pushReader) handleEntry(now time.Duration) {
	viewer, stream, entry := r.viewer, r.stream, r.entry
	if viewer.entryFrames.add(entry); !stream.audio {
		return
	}
	if trace := viewer.options.Trace.OnEntry; trace != nil && !isOverlap(entry.Index, stream.request.From, stream.nextEntry, viewer.nextEntry) {
		trace(stream.edge.URL, entry)
	}
	stream.hasFrameNumbers = stream.hasFrameNumbers || entry.Session != 0 && stream.request.AllowsChunks
	viewer.checkAdaptation(now, stream)
	stream.nextEntry = max(stream.nextEntry, entry.Index+1)
	captured := viewer.clock.ToLocal(entry.CaptureTime)
	if entry.Index >= viewer.nextEntry {
		viewer.nextEntry = entry.Index + 1
		viewer.observeEntryEvents(now, stream, entry)
		if entry.IsHandoverDue {
			viewer.handoverEnd = now + ladder.HandoverMemory
		}
		if len(entry.Configs) > 0 {
			viewer.bitrates = [media.TrackCount]int{}
			for _, config := range entry.Configs {
				viewer.bitrates[config.Track] = max(config.Bitrate, 1)
			}
			viewer.updateRenditions(now)
		}
		if video, ok := entry.FindTrack(media.VideoTrack(max(viewer.ladder.Lowest(), 0))); ok && video.Keyframe {
			viewer.observeKeyframe(entry.Index)
		}
	}
	if _, hasAudio := entry.FindTrack(media.TrackAudio); !hasAudio {
		viewer.handleAudio(now, stream, &receivedPart{
			Part:     push.Part{Index: entry.Index},
			transfer: transfer{byteCount: push.MaxMessageSize}, // An entry is too small to limit a probe.
			timing:   playout.Part{Hold: entry.Hold, Index: entry.Index, Start: entry.Start, End: entry.End(), Captured: captured},
		})
	}
}

// numberFrames takes the next part or chunk of the response, which has frames unless it only ends a part.
func (r *pushReader) numberFrames(part *receivedPart, frames frameRange) {
	if last := &r.lastFrames[part.Track]; !part.isEnd && !frames.isEmpty() {
		part.frames, part.isRepeat, *last = frames, frames.session == last.session && frames.first < last.end, frames
	}
}

func (r *pushReader) handleChunk(chunk push.Chunk) error {
	viewer, stream := r.viewer, r.stream
	if chunk.Track == noVideo || chunk.Track != stream.video && (chunk.Track != media.TrackAudio || !stream.audio) {
		return fmt.Errorf("push response has a chunk of track %s, which was not requested", chunk.Track)
	}
	part := receivedPart{
		Part: push.Part{Track: chunk.Track, Index: chunk.Index, Data: chunk.Data}, transfer: stream.meter.suspend(len(chunk.Data)),
		timing:   playout.Part{Track: chunk.Track, Index: chunk.Index, Start: chunk.Start, End: chunk.End()},
		keyframe: chunk.Keyframe, isChunk: true, after: chunk.NextPosition(),
	}
	if chunk.Keyframe && chunk.Track.IsVideo() {
		fragment, err := scan.ReadFragment(chunk.Data)
		if err != nil {
			return fmt.Errorf("read a chunk of track %s at index %d: %w", chunk.Track, chunk.Index, err)
		}
		part.compositionOffset = media.TicksToDuration(fragment.CompositionOffset, media.VideoTimescale)
	}
	viewer.update(stream, func(now time.Duration) {
		stream.hasFrameNumbers = true
		r.numberFrames(&part, frameRange{chunk.Session, chunk.FirstFrame, chunk.FirstFrame + chunk.FrameCount})
		if part.timing.Captured = viewer.clock.ToLocal(chunk.CaptureTime); chunk.Track == media.TrackAudio {
			viewer.handleAudio(now, stream, &part)
		} else {
			viewer.handleVideo(now, stream, &part)
		}
	})
	return nil
}

func (r *pushReader) handlePart(message push.Part) error {
	viewer, stream := r.viewer, r.stream
	part := receivedPart{Part: message, isEnd: len(message.Data) == 0}
	if part.isEnd {
		part.Data = nil
	}
	if message.Track == media.TrackAudio && stream.video != noVideo && (part.isEnd || stream.meter.isSuspended) {
		part.transfer = stream.meter.suspend(len(message.Data)) // The video's part ends the measurement.
	} else {
		part.transfer = stream.meter.finish(len(message.Data))
	}
	if message.Track != media.TrackAudio {
		if message.Track != stream.video || message.Track == noVideo {
			return fmt.Errorf("push response has a part of track %s, which was not requested", message.Track)
		}
		if err := part.readTiming(media.VideoTimescale); err != nil {
			return err
		}
		viewer.update(stream, func(now time.Duration) {
			r.numberFrames(&part, viewer.entryFrames.find(part.Index, part.Track))
			viewer.handleVideo(now, stream, &part)
		})
		return nil
	}
	if r.entry == nil || r.entry.Index != message.Index {
		return fmt.Errorf("audio part %d does not follow its entry", message.Index)
	}
	trackEntry, ok := r.entry.FindTrack(media.TrackAudio)
	if !ok {
		return errors.New("audio part follows an entry without an audio track")
	}
	if err := part.readTiming(trackEntry.Timescale); err != nil {
		return err
	}
	viewer.update(stream, func(now time.Duration) {
		r.numberFrames(&part, viewer.entryFrames.find(part.Index, part.Track))
		part.timing.Hold, part.isFallback = r.entry.Hold, !trackEntry.Present
		part.timing.Captured = viewer.clock.ToLocal(r.entry.CaptureTime) + trackEntry.Start() - r.entry.Start
		viewer.handleAudio(now, stream, &part)
	})
	return nil
}
