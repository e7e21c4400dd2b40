package client

import (
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/publish"
)

const (
	// maxBatchSize is the size at which a sender stops adding messages to one write.
	maxBatchSize = 32 << 10
	// maxLiveLag is how long a frame may wait before it is of no use to viewers, and later frames overtake it.
	maxLiveLag = 2 * time.Second
	// resumeLag is the wait of the first frames that are then sent live.
	resumeLag = 200 * time.Millisecond
)

// sender decides what one origin is sent, from a Start on. Live frames go first: audio, and then the renditions from the lowest
// up. Frames that they have overtaken are sent against the origin's credit. Times are relative to the Publisher's start.
type sender struct {
	// stream is unique to each Start of the publisher.
	stream    uint64
	startedAt time.Duration
	// isInOrder is true for an origin of protocol version 1, which needs every header in order and grants no credit.
	isInOrder bool
	// isReplaced is publish.Start.IsReplaced.
	isReplaced bool
	tracks     [media.TrackCount]trackSender
	// renditionCount is publish.Credit.RenditionCount.
	renditionCount int
	sentFinish     *publish.Finish
	creditState
}

// trackSender has a track's cursors, for which nextBacklog <= nextData <= nextHeader.
type trackSender struct {
	// nextHeader is the next live frame for the control lane, which has left out frames before firstLive.
	nextHeader, firstLive uint64
	// nextData is the next live frame for the video lane. The unsent frames before it are backlog, and nextBacklog finds them.
	nextData, nextBacklog uint64
	// awaitsKeyframe is true if the frame before nextData was left out.
	awaitsKeyframe bool
	// sentConfigs has the last configuration on each publish.Lane.
	sentConfigs [2]*TrackConfig
	// partial is the frame in progress, with Data cut to what is unsent.
	partial publish.Fragment
}

func newSender(stream uint64, route publish.Route) sender {
	return sender{stream: stream, isInOrder: route.Version < publish.Version, renditionCount: media.MaxRenditions}
}

func (t *trackSender) appendConfig(buffer []byte, lane publish.Lane, config *TrackConfig) []byte {
	if config == t.sentConfigs[lane] {
		return buffer
	}
	t.sentConfigs[lane] = config
	return publish.Append(buffer, publish.Config(*config))
}

// start leaves to the backlog the frames that viewers cannot use. If the last origin has saved
// frames lately, those after them continue the show without a gap, whatever else is unsaved.
func (s *sender) start(frames *backlog, now time.Duration) {
	if s.startedAt = now; s.isInOrder {
		s.withholdFrames(frames, now)
		return
	}
	frames.hasCurrentOrigin = true
	if frames.hasLostLivePoint(now) {
		frames.resumedAt = now - resumeLag
	}
	s.skipFrames(frames, max(now-maxLiveLag, frames.resumedAt))
}

// withholdFrames keeps from an origin of version 1 the frames that were written while the origin had a later version.
// It cannot tell which of them viewers have, so it would repeat the recent ones and discard the others. They wait for an upgraded origin.
func (s *sender) withholdFrames(frames *backlog, now time.Duration) {
	for track := range s.tracks {
		cursors, queue := &s.tracks[track], &frames.tracks[track]
		if frames.hasCurrentOrigin {
			queue.withheldEnd, frames.resumedAt = queue.end(), now
		}
		cursors.nextHeader, cursors.nextData, cursors.nextBacklog = queue.withheldEnd, queue.withheldEnd, queue.withheldEnd
	}
	frames.hasCurrentOrigin = false
}

// hasLostLivePoint reports whether every track that has frames has waited maxLiveLag for an acknowledgement.
func (b *backlog) hasLostLivePoint(now time.Duration) bool {
	for track := range b.tracks {
		if queue := &b.tracks[track]; len(queue.frames) > 0 && now-b.findLiveStart(Track(track)) <= maxLiveLag || queue.savedCount > 0 && now-queue.savedUntil <= maxLiveLag {
			return false
		}
	}
	return b.bytes > 0
}

// skipToLivePoint leaves the waiting frames to the backlog if the control lane has delayed one by maxLiveLag, and reports whether it did.
func (s *sender) skipToLivePoint(frames *backlog, now time.Duration) bool {
	for track := range s.tracks {
		if frame, _ := frames.tracks[track].findUnacknowledged(s.tracks[track].nextHeader); frame != nil && !s.isInOrder && now-max(frame.writtenAt, s.startedAt) > maxLiveLag {
			s.skipFrames(frames, now-resumeLag)
			return true
		}
	}
	return false
}

