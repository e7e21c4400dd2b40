package ingest

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/sobel-market/livedge/internal/node/service"
	"github.com/sobel-market/livedge/internal/timeline"
	"github.com/sobel-market/livedge/internal/transport"
)

const (
	methodGetShowStatus   = "ingest.GetShowStatus"
	methodAppendEvent     = "ingest.AppendEvent"
	methodRequestHandover = "ingest.RequestHandover"

	// originCallTimeout covers a hold before an event's entry, and a failover.
	originCallTimeout    = 8 * time.Second
	originCallRetryDelay = 100 * time.Millisecond
	// minHostSilence is how long the origin must not have heard its host before it hands over on request.
	minHostSilence      = 600 * time.Millisecond
	minHandoverInterval = 2 * time.Second
)

// ErrNotLive reports a channel without a live show.
var ErrNotLive = timeline.ErrNotLive

// originReply is a replica's answer to a call that only the origin can serve.
type originReply[Result any] struct {
	// Result is nil if the replica is not the origin.
	Result *Result
	// HasOrigin is true if the replica believes that some node is.
	HasOrigin bool
}

// callOrigin tries the channel's replicas until the origin answers. It returns
// ErrNotLive if a majority knows of no origin.
func callOrigin[Request, Result any](ctx context.Context, env *service.Environment, channel, method string, request Request) (*Result, error) {
	ctx, cancel := context.WithTimeout(ctx, originCallTimeout)
	defer cancel()
	for {
		record, found := env.Directory.FindChannel(channel)
		if !found {
			return nil, ErrNotLive
		}
		var lastError error
		idleCount, hasOrigin := 0, false
		for _, name := range listVoters(record) {
			reply, err := transport.Call[Request, originReply[Result]](ctx, env.Transport, name, method, request)
			switch {
			case err != nil:
				lastError = err
			case reply.Result != nil:
				return reply.Result, nil
			default:
				idleCount, hasOrigin = idleCount+1, hasOrigin || reply.HasOrigin
			}
		}
		if !hasOrigin && idleCount > len(record.Replicas)/2 {
			return nil, ErrNotLive
		}
		select {
		case <-time.After(originCallRetryDelay):
		case <-ctx.Done():
			return nil, fmt.Errorf("reach the origin of channel %s: %w", channel, errors.Join(ctx.Err(), lastError))
		}
	}
}

// withShow calls use, with the channel locked, if this node is the channel's origin.
func (s *Service) withShow(id string, use func(*show)) bool {
	channel := s.findChannel(id)
	if channel == nil {
		return false
	}
	channel.mutex.Lock()
	defer channel.mutex.Unlock()
	if channel.show != nil {
		use(channel.show)
	}
	return channel.show != nil
}

func (s *Service) hasOrigin(id string) bool {
	_, found := s.replicas.FindOrigin(id)
	return found
}

// ShowStatus describes a channel's show.
type ShowStatus struct {
	State ShowState `json:"state"`
	// Origin is the node that cuts the timeline.
	Origin        string `json:"origin,omitempty"`
	HostConnected bool   `json:"host_connected"`
	// PartIndex, CaptureTime and CutDelayMilliseconds describe the latest saved entry.
	PartIndex            uint64                 `json:"part_index,omitempty"`
	CaptureTime          time.Time              `json:"capture_time,omitzero"`
	CutDelayMilliseconds int64                  `json:"cut_delay_ms,omitempty"`
	Tracks               []timeline.TrackStatus `json:"tracks,omitempty"`
}

// GetShowStatus asks the channel's origin, from any node. A channel without an origin has StateEnded.
func GetShowStatus(ctx context.Context, env *service.Environment, channel string) (ShowStatus, error) {
	status, err := callOrigin[string, ShowStatus](ctx, env, channel, methodGetShowStatus, channel)
	if errors.Is(err, ErrNotLive) {
		return ShowStatus{State: StateEnded}, nil
	} else if err != nil {
		return ShowStatus{}, err
	}
	return *status, nil
}

func (s *Service) serveGetShowStatus(_ context.Context, _, channel string) (originReply[ShowStatus], error) {
	reply := originReply[ShowStatus]{HasOrigin: s.hasOrigin(channel)}
	s.withShow(channel, func(show *show) {
		reply.Result = &ShowStatus{State: show.state, Origin: s.env.Self.Name, HostConnected: show.host != nil, Tracks: show.cutter.DescribeTracks()}
		if entry := show.lastSaved; entry != nil {
			reply.Result.PartIndex, reply.Result.CaptureTime = entry.Index, entry.CaptureTime.UTC()
			reply.Result.CutDelayMilliseconds = entry.CutDelay.Milliseconds()
		}
	})
	return reply, nil
}

// serveRequestHandover hands over to a replica that hears the host, if this origin does not.
func (s *Service) serveRequestHandover(_ context.Context, from, channel string) (struct{}, error) {
	s.withShow(channel, func(show *show) {
		if now := s.env.Transport.Now(); now.Sub(show.hostHeardAt) > minHostSilence && now.Sub(show.handedOverAt) > minHandoverInterval {
			s.env.Logger.Info("handing over to a replica that the host can reach", "channel", channel, "node", from)
			show.handedOverAt = now
			go show.origin.HandOver(from)
		}
	})
	return struct{}{}, nil
}
