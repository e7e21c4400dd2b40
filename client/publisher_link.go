package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/url"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sobel-market/livedge/internal/protocol/publish"
)

const (
	minReconnectDelay = 50 * time.Millisecond
	maxReconnectDelay = time.Second
)

var errReconnect = errors.New("the application requested a reconnect")

// nodeLink is the publisher's connection to one regional node, across reconnects.
type nodeLink struct {
	url, address string
	// stop ends the link for good.
	stop context.CancelFunc
	linkState
}

// linkState is reset at each reconnect.
type linkState struct {
	// connection is nil while the link is down.
	connection       *linkConnection
	route            publish.Route
	startedTerm      publish.Term
	hasClaimed       bool
	sender           sender
	window           uplinkWindow
	reportedStandbys []string
	// sendInterval is the node's latest publish.SendInterval.
	sendInterval time.Duration
	// isPingDue is true while the periodic ping waits for a flush with video.
	isPingDue bool
	// isYielding is true while the video lane waits for that of Publisher.successor.
	isYielding bool

	roundTrip, minRoundTrip          time.Duration
	pingedAt, videoPingedAt, heardAt time.Time
	// pongSentAt is when the last answered ping was sent, and queuedAt when one last showed a queue.
	pongSentAt, queuedAt time.Time
	// controlBackloggedAt is when the control lane last had more to send than one write takes.
	controlBackloggedAt time.Time
	// respondingSince is when the node first answered after the link's last interruption, or zero.
	respondingSince time.Time
	// awaitingSince is when the oldest unanswered ping was sent, at the latest, or zero.
	awaitingSince time.Time
	// videoAwaitingSince is since when the video lane has owed an answer that no queue explains, or zero.
	videoAwaitingSince time.Time
}

// isVideoLaneSilent detects the loss of the video connection alone, as when a
// NAT drops its flow. Time in which the control lane is slow does not count.
func (s *linkState) isVideoLaneSilent(now time.Time) bool {
	if s.videoAwaitingSince.IsZero() {
		return false
	}
	isPongOverdue := !s.awaitingSince.IsZero() && now.Sub(s.awaitingSince) > s.minRoundTrip+claimAllDelay
	if isPongOverdue || s.roundTrip-s.minRoundTrip > maxQueueDelay || now.Sub(s.heardAt) > standbyPingInterval+2*maintenanceInterval {
		s.videoAwaitingSince = now
	}
	return now.Sub(s.videoAwaitingSince) > pongTimeout
}

// linkConnection is one connection for each publish.Lane.
type linkConnection struct {
	cancel context.CancelCauseFunc
	queues [2][]byte
	wakeup [2]chan struct{}
}

func parsePublishURL(text string) (address string, err error) {
	parsed, err := url.Parse(text)
	if err != nil || parsed.Scheme != publish.Scheme || parsed.Hostname() == "" || parsed.Port() == "" {
		return "", fmt.Errorf("publish URL %q must have the form %s://host:port", text, publish.Scheme)
	}
	return parsed.Host, nil
}

func (l *nodeLink) enqueue(lane publish.Lane, message publish.Message) {
	if l.appendMessage(lane, message); l.connection != nil {
		l.wake(lane)
	}
}

// appendMessage is enqueue for a message that waits for the lane's next write.
func (l *nodeLink) appendMessage(lane publish.Lane, message publish.Message) {
	if l.connection != nil {
		l.connection.queues[lane] = publish.Append(l.connection.queues[lane], message)
	}
}

func (l *nodeLink) wake(lane publish.Lane) {
	select {
	case l.connection.wakeup[lane] <- struct{}{}:
	default:
	}
}

// hasQueuedVideo reports whether a message waits for the video lane's next write.
func (l *nodeLink) hasQueuedVideo() bool {
	return l.connection != nil && len(l.connection.queues[publish.LaneVideo]) > 0
}

func (l *nodeLink) disconnect(cause error) {
	if l.connection != nil {
		l.connection.cancel(cause)
	}
}

