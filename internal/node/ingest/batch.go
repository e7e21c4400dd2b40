package ingest

import (
	"context"
	"time"

	"github.com/sobel-market/livedge/internal/protocol/publish"
)

// An origin's cost is mostly that of each wake-up, after which the channel's state is in no CPU cache. The reader of a connection
// therefore does all that is due in one: the messages that have arrived together, the save notices, the tick and the replies.

// backlogPollInterval is a quarter of the interval between entries.
const backlogPollInterval = 50 * time.Millisecond

// handleBatch returns a publish.Refusal if the host must stop.
func (c *channel) handleBatch(ctx context.Context, host *connection, batch []publish.Message) (err error) {
	for isCleared := false; len(batch) > 0; isCleared = true {
		if batch, err = c.handleUntilWait(ctx, host, batch, isCleared); err == nil && len(batch) > 0 {
			err = c.waitForMessage(ctx, host, batch[0])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// handleUntilWait returns the rest of batch from the first message that needs waitForMessage. isCleared is true if batch[0] has had that.
func (c *channel) handleUntilWait(ctx context.Context, host *connection, batch []publish.Message, isCleared bool) ([]publish.Message, error) {
	host.cork()
	defer host.uncork()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := c.service.env.Transport.Now()
	if c.show != nil {
		c.show.beginBatch(host)
		defer c.show.endBatch()
	}
	for ; len(batch) > 0 && (isCleared || !c.needsWait(host, batch[0])); batch, isCleared = batch[1:], false {
		if err := c.handleMessage(ctx, host, batch[0], now); err != nil {
			return nil, err
		}
	}
	return batch, nil
}

// needsWait requires c.mutex.
func (c *channel) needsWait(host *connection, message publish.Message) bool {
	switch message.(type) {
	case publish.Start:
		return true
	case *publish.Fragment:
		return host.start.Version < publish.Version || c.isHeldBack(host)
	case *publish.Frame:
		return c.isHeldBack(host)
	}
	return false
}

// isHeldBack reports whether host is a video lane that must wait until the next entries take the queued late frames. It requires c.mutex.
func (c *channel) isHeldBack(host *connection) bool {
	return host.hello.Lane == publish.LaneVideo && c.show != nil && c.show.cutter.IsBacklogFull() && !host.isDetached
}

// waitForMessage returns once the channel may take message. Until then, TCP's flow control holds the host back.
func (c *channel) waitForMessage(ctx context.Context, host *connection, message publish.Message) error {
	switch message := message.(type) {
	case publish.Start:
		if message.IsReplaced {
			return c.startReplacedLane(ctx, host, message)
		}
		return c.authorizeSession(ctx, host, message)
	case *publish.Fragment:
		// Only this goroutine writes host.start.
		if host.start.Version < publish.Version {
			c.waitForLegacyCredit(ctx, host, *message)
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.isHeldBack(host) && ctx.Err() == nil {
		c.mutex.Unlock()
		time.Sleep(backlogPollInterval)
		c.mutex.Lock()
	}
	return nil
}

func (s *show) beginBatch(host *connection) {
	if s.batch.arrivedAt = time.Now(); host == s.host {
		// A tick after the batch would stream its audio just before the video that it can go with.
		s.pollWorker(s.batch.arrivedAt.Sub(host.batchedAt))
	}
	host.batchedAt = s.batch.arrivedAt
	s.cutter.HoldChunks()
}

func (s *show) endBatch() {
	s.cutter.ReleaseChunks()
	s.service.metrics.countReceived(s.batch.audioBytes, s.batch.videoBytes)
	if s.batch = (batchState{}); s.needsWorker() {
		s.stopPolling()
	}
}

// batchState describes the batch that a show is handling.
type batchState struct {
	// arrivedAt is on the monotonic clock.
	arrivedAt              time.Time
	audioBytes, videoBytes int
}
