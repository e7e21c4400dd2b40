package ingest

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/ingest/timeline"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/publish"
)

// replacedLane is a connection from a Start with IsReplaced on. channel.mutex guards it.
type replacedLane struct {
	*timeline.ReplacedHost
	isResumed bool
}

// findReplacementTime returns the capture time of the first live frames of a later session than session, or the current time.
// The holds before them have that session too, but can cover time from before its start.
func (s *Service) findReplacementTime(ctx context.Context, channel string, session uint64) (time.Time, error) {
	ctx, cancel := context.WithTimeout(ctx, originCallTimeout)
	defer cancel()
	now := s.env.Transport.Now()
	// No frame from before this scan can be saved.
	for record, err := range s.reader.ScanIndex(ctx, channel, now.Add(-min(now.Sub(media.GetSessionStart(session)), media.BacklogReach)), time.Time{}) {
		if err != nil {
			return time.Time{}, fmt.Errorf("find the successor of session %d of channel %s: %w", session, channel, err)
		} else if successor := record.FindSession(); successor > session && !record.Entry.Hold {
			return slices.MaxFunc([]time.Time{record.Entry.CaptureTime, media.GetSessionStart(successor)}, time.Time.Compare), nil
		}
	}
	return now, nil
}

// startReplacedLane handles a Start with IsReplaced.
func (c *channel) startReplacedLane(ctx context.Context, host *connection, start publish.Start) (err error) {
	record, _ := c.service.env.Directory.FindChannel(c.id)
	if err = c.service.checkSession(record, host.hello.StreamKey, start.Session); err != nil {
		return err
	}
	var replacedAt time.Time
	if host.hello.Lane == publish.LaneVideo {
		if replacedAt, err = c.service.findReplacementTime(ctx, c.id, start.Session); err != nil {
			c.service.env.Logger.Warn("a replaced host must connect again to send its backlog", "error", err)
			return err
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	host.start, host.credit = start, creditState{}
	if !host.isDetached && c.show != nil && start.Term == c.show.term {
		if c.show.host == host {
			c.show.host = nil
		}
		c.show.replacedLanes[host] = &replacedLane{ReplacedHost: c.show.cutter.NewReplacedHost(start, replacedAt)}
	}
	return nil
}

// handleReplacedMessage takes a message that follows a Start with IsReplaced.
func (s *show) handleReplacedMessage(from *connection, message publish.Message, now time.Time) error {
	lane := s.replacedLanes[from]
	if lane == nil {
		return nil
	} else if from.hello.Lane == publish.LaneVideo {
		return s.handleVideoLaneMessage(from, lane, message, now)
	} else if request, isRequest := message.(publish.CreditRequest); isRequest {
		from.credit.addRequest(request)
	}
	return nil
}

// serveReplacedHosts runs in each tick.
func (s *show) serveReplacedHosts(now time.Time) {
	for host, lane := range s.replacedLanes {
		if s.neededAt = now; host.hello.Lane != publish.LaneControl {
			continue
		}
		s.adoptEndedSession(host.start.Session)
		if !lane.isResumed && lane.Resume() {
			lane.isResumed = true
			host.send(publish.Resume{Term: s.term}, 0)
		}
		if lane.isResumed {
			s.grantHostCredit(host, lane)
		}
	}
}

func (s *show) acknowledgeReplaced(session uint64, acknowledgement publish.Acknowledgement) {
	for host := range s.replacedLanes {
		if host.start.Session == session && host.hello.Lane == publish.LaneControl {
			host.send(acknowledgement, acknowledgementDelay)
		}
	}
}
