package ingest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/sobel-market/livedge/internal/control/transcoding"
	"github.com/sobel-market/livedge/internal/ingest/timeline"
	"github.com/sobel-market/livedge/internal/network/transport"
	"github.com/sobel-market/livedge/internal/node/replica"
	"github.com/sobel-market/livedge/internal/node/service"
)

const (
	methodGetShowStatus   = "ingest.GetShowStatus"
	methodAppendEvent     = "ingest.AppendEvent"
	methodRequestHandover = "ingest.RequestHandover"

	// originCallTimeout covers a hold before an event's entry, and a failover.
	originCallTimeout    = 8 * time.Second
	originCallRetryDelay = 100 * time.Millisecond
	// originHedgeDelay is how long a replica has to answer before the next one is called too.
	originHedgeDelay = 500 * time.Millisecond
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
	// State is set if the replica expects no origin. With a Result it means that the origin's show has
	// ended. Such an origin writes nothing, so only a majority shows that no other has started the next show.
	State ShowState
	// MayBeApplied reports that the replica took the request as the origin, and does not know its outcome.
	MayBeApplied bool `json:",omitempty"`
}

// writeResult is the Result of a call that changes the show. Any other reply to such a call is a refusal.
type writeResult interface{ isApplied() bool }

var errRefusalUnconfirmed = errors.New("one replica refused the request, but another may have applied it")

// callOrigin tries the channel's replicas until the origin answers, or until a
// majority expects no origin. It then returns no result and the state of the show.
// A call to a silent or slow replica stays open while the others are called.
// If Result is a writeResult, a refusal is returned only once every call has answered that it applied nothing.
func callOrigin[Request, Result any](ctx context.Context, env *service.Environment, channel, method string, request Request) (*Result, ShowState, error) {
	ctx, cancel := context.WithTimeout(ctx, originCallTimeout)
	defer cancel()
	type response struct {
		originReply[Result]
		name string
		err  error
		// revision is that of the channel's record at the start of the call.
		revision int64
	}
	responses, isCalling := make(chan response), map[string]bool{}
	callReplica := func(name string, revision int64) {
		reply, err := transport.Call[Request, originReply[Result]](ctx, env.Transport, name, method, request)
		select {
		case responses <- response{reply, name, err, revision}:
		case <-ctx.Done():
		}
	}
	_, isWrite := any(new(Result)).(writeResult)
	isApplied := func(result *Result) bool { return isWrite && result != nil && any(result).(writeResult).isApplied() }
	var lastError error
	var mayBeApplied bool
	latest := map[string]response{}
	recordResponse := func(reply response) {
		delete(isCalling, reply.name)
		latest[reply.name], lastError = reply, cmp.Or(reply.err, lastError)
		mayBeApplied = mayBeApplied || reply.err != nil && !errors.Is(reply.err, transport.ErrBusy) || reply.MayBeApplied
	}
	confirmResult := func(result *Result, state ShowState) (*Result, ShowState, error) {
		if !isWrite {
			return result, state, nil
		}
		for len(isCalling) > 0 && ctx.Err() == nil {
			select {
			case reply := <-responses:
				if recordResponse(reply); isApplied(reply.Result) {
					return reply.Result, "", nil
				}
			case <-ctx.Done():
			}
		}
		if mayBeApplied || len(isCalling) > 0 {
			return nil, "", fmt.Errorf("channel %s: %w", channel, errors.Join(errRefusalUnconfirmed, lastError))
		}
		return result, state, nil
	}
	for {
		record, found := env.Directory.FindChannel(channel)
		if !found {
			return nil, StateEnded, nil
		}
		findMajority := func(state ShowState) (unconfirmed *Result, found bool) {
			count := 0
			for _, name := range listVoters(record) {
				if reply := latest[name]; reply.revision == record.Revision && reply.State == state {
					if count++; state == StateEnded {
						unconfirmed = cmp.Or(reply.Result, unconfirmed)
					}
				}
			}
			return unconfirmed, count > len(record.Replicas)/2
		}
		// The empty name is the delay between two rounds.
		for _, name := range append(sortSilentLast(env, listVoters(record)), "") {
			hedgeAt := time.Now().Add(originHedgeDelay)
			// A write to a silent replica would only leave the outcome unknown.
			if name != "" && !isCalling[name] && (!isWrite || !isSilent(env, name)) {
				isCalling[name] = true
				go callReplica(name, record.Revision)
			}
			isAwaited := func() bool { return isCalling[name] && time.Now().Before(hedgeAt) && !isSilent(env, name) }
			for isWaiting := name == "" || isAwaited(); isWaiting; {
				select {
				case reply := <-responses:
					recordResponse(reply)
					switch isWaiting = reply.name != name; {
					case isApplied(reply.Result):
						return reply.Result, "", nil
					case reply.Result != nil && reply.State == "":
						return confirmResult(reply.Result, "")
					case reply.State != "":
						if unconfirmed, found := findMajority(reply.State); found {
							return confirmResult(unconfirmed, reply.State)
						}
					}
				case <-time.After(originCallRetryDelay):
					isWaiting = isAwaited()
				case <-ctx.Done():
					return nil, "", fmt.Errorf("reach the origin of channel %s: %w", channel, errors.Join(ctx.Err(), lastError))
				}
			}
		}
	}
}