// startLink adds a link that reconnects until it is stopped, with backoff unless the show waits for it.
func (p *Publisher) startLink(url, address string) {
	ctx, stop := context.WithCancel(p.ctx)
	link := &nodeLink{url: url, address: address, stop: stop}
	p.links = append(p.links, link)
	p.workers.Go(func() {
		defer stop()
		for delay := minReconnectDelay; ctx.Err() == nil; delay = min(2*delay, maxReconnectDelay) {
			startedAt := time.Now()
			err := p.runLink(ctx, link)
			p.mutex.Lock()
			if link.linkState = (linkState{}); ctx.Err() == nil {
				p.connectionError = fmt.Sprintf("%s: %v", url, err)
			}
			p.selectOrigin()
			p.mutex.Unlock()
			if ctx.Err() == nil && p.options.OnConnectionError != nil {
				p.runCallback(func() { p.options.OnConnectionError(url, err) })
			}
			if time.Since(startedAt) > maxReconnectDelay {
				delay = minReconnectDelay
			}
			if errors.As(err, &dialError{}) && p.needsOrigin() {
				delay = min(delay, dialInterval)
			}
			select {
			case <-time.After(delay/2 + rand.N(delay/2)):
			case <-ctx.Done():
			}
		}
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.links = slices.DeleteFunc(p.links, func(other *nodeLink) bool { return other == link })
	})
}

