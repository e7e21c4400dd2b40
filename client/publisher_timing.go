package client

import (
	"math"
	"time"

	"github.com/sobel-market/livedge/internal/ingest/timing"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/publish"
)

// maxHeldFraction is the share of the backlog's limit, as a divisor, that frames without final times may take.
const maxHeldFraction = 2

// frameIntake holds written frames until their times are final. Only then do they enter the backlog, where they never change.
type frameIntake struct {
	// configs are the latest arguments of Configure. The backlog gets each after the frames that precede it.
	configs [media.TrackCount]*TrackConfig
	// audioDuration is that of a frame in the latest audio configuration.
	audioDuration time.Duration
	estimator     timing.Estimator[queuedFrame]
	sequencer     timing.Sequencer
	numbers       [media.TrackCount]frameNumbering
}

// releaseFrames moves the frames that are due at dueTime into the backlog.
func (p *Publisher) releaseFrames(dueTime time.Duration) {
	intake, needsFlush := &p.intake, false
	for frame, found := intake.estimator.TakeFrame(dueTime); found; frame, found = intake.estimator.TakeFrame(dueTime) {
		p.backlog.heldBytes -= len(frame.Payload.Data)
		if !frame.Payload.isRecordOnly {
			p.applyConfig(frame.Track, frame.Payload.config)
		}
		if queued, isSurplus := p.stampFrame(frame); isSurplus || queued.isRecordOnly && p.active != nil && p.active.sender.isInOrder {
			p.queueReports(intake.numbers[frame.Track].skipFrame(frame.Track, p.backlog.tracks[frame.Track].end()))
		} else {
			p.backlog.add(queued)
			needsFlush = p.batcher.addFrame(&queued, intake.audioDuration) || needsFlush
		}
	}
	for track, config := range intake.configs {
		if !intake.estimator.HasFrames(Track(track)) {
			p.applyConfig(Track(track), config)
		}
	}
	if needsFlush {
		p.requestFlush()
	}
	if !p.isAdvanceScheduled && intake.estimator.IsWaiting() {
		p.isAdvanceScheduled = true
		p.advanceTimer.Reset(timing.AdvanceInterval)
	}
	// maintainLinks discards by age.
	if p.queueDiscards(p.backlog.discardUndecodable(nil)); p.backlog.bytes > p.backlog.maxBytes {
		p.queueDiscards(p.backlog.enforceLimits(time.Since(p.startTime)))
	}
}

// releaseAllFrames ends every wait, also that of paced frames.
func (p *Publisher) releaseAllFrames() {
	p.intake.estimator.Flush()
	p.releaseFrames(math.MaxInt64)
}

func (p *Publisher) applyConfig(track Track, config *TrackConfig) {
	if queue := &p.backlog.tracks[track]; queue.config != config {
		queue.config = config
		p.intake.sequencer.Configure(*config)
	}
}

// moveSessionStart moves the session to the capture of its first frame, so that it is newer than the hosts that have started while p was idle.
func (p *Publisher) moveSessionStart(first timing.Times) {
	if p.sessionDelay = first.ArrivedAt; first.HasCaptureTime {
		p.sessionDelay = min(max(first.CapturedAt, 0), first.ArrivedAt)
	}
	if p.session != 0 {
		p.session = p.estimateSession()
	}
}

func (p *Publisher) estimateSession() uint64 {
	return uint64(p.clock.start.Add(p.sessionDelay).UnixMicro())
}

// stampFrame fixes the times of frame. The session is the first estimate of its start in
// cluster time, so frames that are written before that estimate need no correction.
func (p *Publisher) stampFrame(frame timing.Frame[queuedFrame]) (queued queuedFrame, isSurplus bool) {
	captureTime := min(frame.CapturedAt, time.Since(p.startTime))
	if p.session == 0 {
		captureTime -= p.sessionDelay
	} else {
		captureTime += p.clock.start.Sub(time.UnixMicro(int64(p.session)))
	}
	header, isSurplus := p.intake.sequencer.Stamp(publish.Frame{
		Track: frame.Track, Keyframe: frame.Payload.Keyframe, DecodeTime: frame.DecodeTime, CaptureOffset: captureTime - frame.DecodeTime,
	})
	queued = frame.Payload
	queued.writtenAt, queued.DecodeTime, queued.captureOffset, queued.discontinuity = frame.ArrivedAt, header.DecodeTime, header.CaptureOffset, header.Discontinuity
	return queued, isSurplus
}

// advanceIntake runs on advanceTimer.
func (p *Publisher) advanceIntake() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isAdvanceScheduled = false; p.ctx.Err() == nil {
		now := time.Since(p.startTime)
		p.intake.estimator.Advance(now)
		p.releaseFrames(now)
		if p.signalIfDrained(); p.active != nil {
			p.active.wake(publish.LaneControl)
		}
	}
}

// buildHeader returns the message of f, which has number. It is the same for every send.
func (f *queuedFrame) buildHeader(number uint64) publish.Frame {
	header := publish.Frame{
		Track: f.Track, Keyframe: f.Keyframe, Number: number, Discontinuity: f.discontinuity,
		DecodeTime: f.DecodeTime, CompositionOffset: f.CompositionOffset, CaptureOffset: f.captureOffset, Size: len(f.Data),
	}
	if f.Track.IsVideo() {
		header.Checksum = media.HashPayload(f.Data)
	} else {
		header.Data = f.Data
	}
	return header
}
