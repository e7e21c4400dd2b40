// Package playout is a viewer's playout buffer and clock, without I/O or a decoder.
//
// Audio is the master clock, and video is shown where its timestamps meet that
// clock. The buffer needs no timer: each call first works out what has played
// since the previous call. All times are durations since the viewer asked to join.
package playout

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/playback/ladder"
)

// Hold is the rung while no audio from the host is playing.
const Hold = -2

const (
	// The first audio waits for video until joinDeadline, but for at least minJoinWait.
	joinDeadline = 1900 * time.Millisecond
	minJoinWait  = 300 * time.Millisecond
	// minJoinVideo ahead of the start position covers the transfer of the next part.
	minJoinVideo = 180 * time.Millisecond
	// Audio older than ladder.MaxDelay is the head of a backlog, and is skipped, unless
	// it keeps arriving that late for steadyDuration with no pause of maxSteadyPause.
	// By then the silence is too long anyway, and late audio is better than none.
	steadyDuration = 2 * time.Second
	maxSteadyPause = 1200 * time.Millisecond
	// burstPause is the further wait in which a burst shows itself, by audio that is newer.
	burstPause = 130 * time.Millisecond
	// maxAge is the age at which audio is dropped without having played. Once audio has
	// waited that long, neither a pause nor newer audio restarts the wait.
	maxAge = 6 * time.Second
	// While audio or video is overdue and less than lowBuffer is left, it plays at drainingRate, as in the
	// browser player. That adds no delay for a span that arrives in time, and at most lowBuffer for any other.
	lowBuffer    = 150 * time.Millisecond
	drainingRate = 0.5
	// Playback does not catch up while a backlog of video arrives, and less than minCatchUpVideo of it is left.
	minCatchUpVideo = 350 * time.Millisecond
	// maxSlowdown is what the pacer's lowest rate adds to the delay in one part.
	maxSlowdown = 40 * time.Millisecond
	// minSkip is the smallest gain in delay that justifies a skip which ends above ladder.MaxDelay.
	minSkip = 300 * time.Millisecond
	// maxBufferedParts bounds each queue.
	maxBufferedParts = 256
	// roundingError is the largest distance between spans that are contiguous in ticks.
	roundingError = time.Microsecond

	never = time.Duration(math.MaxInt64)
)

// Part is the timing of one received part or chunk. A Buffer merges consecutive chunks with one Index.
type Part struct {
	Track media.Track
	// Hold marks audio that the origin wrote while the host was silent.
	Hold bool
	// Index is a lower bound for a chunk.
	Index uint64
	// Start and End are positions on the timeline.
	Start, End time.Duration
	// Captured is when the host captured Start. Video does not need it.
	Captured time.Duration
	// arrived is the time of the latest merged chunk of audio, and of the first of video.
	// lastOffset runs from Start to the start of the latest.
	arrived, lastOffset time.Duration
}

// Point is a position on the timeline of a generation. Each generation has its own timeline.
type Point struct {
	Generation uint64
	Position   time.Duration
}

// Sub returns the distance from other to p, which is an hour if their generations differ.
func (p Point) Sub(other Point) time.Duration {
	if order := cmp.Compare(p.Generation, other.Generation); order != 0 {
		return time.Duration(order) * time.Hour
	}
	return p.Position - other.Position
}

// StartPoint returns Start with its generation.
func (p *Part) StartPoint() Point { return Point{uint64(media.GenerationOf(p.Index)), p.Start} }

// EndPoint returns End with its generation.
func (p *Part) EndPoint() Point { return Point{uint64(media.GenerationOf(p.Index)), p.End} }

// TrimBefore removes what precedes point, and reports whether anything is left.
func (p *Part) TrimBefore(point Point) bool {
	if p.EndPoint().Sub(point) <= roundingError {
		return false
	}
	if overlap := point.Sub(p.StartPoint()); overlap > 0 {
		p.Start, p.Captured = p.Start+overlap, p.Captured+overlap
	}
	return true
}

func (p *Part) isContinuedBy(next Part) bool {
	return p.Track == next.Track && p.Index == next.Index && p.Hold == next.Hold && (next.Start-p.End).Abs() <= roundingError
}

// Span is a range of one part that played without interruption.
type Span struct {
	Track                media.Track
	Index                uint64
	Start, End           time.Duration
	MediaStart, MediaEnd time.Duration
	Delay                time.Duration
}