// runLink serves both lanes until either fails.
func (p *Publisher) runLink(ctx context.Context, link *nodeLink) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var conns [2]net.Conn
	var group errgroup.Group
	for lane := range conns {
		group.Go(func() (err error) {
			conns[lane], err = p.connect(ctx, link.address)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	p.mutex.Lock()
	link.connection = &linkConnection{cancel: cancel, wakeup: [2]chan struct{}{make(chan struct{}, 1), make(chan struct{}, 1)}}
	for index, conn := range conns {
		lane := publish.Lane(index)
		link.enqueue(lane, publish.Hello{Lane: lane, Channel: p.options.Channel, StreamKey: p.options.StreamKey})
		group.Go(func() error { cancel(p.readLane(link, lane, conn)); return nil })
		// After a write error the reader still gets a pending Refusal, and then fails.
		group.Go(func() error { return p.writeLane(ctx, link, lane, conn) })
	}
	p.sendPing(link, time.Now())
	p.mutex.Unlock()
	_ = group.Wait()
	return context.Cause(ctx)
}

func (p *Publisher) writeLane(ctx context.Context, link *nodeLink, lane publish.Lane, conn net.Conn) error {
	var buffer []byte
	var writeDuration time.Duration
	if lane == publish.LaneVideo {
		limitUnsentBytes(conn)
	}
	for {
		p.mutex.Lock()
		if lane == publish.LaneVideo && len(buffer) > 0 {
			link.window.observeWrite(len(buffer), writeDuration)
		}
		var yieldEnd <-chan time.Time
		connection := link.connection
		buffer = append(buffer[:0], connection.queues[lane]...)
		connection.queues[lane] = connection.queues[lane][:0]
		if link == p.active && !p.isIdle {
			if buffer = p.appendMedia(buffer, link, lane); lane == publish.LaneVideo && link.isYielding {
				yieldEnd = time.After(yieldInterval)
			}
		}
		p.mutex.Unlock()
		if len(buffer) > 0 {
			startedAt := time.Now()
			if _, err := conn.Write(buffer); err != nil {
				return err
			}
			writeDuration = time.Since(startedAt)
			continue
		}
		select {
		case <-connection.wakeup[lane]:
		case <-yieldEnd:
		case <-ctx.Done():
			return nil
		}
	}
}

func (p *Publisher) appendMedia(buffer []byte, link *nodeLink, lane publish.Lane) []byte {
	now := time.Since(p.startTime)
	if lane == publish.LaneControl {
		hasSkipped, hasVideo := link.sender.skipToLivePoint(&p.backlog, now), false
		if buffer, hasVideo = link.sender.appendControlLane(buffer, &p.backlog, cmp.Or(p.finish, p.flushRequest)); hasVideo || hasSkipped || link.hasQueuedVideo() {
			link.wake(publish.LaneVideo)
		}
		if len(buffer) >= maxBatchSize {
			link.controlBackloggedAt, link.window.size = time.Now(), min(link.window.size, maxBatchSize)
		}
		return buffer
	}
	if link.pongSentAt.Before(link.controlBackloggedAt) {
		// Live audio is at the end of that backlog, and video would take half of a slow uplink.
		return buffer
	}
	// An overdue pong shows a growing queue long before its round-trip time does.
	roundTrip := link.window.findBaseRoundTrip(link.minRoundTrip) + link.window.jitter
	if !link.awaitingSince.IsZero() && time.Since(link.awaitingSince) > roundTrip+2*max(maxQueueDelay, findRetransmissionTime(roundTrip)) {
		link.window.startDrain(link.awaitingSince.Sub(p.startTime))
	}
	window, initialSize := &link.window, len(buffer)
	limit := min(window.batchSize, window.size/4, window.countAvailable(now))
	if link.isYielding = p.successor != nil && p.successor.hasWaitingVideo(); !link.isYielding {
		buffer = link.sender.appendVideoLane(buffer, &p.backlog, now, limit)
	} else if len(buffer) < limit {
		buffer = link.sender.appendBacklogAudio(buffer, &p.backlog)
	}
	if byteCount := link.sender.planCreditRequest(&p.backlog); byteCount > 0 {
		link.enqueue(publish.LaneControl, publish.CreditRequest{Bytes: byteCount})
	}
	if window.addSent(len(buffer) - initialSize) {
		buffer = publish.Append(buffer, publish.Ping{Value: window.sent})
	}
	return buffer
}

func (p *Publisher) readLane(link *nodeLink, lane publish.Lane, conn net.Conn) error {
	reader := publish.NewReader(conn)
	var reports []Acknowledgement
	for {
		message, err := reader.Read()
		if err != nil {
			return err
		}
		p.mutex.Lock()
		reports, err = p.handleMessage(reports[:0], link, lane, message)
		converted := p.convertNumbers(reports)
		target, isTarget := message.(publish.TargetBitrate)
		if isTarget = isTarget && link == p.active; isTarget {
			p.targetBitrate = target.Bitrate
		}
		p.mutex.Unlock()
		p.reportAcknowledgements(converted)
		if isTarget && p.options.OnTargetBitrate != nil {
			p.runCallback(func() { p.options.OnTargetBitrate(target.Bitrate) })
		}
		if err != nil {
			return err
		}
	}
}

// handleMessage appends the acknowledgements that message settles to reports.
func (p *Publisher) handleMessage(reports []Acknowledgement, link *nodeLink, lane publish.Lane, message publish.Message) ([]Acknowledgement, error) {
	now := time.Now()
	if lane == publish.LaneControl {
		if link.heardAt = now; link == p.active {
			p.originHeardAt = now
		}
	} else {
		link.videoAwaitingSince = time.Time{}
	}
	switch message := message.(type) {
	case publish.Refusal:
		p.handleRefusal(link, message)
		p.signalIfDrained()
		return reports, message
	case publish.Route:
		p.handleRoute(link, message)
	case publish.Pong:
		if lane == publish.LaneControl {
			p.handlePong(link, message, now)
		} else if link.window.confirmDelivery(message.Value, now.Sub(p.startTime), link.minRoundTrip) {
			p.sendPing(link, now)
		}
		link.wake(publish.LaneVideo)
	case publish.Acknowledgement:
		// Only the current origin may discard: an earlier one lacks the latest entries.
		if message.Saved || link == p.active {
			reports = p.backlog.acknowledge(reports, message)
		}
	case publish.Resume:
		link.sender.isResumed = link.sender.isResumed || message.Term == link.startedTerm
		link.wake(publish.LaneVideo)
	case publish.Credit:
		link.sender.addCredit(message)
		link.wake(publish.LaneVideo)
	case publish.SendInterval:
		link.sendInterval = message.Duration
	case publish.Finish:
		p.isFinishEchoed = p.isFinishEchoed || p.finish != nil && *p.finish == message
	}
	p.signalIfDrained()
	return reports, nil
}