// skipFrames leaves the frames that were written before end to the backlog.
func (s *sender) skipFrames(frames *backlog, end time.Duration) {
	for track := range s.tracks {
		cursors, queue := &s.tracks[track], &frames.tracks[track]
		for frame, number := queue.findUnacknowledged(cursors.nextHeader); frame != nil && frame.writtenAt < end; frame, number = queue.findUnacknowledged(number + 1) {
			cursors.nextHeader, cursors.firstLive = number+1, number+1
		}
	}
}

// appendControlLane appends live audio frames and the headers of live video frames, in the order in which they were written.
func (s *sender) appendControlLane(buffer []byte, frames *backlog, finish *publish.Finish) (extended []byte, hasVideo bool) {
	for len(buffer) < maxBatchSize {
		var oldest *queuedFrame
		for track := range s.tracks {
			cursors, queue := &s.tracks[track], &frames.tracks[track]
			frame, number := queue.findUnacknowledged(cursors.nextHeader)
			for ; frame != nil && frame.isRecordOnly; frame, number = queue.findUnacknowledged(number + 1) {
				cursors.firstLive = number + 1
			}
			config := queue.config
			if cursors.nextHeader = number; frame != nil {
				if config = frame.config; oldest == nil || frame.order < oldest.order {
					oldest = frame
				}
			}
			buffer = cursors.appendConfig(buffer, publish.LaneControl, config)
		}
		if oldest == nil {
			if finish != nil && finish != s.sentFinish && frames.heldBytes == 0 {
				s.sentFinish = finish
				buffer = publish.Append(buffer, *finish)
			}
			break
		}
		cursors := &s.tracks[oldest.Track]
		buffer = publish.Append(buffer, oldest.buildHeader(cursors.nextHeader))
		if cursors.nextHeader++; oldest.Track.IsVideo() {
			hasVideo = true
		} else {
			oldest.sentInStream = s.stream
		}
	}
	s.tracks[TrackAudio].nextData = s.tracks[TrackAudio].nextHeader
	return buffer, hasVideo
}

// appendVideoLane appends messages until buffer has at least limit bytes or nothing may be sent.
func (s *sender) appendVideoLane(buffer []byte, frames *backlog, now time.Duration, limit int) []byte {
	for len(buffer) < limit {
		if partial := s.selectLiveData(frames, now); partial != nil {
			fragment := *partial
			fragment.Data = partial.Data[:min(len(partial.Data), publish.MaxFragmentSize, max(limit, minVideoWindow/2))]
			buffer = publish.Append(buffer, fragment)
			partial.Data, partial.Offset = partial.Data[len(fragment.Data):], partial.Offset+len(fragment.Data)
			buffer = s.appendBacklogAudio(buffer, frames)
		} else if frame, number := s.selectBacklogFrame(frames); frame != nil {
			buffer = s.startBacklogFrame(buffer, frame, number)
		} else {
			break
		}
	}
	return buffer
}

// selectLiveData returns the unsent data of the lowest rendition that has a frame in progress or a live one.
func (s *sender) selectLiveData(frames *backlog, now time.Duration) *publish.Fragment {
	rank := 0
	for track := media.Track(media.TrackCount - 1); track.IsVideo(); track-- {
		cursors, queue := &s.tracks[track], &frames.tracks[track]
		if len(cursors.partial.Data) > 0 {
			return &cursors.partial
		}
		if frame, number := cursors.takeLiveFrame(queue, now, rank >= s.renditionCount); frame != nil {
			s.startData(frame, number)
			return &cursors.partial
		}
		if queue.config != nil && len(queue.config.Data) > 0 {
			rank++
		}
	}
	return nil
}

// takeLiveFrame advances nextData past the next frame whose header is sent and that viewers can use, or returns nil.
func (t *trackSender) takeLiveFrame(queue *trackQueue, now time.Duration, isWithheld bool) (*queuedFrame, uint64) {
	if t.nextData < t.firstLive {
		t.nextData, t.awaitsKeyframe = t.firstLive, true
	}
	for {
		frame, number := queue.findUnacknowledged(t.nextData)
		if frame == nil || number >= t.nextHeader {
			return nil, 0
		}
		if number > t.nextData {
			// Viewers have the saved frames before this one.
			t.awaitsKeyframe = false
		}
		isOvertaken := now-frame.writtenAt > maxLiveLag && number < queue.lastKeyframe
		t.nextData, t.awaitsKeyframe = number+1, isWithheld || isOvertaken || t.awaitsKeyframe && !frame.Keyframe
		if isOvertaken && queue.lastKeyframe < t.nextHeader {
			t.nextData = queue.lastKeyframe
		}
		if !t.awaitsKeyframe {
			return frame, number
		}
	}
}

func (s *sender) startData(frame *queuedFrame, number uint64) {
	frame.sentInStream = s.stream
	s.tracks[frame.Track].partial = publish.Fragment{Track: frame.Track, Number: number, Size: len(frame.Data), Data: frame.Data}
}
