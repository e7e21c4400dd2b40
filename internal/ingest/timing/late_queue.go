package timing

import "time"

// lateTimeout limits the wait for the next frame of a late track.
const lateTimeout = MaxTrackLag + minOffsetStep

// lateQueue holds the frames of a track that is further behind the others than an
// origin absorbs. Either they were delayed, or its timestamps paused and it must move.
type lateQueue struct {
	held     []Times
	detector pauseDetector
	// minLag is the held frames' smallest lag, and usualLag is the lag before them.
	minLag, usualLag time.Duration
	// wasTimely is false for a track that has always been late, and so has had no pause.
	wasTimely bool
}

// addTimedFrame takes a frame that has left its trackClock.
func (s *trackSet) addTimedFrame(target *track, frame Times) {
	queue, lag := &target.late, s.capture.measureLag(frame)
	if queue.minLag = min(queue.minLag, lag); len(queue.held) == 0 && lag > MaxTrackLag {
		queue.minLag, queue.usualLag = lag, queue.detector.findUsualLag()
	}
	queue.held, queue.wasTimely = append(queue.held, frame), queue.wasTimely || lag <= MaxTrackLag
	switch queue.detector.addFrame(laggedFrame{mediaTime: frame.DecodeTime, lag: lag, isLate: lag > MaxTrackLag && queue.wasTimely, isVideo: frame.Track.IsVideo()}) {
	case decisionHold:
		return
	case decisionRealign:
		pause := queue.minLag - queue.usualLag
		queue.held[0].IsRepaired = true
		s.moveTrack(target, pause)
		s.shareShift(target, pause)
	case decisionRelease:
	}
	s.releaseLateFrames(target)
}

func (s *trackSet) releaseLateFrames(source *track) {
	for _, frame := range source.late.held {
		s.finishFrame(source, frame)
	}
	source.late.held = source.late.held[:0]
	source.late.detector.releaseFrames()
}