// Output receives what a Buffer plays.
type Output interface {
	Play(Span)
	// Skip reports that the parts from first to last were dropped to catch up.
	Skip(first, last uint64)
	// SetRung reports a rendition, ladder.AudioOnly or Hold, when it changes.
	SetRung(rung int, at time.Duration)
}

// Buffer holds the parts that have not played yet.
type Buffer struct {
	Pacer ladder.Pacer
	// IsLive is set by the caller once the join's backlog has arrived and Pacer has
	// a sample. The first audio waits for that, at most until joinDeadline.
	IsLive bool
	// StartsEarly is set by the caller if that backlog arrives slowly. Playback then starts
	// within the budget as soon as it has video, and catches up as the rest arrives.
	StartsEarly bool
	// Playback does not start before StartTime.
	StartTime time.Duration

	output       Output
	audio, video []Part
	// While playing, audio[0] plays from position at the time clock, at rate.
	playing, started bool
	clock, position  time.Duration
	rate             float64
	// arrivalTime is that of the latest part or chunk.
	arrivalTime time.Duration
	// waitingSince and waitingAge track the progress of a backlog during a stall.
	waitingSince, waitingAge time.Duration
	// steadyTime is the first arrival that was steadyDuration after waitingSince, or never.
	steadyTime time.Duration
	// isLate is true while such steadily late audio plays. Otherwise the delay stays
	// within maxDelay, which is ladder.MaxDelay unless the caller asks for a higher target.
	isLate   bool
	maxDelay time.Duration
	// playedUntil is the capture time of the end of the last played span.
	delay, playedUntil time.Duration
	rung               int
	// videoSpan is the video that has played but is not reported yet.
	videoSpan Span
}

// New returns an empty buffer whose playout target is at least minDelay.
func New(output Output, minDelay time.Duration) Buffer {
	return Buffer{
		Pacer: ladder.NewPacer(minDelay), output: output, rung: Hold, playedUntil: math.MinInt64,
		maxDelay: max(ladder.MaxDelay, minDelay+ladder.PartDuration+maxSlowdown),
	}
}

// Rung returns the rung of the most recently played part.
func (b *Buffer) Rung() int { return b.rung }

// Delay returns the time from capture to playout of the current part.
func (b *Buffer) Delay() time.Duration { return b.delay }

// HasStarted reports whether any part has started to play.
func (b *Buffer) HasStarted() bool { return b.started }

// IsEmpty reports whether all audio had played at the last call.
func (b *Buffer) IsEmpty() bool { return len(b.audio) == 0 }

// IsWaiting reports whether the clock is stopped although audio is buffered. The
// caller then calls Advance until it starts.
func (b *Buffer) IsWaiting() bool { return !b.playing && len(b.audio) > 0 }

// FindCaptureTime returns when the host captured what is playing at now, or
// what played last if the clock is stopped.
func (b *Buffer) FindCaptureTime(now time.Duration) time.Duration {
	if !b.playing {
		return b.playedUntil
	}
	return b.clock - b.delay + time.Duration(float64(now-b.clock)*b.rate)
}

// FindPlayhead returns the index of the audio part that is playing, and the share of it that has played by now.
func (b *Buffer) FindPlayhead(now time.Duration) (index uint64, progress float64, isPlaying bool) {
	if !b.playing {
		return 0, 0, false
	}
	return b.audio[0].Index, float64(b.FindCaptureTime(now)-b.audio[0].Captured) / float64(ladder.PartDuration), true
}

// FindPosition returns the point that is playing at now, or false if the clock is stopped.
func (b *Buffer) FindPosition(now time.Duration) (Point, bool) {
	if !b.playing {
		return Point{}, false
	}
	point := b.findPoint()
	point.Position += time.Duration(float64(now-b.clock) * b.rate)
	return point, true
}

// findPoint returns position with its generation.
func (b *Buffer) findPoint() Point { return Point{b.audio[0].StartPoint().Generation, b.position} }

// RestartJoin drops the video of a join that has not started to play, and waits for other video.
func (b *Buffer) RestartJoin() { b.video, b.IsLive, b.StartsEarly = b.video[:0], false, false }

func (b *Buffer) observeArrival(now time.Duration) {
	b.Advance(now)
	if b.arrivalTime = now; b.playing && b.rate == drainingRate {
		b.changeRate(now, 1)
	}
}

