package ingest

import (
	"context"
	"fmt"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/ingest/timeline"
	"github.com/sobel-market/livedge/internal/node/shows"
	"github.com/sobel-market/livedge/internal/protocol/publish"
)

// replacedLane is a connection from a Start with IsReplaced on. channel.mutex guards it.
type replacedLane struct {
	*timeline.ReplacedHost
	isResumed bool
}

// findReplacementTime returns the capture time from which a later session than session has the channel, or the current time if none has an entry yet.
func (s *Service) findReplacementTime(ctx context.Context, record *cluster.Channel, session uint64) (time.Time, error) {
	ctx, cancel := context.WithTimeout(ctx, originCallTimeout)
	defer cancel()
	now := s.env.Transport.Now()
	replacedAt, err := shows.FindReplacementTime(ctx, s.env, record, session)
	if err != nil {
		return time.Time{}, fmt.Errorf("find the successor of session %d of channel %s: %w", session, record.ID, err)
	} else if replacedAt.IsZero() {
		return now, nil
	}
	return replacedAt, nil
}

// startReplacedLane handles a Start with IsReplaced.
func (c *channel) startReplacedLane(ctx context.Context, host *connection, start publish.Start) (err error) {
	record, _ := c.service.env.Directory.FindChannel(c.id)
	if err = c.service.checkSession(record, host.hello.StreamKey, start.Session); err != nil {
		return err
	}
	var replacedAt time.Time
	if host.hello.Lane == publish.LaneVideo {
		if replacedAt, err = c.service.findReplacementTime(ctx, record, start.Session); err != nil {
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
