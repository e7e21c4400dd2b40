package edge

import (
	"bytes"
	"encoding/json"
	"fmt"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/delivery/admission"
	"github.com/sobel-market/livedge/internal/delivery/httpserver"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/hls"
	"github.com/sobel-market/livedge/internal/protocol/push"
)

// sessionTimeout is how long a session request waits for a cold channel or a show. The
// next heartbeat ends the wait.
const sessionTimeout = 800 * time.Millisecond

const (
	// A session that the viewer times has measurementDuration of the top rendition, which exceeds the
	// jitter of a mobile link. With its header, maxMeasurementBytes fits TCP's initial window.
	measurementDuration = 40 * time.Millisecond
	maxMeasurementBytes = 12_500
)

// findMeasurementSize returns the bytes from which a viewer can choose among tracks, or 0 if it has no choice.
func findMeasurementSize(tracks []push.Track) int {
	renditionCount, topBitrate := 0, 0
	for _, track := range tracks {
		if track.Name.IsVideo() {
			renditionCount, topBitrate = renditionCount+1, max(topBitrate, track.Bitrate)
		}
	}
	if renditionCount < 2 {
		return 0
	}
	return min(int(float64(topBitrate)/8*measurementDuration.Seconds()), maxMeasurementBytes)
}

// selectToken returns the token that URLs in the response carry. They keep a valid one on a
// public channel too, because a stock player reads them once and the channel may become private.
func (e *exchange) selectToken(record *cluster.Channel) string {
	if e.grant.token != "" && e.isAuthorized(record, e.service.now()) {
		return e.grant.token
	}
	return ""
}

// listTracks returns audio, the video renditions and the slate, as far as f has them.
func (f *formats) listTracks() []media.Track {
	tracks := make([]media.Track, 0, media.TrackCount)
	for track := range media.Track(media.TrackCount) {
		if f[track] != nil && track != media.TrackSlate {
			tracks = append(tracks, track)
		}
	}
	if len(tracks) > 1 && tracks[0] == media.TrackAudio {
		tracks = append(tracks, media.TrackSlate)
	}
	return tracks
}

// canDeferJoin reports whether a viewer may wait here for the show of the channel with id. It needs no capacity
// until that starts, and is admitted or redirected then. An unhealthy node redirects it at once.
func (s *Service) canDeferJoin(id string, now time.Time) bool {
	channel := s.findChannel(id)
	return channel != nil && !channel.view.Load().isLive(now, s.limits) && s.health.Load().getCondition() == admission.Healthy
}

func (e *exchange) pollSession(output *httpserver.Output, current *view, now time.Time) *failure {
	e.channel.requireShowCheck(current, now.Add(-idleCheckInterval), now)
	if (!current.isWarm || e.join.awaitsShow && !current.isLive(now, e.service.limits)) && now.Sub(e.startTime) < sessionTimeout {
		output.Wait(&e.channel.signal, httpserver.Topic(media.TrackIndex))
		return nil
	}
	// After sessionTimeout a redirect could be too late. The viewer then gets no position, and asks again at once.
	hasMedia := current.isLive(now, e.service.limits) && (e.join.deferred == nil || now.Sub(e.startTime) < sessionTimeout)
	if hasMedia && e.join.deferred != nil {
		if failure := e.checkJoin(e.join.deferred, e.channel.record.Load()); failure != nil {
			return failure
		}
	}
	self := e.service.getSelf()
	baseURL := e.join.getBaseURL(self)
	channelURL := push.ChannelURL(baseURL, e.channel.id, e.selectToken(e.channel.record.Load()))
	session := push.Session{
		Version: push.Version, Channel: e.channel.id, State: push.StateHealthy,
		Edge:                   describeEdge(self, baseURL),
		ServerTimeMicroseconds: now.UnixMicro(), HeldMicroseconds: now.Sub(e.startTime).Microseconds(),
		BudgetMilliseconds: current.budget.Milliseconds(), IsImmediate: current.isImmediate, ReportSchedule: e.service.getReportSchedule(),
		PushURL: channelURL + "push", HLSURL: channelURL + hls.MultivariantName,
		Tracks: []push.Track{}, Alternates: describeEdges(e.service.admission.listAlternates(), e.join.isTLS),
	}
	if current.status.isDegraded {
		session.State = push.StateDegraded
	}
	if hasMedia {
		if e.describeMedia(&session, current, now); e.join.isAdmitted {
			e.service.sessionJoins.addJoin(e.channel.id)
		}
	}
	e.setWaitingJoin(false)
	e.join.describePath(&session)
	body := encodeJSON(session)
	if e.join.isMeasured {
		body = append(body, bytes.Repeat([]byte{'\n'}, max(0, findMeasurementSize(session.Tracks)-len(body)))...)
	}
	e.sendBody(output, body, typeJSON, fieldNoStore)
	output.AddFields(fieldAllowTiming)
	return nil
}

func (e *exchange) describeMedia(session *push.Session, current *view, now time.Time) {
	newest := current.newest()
	leadingTrack := media.TrackAudio
	for _, track := range newest.formats.listTracks() {
		format := newest.formats[track]
		session.Tracks = append(session.Tracks, push.Track{
			Name: track, Codec: format.description.Codec, Bitrate: format.bitrate, Available: current.available.Contains(track),
			Width: format.description.Width, Height: format.description.Height,
			SampleRate: format.description.SampleRate, Channels: format.description.Channels,
		})
		if track.IsVideo() {
			leadingTrack = track
		}
	}
	keyframe := current.findJoinSlot(leadingTrack, now.Add(-e.service.limits.unlist), now).entry
	session.Position = &push.Position{
		Index: newest.entry.Index, Segment: hls.ToSequenceNumber(newest.entry.Segment), PartInSegment: newest.entry.PartInSegment,
		CaptureTimeMicroseconds: newest.entry.CaptureTime.UnixMicro(),
		KeyframeIndex:           keyframe.Index,
	}
	previous := current.findJoinSlot(leadingTrack, time.Time{}, keyframe.CaptureTime.Add(-1))
	if previous.entry.Index < keyframe.Index && previous.startsVideo(leadingTrack) {
		session.Position.KeyframeInterval = keyframe.Index - previous.entry.Index
	}
}

func (e *exchange) sendJSON(output *httpserver.Output, value any) {
	e.sendBody(output, encodeJSON(value), typeJSON, fieldNoStore)
}

func encodeJSON(value any) []byte {
	body, err := json.Marshal(value)
	if err != nil {
		panic(fmt.Errorf("encode %T: %w", value, err))
	}
	return body
}