// AddAudio appends the next part or chunk of the master clock.
func (b *Buffer) AddAudio(now time.Duration, part Part) {
	b.observeArrival(now)
	b.observeWait(now, now-part.Captured)
	part.arrived = now
	if count := len(b.audio); count > 0 && b.audio[count-1].isContinuedBy(part) {
		last := &b.audio[count-1]
		last.End, last.arrived, last.lastOffset = part.End, now, part.Start-last.Start
	} else if count < maxBufferedParts {
		b.audio = append(b.audio, part)
	}
	b.Advance(now)
}

// observeWait records the arrival of audio with age, before it is buffered.
func (b *Buffer) observeWait(now, age time.Duration) {
	count := len(b.audio)
	if count == 0 || b.started && now-b.audio[0].arrived < maxAge && (age < b.waitingAge-minSkip/3 || now-b.audio[count-1].arrived > maxSteadyPause) {
		b.waitingSince, b.waitingAge, b.steadyTime = now, age, never
	}
	if b.isLate || now-b.waitingSince >= steadyDuration {
		b.steadyTime = min(b.steadyTime, now)
	}
}

// AddVideo adds decodable video. It replaces what has not played of a lower rendition,
// and yields to the rest of the buffered video. Before playback it replaces any other rendition.
func (b *Buffer) AddVideo(now time.Duration, part Part) {
	b.observeArrival(now)
	part.arrived = now
	playhead, isPlaying := b.FindPosition(now)
	isLate := isPlaying && playhead.Sub(part.StartPoint()) > 0
	if count := len(b.video); count > 0 {
		if last := b.video[count-1].Track; last > part.Track || last != part.Track && !b.started {
			if isLate && !part.TrimBefore(playhead) {
				return
			}
			b.removeVideoFrom(part.StartPoint())
		} else if !part.TrimBefore(b.video[count-1].EndPoint()) {
			return
		}
	}
	if count := len(b.video); count > 0 && !isLate && b.video[count-1].isContinuedBy(part) {
		b.video[count-1].End = part.End
	} else {
		b.video = append(slices.Delete(b.video, 0, count/maxBufferedParts), part)
	}
	b.Advance(now)
}

func (b *Buffer) removeVideoFrom(point Point) {
	b.video = slices.DeleteFunc(b.video, func(part Part) bool { return part.StartPoint().Sub(point) >= 0 })
	if count := len(b.video); count > 0 && b.video[count-1].EndPoint().Sub(point) > 0 {
		b.video[count-1].End = point.Position
	}
}

// Advance reports the parts that have finished by now, and starts the clock if it can.
func (b *Buffer) Advance(now time.Duration) {
	for b.playing {
		b.slowDownIfOverdue(now)
		if b.toWallTime(b.audio[0].End) > now {
			break
		}
		b.playUntil(b.audio[0].End)
		b.audio = slices.Delete(b.audio, 0, 1)
		if b.playing = len(b.audio) > 0; b.playing {
			b.beginPart(b.audio[0].Start)
		} else {
			b.flushVideo()
			b.setRung(Hold, b.clock)
		}
	}
	if !b.playing && len(b.audio) > 0 {
		b.tryStart(now)
	}
}

// findEnd returns the position at which the audio runs out, or the video if that is playing and runs out first.
func (b *Buffer) findEnd() time.Duration {
	end := b.audio[len(b.audio)-1].EndPoint()
	if count := len(b.video); count > 0 && end.Sub(b.video[count-1].EndPoint()) > 0 && b.video[count-1].EndPoint().Sub(b.findPoint()) > 0 {
		return b.video[count-1].End
	}
	return end.Position
}

// slowDownIfOverdue plays at drainingRate from the time at which the next audio or video
// was overdue and the buffer low, which postpones a stall. The next arrival ends that.
func (b *Buffer) slowDownIfOverdue(now time.Duration) {
	newest, end, maxDelay := &b.audio[len(b.audio)-1], b.findEnd(), b.maxDelay
	if end < newest.End {
		maxDelay = ladder.MaxTarget // Video is not worth exceeding the budget.
	}
	overdue := max(newest.Captured+end-newest.Start+b.Pacer.OverdueAge(), b.arrivalTime, b.clock, b.toWallTime(end-lowBuffer))
	position := b.position + time.Duration(float64(overdue-b.clock)*b.rate)
	if b.rate == drainingRate || overdue >= now || position >= min(end, b.audio[0].End) {
		return
	}
	if b.delay+time.Duration(float64(b.audio[0].End-position)*(1/drainingRate-1)) > maxDelay {
		return
	}
	b.changeRate(overdue, drainingRate)
}