func isSilent(env *service.Environment, name string) bool {
	return name != env.Self.Name && env.Transport.Peer(name).Silent
}

func sortSilentLast(env *service.Environment, names []string) (sorted []string) {
	var silent []string
	for _, name := range names {
		if isSilent(env, name) {
			silent = append(silent, name)
		} else {
			sorted = append(sorted, name)
		}
	}
	return append(sorted, silent...)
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
		channel.show.takeNotices()
		use(channel.show)
	}
	return channel.show != nil
}

// ShowStatus describes a channel's show.
type ShowStatus struct {
	State ShowState `json:"state"`
	// Warnings name the cause of StateDegraded.
	Warnings []string `json:"warnings,omitempty"`
	// Origin is the node that cuts the timeline.
	Origin        string `json:"origin,omitempty"`
	HostConnected bool   `json:"host_connected"`
	// PartIndex, CaptureTime and CutDelayMilliseconds describe the latest saved entry.
	PartIndex            uint64                 `json:"part_index,omitempty"`
	CaptureTime          time.Time              `json:"capture_time,omitzero"`
	CutDelayMilliseconds int64                  `json:"cut_delay_ms,omitempty"`
	Tracks               []timeline.TrackStatus `json:"tracks,omitempty"`
	Transcoding          *transcoding.Status    `json:"transcoding,omitempty"`
}

// GetShowStatus asks the channel's origin, from any node. Without an origin only State is set.
func GetShowStatus(ctx context.Context, env *service.Environment, channel string) (ShowStatus, error) {
	status, state, err := callOrigin[string, ShowStatus](ctx, env, channel, methodGetShowStatus, channel)
	if status == nil {
		return ShowStatus{State: state}, err
	}
	return *status, nil
}

// findState returns the show's state. Before the generation's first entry, that
// depends on whether a show was interrupted in the previous one.
func (s *show) findState() ShowState {
	if s.lastSaved != nil {
		return s.state
	}
	return cmp.Or(s.service.findStateWithoutOrigin(s.origin.Channel(), replica.LogStatus{Generation: s.term.Generation, IsCaughtUp: true}), s.state)
}

func (s *Service) serveGetShowStatus(_ context.Context, _, channel string) (reply originReply[ShowStatus], err error) {
	reply.State = s.findStateWithoutOrigin(channel, s.replicas.GetLogStatus(channel))
	s.withShow(channel, func(show *show) {
		reply.Result = &ShowStatus{State: show.findState(), Origin: s.env.Self.Name, HostConnected: show.host != nil, Tracks: show.cutter.DescribeTracks()}
		reply.Result.Transcoding = show.describeTranscoding()
		if reply.State = ""; reply.Result.State == StateEnded {
			reply.State = StateEnded
		}
		if entry := show.lastSaved; entry != nil {
			reply.Result.PartIndex, reply.Result.CaptureTime = entry.Index, entry.CaptureTime.UTC()
			reply.Result.CutDelayMilliseconds, reply.Result.Warnings = entry.CutDelay.Milliseconds(), show.listWarnings(entry)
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
