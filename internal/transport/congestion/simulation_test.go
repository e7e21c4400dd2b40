package congestion

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	step         = 5 * time.Millisecond
	pingInterval = 100 * time.Millisecond
	queueLimit   = 200 * time.Millisecond
	segmentBytes = 1448
	// audioRate and videoRate are the totals of all senders.
	audioRate = 160_000.0
	videoRate = 6_250_000.0
	// peerClockOffset shows that the two clocks are unrelated.
	peerClockOffset = time.Hour
)

// simulation runs senders behind one bottleneck in virtual time. Backlogged
// connections share the bottleneck equally. A lost segment holds up its
// connection for 1.25 round trips, and may be lost again.
type simulation struct {
	senders        []*sender
	random         *rand.Rand
	now, delay     time.Duration
	capacity, loss float64
	// videoShare scales videoRate.
	videoShare float64
	// The receiver's process does not run before pausedUntil.
	pausedUntil time.Duration
	queuedBytes float64
	// events run at their time, in the order in which they were added.
	events []event
	// The fields below cover the time since resetStatistics.
	worstQueue, worstAudioLag time.Duration
	wasCongested              bool
}

type event struct {
	at  time.Duration
	run func() (isDone bool)
}

type sender struct {
	Controller
	control, video connection
	totals         Feedback
	deliveredBytes float64
	pingArrival    time.Duration
}

type connection struct {
	unsent, inFlight []chunk
	progress         Progress
}

type chunk struct {
	bytes              float64
	writtenAt, arrival time.Duration
	// onArrival is set on the end of a probe.
	onArrival func(arrival time.Duration)
}

func newSimulation(senderCount int, seed uint64) *simulation {
	s := &simulation{delay: 40 * time.Millisecond, capacity: 100 * videoRate, videoShare: 1, random: rand.New(rand.NewPCG(seed, 0))}
	for range senderCount {
		s.senders = append(s.senders, &sender{})
	}
	s.run(4 * time.Second)
	return s
}

func (s *simulation) resetStatistics() { s.worstQueue, s.worstAudioLag, s.wasCongested = 0, 0, false }

func (s *simulation) getQueue() time.Duration {
	return time.Duration(s.queuedBytes / s.capacity * float64(time.Second))
}

func (s *simulation) setCapacity(capacity float64) { s.capacity, s.queuedBytes = capacity, 0 }

// measureUtilization returns the share of the capacity that the senders may use.
func (s *simulation) measureUtilization() float64 {
	total := audioRate
	for _, link := range s.senders {
		total += min(link.Rate(), videoRate/float64(len(s.senders)))
	}
	return total / s.capacity
}

func (s *simulation) schedule(at time.Duration, run func()) {
	s.events = append(s.events, event{at, func() bool { run(); return true }})
}

func (s *simulation) run(duration time.Duration) {
	for end := s.now + duration; s.now < end; s.now += step {
		for _, link := range s.senders {
			s.write(link)
		}
		s.transmit()
		for _, link := range s.senders {
			if s.now%pingInterval == 0 || link.probe.size > 0 && s.now == link.probe.sentAt+ProbePingDelay {
				s.sendPing(link)
			}
			s.wasCongested = s.wasCongested || link.Congested()
		}
		due := s.events
		s.events = nil
		due = slices.DeleteFunc(due, func(next event) bool { return next.at <= s.now && next.run() })
		s.events = append(due, s.events...)
	}
}

// write adds one step of audio and variable-bitrate video, and a probe if one is due.
func (s *simulation) write(link *sender) {
	share := step.Seconds() / float64(len(s.senders))
	audio, video := audioRate*share, min(s.videoShare*videoRate*share, link.Rate()*step.Seconds())*(0.5+s.random.Float64())
	if link.IsYielding(s.now) {
		video = 0
	}
	link.totals.AudioBytes, link.totals.VideoBytes = link.totals.AudioBytes+int64(audio), link.totals.VideoBytes+int64(video)
	link.control.unsent = append(link.control.unsent, chunk{bytes: audio, writtenAt: s.now})
	link.video.unsent = append(link.video.unsent, chunk{bytes: video, writtenAt: s.now})
	if s.now%ProbePeriod != 0 {
		return
	}
	if size, sentAt := link.SizeProbe(s.now, int64(s.now/ProbePeriod)), s.now; size > 0 {
		link.StartProbe(sentAt, size)
		link.video.unsent = append(link.video.unsent, chunk{bytes: float64(size), writtenAt: sentAt, onArrival: func(arrival time.Duration) {
			s.schedule(arrival+s.delay, func() { link.AddProbeResult(sentAt, arrival+peerClockOffset, size) })
		}})
	}
}