// changeRate plays the current part at rate from the time at, which is before its end.
func (b *Buffer) changeRate(at time.Duration, rate float64) {
	if position := b.position + time.Duration(float64(at-b.clock)*b.rate); position > b.position {
		b.playUntil(position)
		b.position, b.delay = position, b.clock-b.playedUntil
	}
	b.flushVideo() // A span has one rate.
	b.rate = rate
}

// Close reports everything that has played by now.
func (b *Buffer) Close(now time.Duration) {
	b.Advance(now)
	if b.playing && now > b.clock {
		b.playUntil(b.position + time.Duration(float64(now-b.clock)*b.rate))
	}
	b.flushVideo()
	b.playing, b.audio = false, nil
}

func (b *Buffer) tryStart(now time.Duration) {
	newest := b.audio[len(b.audio)-1]
	if now-newest.Captured > maxAge {
		b.output.Skip(b.audio[0].Index, newest.Index)
		b.audio = b.audio[:0]
		return
	}
	// A path that wavers around maxDelay would stall at every turn, so it counts as beyond it.
	isStale := now-newest.Captured > b.maxDelay || b.started && b.needsLateTarget() && now-newest.Captured > b.maxDelay-ladder.PartDuration
	if isStale && now-burstPause < b.steadyTime {
		return
	}
	b.isLate = isStale
	if b.started {
		if now-b.audio[0].Captured > b.maxDelay && now-newest.arrived < burstPause/10 && now-b.waitingSince < burstPause {
			return // The skip lands nearer to the target after the rest of this burst.
		}
		b.playing, b.clock = true, now
		b.beginPart(b.audio[0].Start)
		return
	}
	if now < b.StartTime {
		return
	}
	first, position := b.findTargetPosition(now, b.Pacer.Target())
	if now >= max(joinDeadline, b.waitingSince+minJoinWait) {
		// Without IsLive, Pacer has no sample of the video, which may lag the audio.
		if b.StartsEarly = b.StartsEarly || !b.IsLive && len(b.video) > 0; b.StartsEarly && !b.IsLive {
			first, position = b.findTargetPosition(now, max(b.Pacer.Target(), ladder.MaxTarget)) // The video is still behind.
		}
	} else {
		for ; len(b.video) > 0 && b.precedesVideo(first) && first+1 < len(b.audio); first++ {
			position = b.audio[first+1].Start
		}
		if !b.IsLive || now-b.audio[first].Captured < b.Pacer.MinTarget() {
			if first, position = b.findEarlyStart(now); first < 0 {
				return
			}
		}
	}
	b.audio = slices.Delete(b.audio, 0, first)
	b.playing, b.started, b.clock = true, true, now
	b.beginPart(position)
}

// needsLateTarget reports whether the arrivals need a delay above maxDelay.
func (b *Buffer) needsLateTarget() bool { return b.Pacer.MinTarget() > b.maxDelay }

// findEarlyStart returns the latest point that has minJoinVideo after it, or an audioIndex of -1.
func (b *Buffer) findEarlyStart(now time.Duration) (audioIndex int, position time.Duration) {
	if !b.StartsEarly || b.IsLive || len(b.video) == 0 {
		return -1, 0
	}
	point, audioEnd := b.video[len(b.video)-1].EndPoint(), b.audio[len(b.audio)-1].EndPoint()
	if audioEnd.Sub(point) < 0 {
		point = audioEnd
	}
	point.Position -= minJoinVideo
	audioIndex = slices.IndexFunc(b.audio, func(audio Part) bool { return audio.EndPoint().Sub(point) > 0 })
	audio := &b.audio[audioIndex]
	if point.Sub(audio.StartPoint()) < 0 || point.Sub(b.video[0].StartPoint()) < 0 || now-audio.Captured-(point.Position-audio.Start) > ladder.MaxTarget-maxSlowdown {
		return -1, 0
	}
	return audioIndex, point.Position
}

// precedesVideo reports whether most of audio[index] is before the buffered video, which must not be empty.
func (b *Buffer) precedesVideo(index int) bool {
	audio := &b.audio[index]
	return 2*b.video[0].StartPoint().Sub(audio.StartPoint()) > audio.End-audio.Start
}

// findTargetPosition returns the point that was captured target before now, but
// not later than the start of the newest part or chunk.
func (b *Buffer) findTargetPosition(now, target time.Duration) (audioIndex int, position time.Duration) {
	limit := len(b.audio) - 1
	captured := now - target
	if !b.isLate {
		captured = max(captured, now-b.maxDelay+ladder.PartDuration+maxSlowdown) // A skip lands on the start of a part.
	}
	for index, part := range b.audio[:limit] {
		if offset := captured - part.Captured; offset < part.End-part.Start {
			return index, part.Start + max(offset, 0)
		}
	}
	newest := &b.audio[limit]
	return limit, newest.Start + min(max(captured-newest.Captured, 0), newest.lastOffset)
}

// beginPart starts audio[0] at position, or skips forward if that is too late.
func (b *Buffer) beginPart(position time.Duration) {
	b.position = position
	b.delay = b.clock - b.audio[0].Captured - (position - b.audio[0].Start)
	if b.delay > b.maxDelay {
		first, _ := b.findTargetPosition(b.clock, b.Pacer.Target())
		gain := b.audio[first].Captured - b.audio[0].Captured
		if gain >= minSkip || b.delay-gain <= b.maxDelay && first > 0 && (!b.isLate || !b.needsLateTarget()) {
			b.output.Skip(b.audio[0].Index, b.audio[first-1].Index)
			b.audio = slices.Delete(b.audio, 0, first)
			b.position, b.delay = b.audio[0].Start, b.clock-b.audio[0].Captured
		}
	}
	if b.rate == drainingRate {
		b.flushVideo() // A span has one rate.
	}
	b.isLate = b.isLate && (b.delay > b.maxDelay || b.needsLateTarget())
	if b.rate = b.Pacer.UpdateRate(b.delay); !b.isLate && b.delay > b.maxDelay-maxSlowdown {
		b.rate = max(b.rate, 1)
	}
	end := b.findEnd()
	isBacklogged := b.StartsEarly && !b.IsLive || end < b.audio[len(b.audio)-1].End-ladder.PartDuration
	if isBacklogged && end-b.position < minCatchUpVideo {
		b.rate = min(b.rate, 1)
	}
}

func (b *Buffer) toWallTime(position time.Duration) time.Duration {
	return b.clock + time.Duration(float64(position-b.position)/b.rate)
}

// playUntil plays audio[0] up to end, with the video that had arrived for it.
func (b *Buffer) playUntil(end time.Duration) {
	audio := b.audio[0]
	wallEnd := b.toWallTime(end)
	b.output.Play(Span{audio.Track, audio.Index, b.clock, wallEnd, b.position, end, b.delay})
	rung := ladder.AudioOnly
	finishedCount, shown := 0, time.Duration(0)
	for _, video := range b.video {
		// Each generation has its own timeline.
		order := cmp.Compare(media.GenerationOf(video.Index), media.GenerationOf(audio.Index))
		if order > 0 || order == 0 && video.Start >= end {
			break
		}
		if order < 0 || video.End <= end {
			finishedCount++
		}
		mediaStart, mediaEnd := max(video.Start, b.position), min(video.End, end)
		if video.arrived > b.toWallTime(mediaStart) {
			mediaStart = b.position + time.Duration(float64(video.arrived-b.clock)*b.rate)
		}
		if order < 0 || mediaStart >= mediaEnd {
			continue
		}
		if shown += mediaEnd - mediaStart; video.Index == audio.Index || 2*shown > end-b.position {
			rung = video.Track.Rendition()
		}
		b.playVideo(video, mediaStart, mediaEnd)
	}
	if b.video = slices.Delete(b.video, 0, finishedCount); b.videoSpan.MediaEnd != end {
		b.flushVideo() // The video has stopped inside a part.
	}
	if audio.Hold {
		rung = Hold
	}
	b.setRung(rung, b.clock)
	b.clock, b.playedUntil = wallEnd, audio.Captured+end-audio.Start
}

// playVideo extends the pending span, since a video part can overlap two audio parts.
func (b *Buffer) playVideo(video Part, mediaStart, mediaEnd time.Duration) {
	span := &b.videoSpan
	if span.End == 0 || span.Index != video.Index || span.Track != video.Track || span.MediaEnd != mediaStart {
		b.flushVideo()
		*span = Span{Track: video.Track, Index: video.Index, Start: b.toWallTime(mediaStart), MediaStart: mediaStart, Delay: b.delay}
	}
	span.End, span.MediaEnd = b.toWallTime(mediaEnd), mediaEnd
	if mediaEnd == video.End {
		b.flushVideo()
	}
}

func (b *Buffer) flushVideo() {
	if b.videoSpan.End != 0 {
		b.output.Play(b.videoSpan)
		b.videoSpan.End = 0
	}
}

func (b *Buffer) setRung(rung int, at time.Duration) {
	if rung != b.rung {
		b.rung = rung
		b.output.SetRung(rung, at)
	}
}