// transmit lets the connections take turns until the queue is full.
func (s *simulation) transmit() {
	s.queuedBytes = max(s.queuedBytes-s.capacity*step.Seconds(), 0)
	var waiting []*connection
	for _, link := range s.senders {
		waiting = append(waiting, &link.control, &link.video)
	}
	for room := s.capacity*queueLimit.Seconds() - s.queuedBytes; room > 1 && len(waiting) > 0; {
		turn := min(room/float64(len(waiting)), 16*segmentBytes)
		for _, open := range waiting {
			room -= s.admit(open, turn)
		}
		waiting = slices.DeleteFunc(waiting, func(open *connection) bool { return len(open.unsent) == 0 })
	}
	s.worstQueue = max(s.worstQueue, s.getQueue())
}

// admit moves at most limit bytes of open into the queue and returns their number.
func (s *simulation) admit(open *connection, limit float64) float64 {
	next := open.unsent[0]
	if next.bytes > limit {
		open.unsent[0].bytes -= limit
		next.bytes, next.onArrival = limit, nil
	} else {
		open.unsent = open.unsent[1:]
	}
	s.queuedBytes += next.bytes
	next.arrival = s.drawArrival(next.bytes)
	if len(open.inFlight) > 0 {
		next.arrival = max(next.arrival, open.inFlight[len(open.inFlight)-1].arrival)
	}
	if open.inFlight = append(open.inFlight, next); next.onArrival != nil {
		next.onArrival(next.arrival)
	}
	return next.bytes
}

func (s *simulation) drawArrival(bytes float64) time.Duration {
	arrival := s.now + s.getQueue() + s.delay
	for loss := 1 - math.Pow(1-s.loss, bytes/segmentBytes); s.random.Float64() < loss; loss = s.loss {
		arrival += 2 * s.delay * 5 / 4
	}
	return arrival
}

// receive removes what has arrived by now, and returns its size and the lag of a ping from sentAt.
func (c *connection) receive(now, sentAt time.Duration) (bytes float64, lag time.Duration) {
	for ; len(c.inFlight) > 0 && c.inFlight[0].arrival <= now; c.inFlight = c.inFlight[1:] {
		bytes += c.inFlight[0].bytes
	}
	if oldest := slices.Concat(c.inFlight[:min(len(c.inFlight), 1)], c.unsent[:min(len(c.unsent), 1)]); len(oldest) > 0 {
		lag = max(sentAt-oldest[0].writtenAt, 0)
	}
	return bytes, lag
}

func (s *simulation) sendPing(link *sender) {
	feedback := link.totals
	feedback.SentAt = s.now
	// Its connection also carries the answers to the peer's pings.
	link.pingArrival = max(link.pingArrival, s.drawArrival(2*segmentBytes))
	s.events = append(s.events, event{link.pingArrival, func() bool {
		if s.now < s.pausedUntil {
			return false
		}
		audio, audioLag := link.control.receive(s.now, feedback.SentAt)
		video, videoLag := link.video.receive(s.now, feedback.SentAt)
		link.deliveredBytes += audio + video
		feedback.ReceivedAt, feedback.DeliveredBytes = s.now+peerClockOffset, int64(link.deliveredBytes)
		s.worstAudioLag = max(s.worstAudioLag, audioLag)
		s.schedule(s.now+s.delay, func() {
			if len(link.samples) > 0 && feedback.SentAt < link.fromEnd(0).SentAt {
				return // The path has become shorter.
			}
			feedback.RoundTrip = s.now - feedback.SentAt
			link.control.progress.Observe(&feedback, audioLag, 0, audio > 0)
			link.video.progress.Observe(&feedback, videoLag, 0, video > 0)
			feedback.SetProgress(link.control.progress, []Progress{link.video.progress})
			s.applyFeedback(link, feedback)
		})
		return true
	}})
}

func (s *simulation) applyFeedback(link *sender, feedback Feedback) {
	link.Update(s.now, feedback, false)
	var unacknowledged float64
	for _, waiting := range slices.Concat(link.video.unsent, link.video.inFlight) {
		unacknowledged += waiting.bytes
	}
	if link.ShouldDiscard(s.now, int64(unacknowledged)) {
		link.video = connection{}
	}
}
