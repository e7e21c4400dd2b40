package client

import (
	"math"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/playback/failover"
	"github.com/sobel-market/livedge/internal/playback/ladder"
)

// checkPath leaves the path to one response with audio if that has fallen behind. An edge that selects the rendition does so itself.
func (v *Viewer) checkPath(now time.Duration) {
	isConnecting := !v.buffer.HasStarted() && now-v.joinTime < ladder.RequestRoundTrips*v.clock.RoundTrip()
	if isConnecting || v.ladder.IsDelegated(now) || v.bitrates[media.TrackAudio] == 0 {
		v.path = ladder.PathMonitor{}
		return
	}
	if v.hedger.IsInGrace(now) {
		return
	}
	sample := ladder.PathSample{AudioEnd: v.audioEndCaptured, ByteCount: int(v.servedBytes.Load())}
	if video := v.selectVideo(); video != noVideo {
		sample.Bitrate = v.bitrates[video] + v.bitrates[media.TrackAudio]
	}
	if sample.HasHeartbeats = v.options.Protocol != ProtocolHLS; !sample.HasHeartbeats {
		sample.CatchUpTime = 2 * v.clock.RoundTrip() // A playlist precedes its parts.
	}
	v.limitPipeline(now)
	throughput, hasFallenBehind := v.path.Observe(now, sample)
	if !v.path.ExcludesVideo() {
		return
	}
	if hasFallenBehind {
		v.ladder.ObserveCongestion(now, throughput)
		v.hedger.ObserveReconnect(now)
	}
	v.ladder.PostponeStepUp(now)
	v.restartJoin()
	replacesAudio := hasFallenBehind && v.path.IsRequestSooner(now, v.clock.RoundTrip())
	audio := v.selectAudioTracks()
	v.streams.close(func(stream *viewerStream) bool {
		isNew := stream.role == roleActive && stream.streamTracks == audio && now-stream.roleTime < failover.SilenceTimeout
		isClosed := !stream.audio || replacesAudio && !isNew || hasFallenBehind && (isHedge(stream) || stream.video != noVideo)
		if isClosed && stream.video != noVideo {
			v.reportGap(ViewerGap{Track: stream.video, From: max(stream.nextVideo, stream.request.VideoFrom), To: math.MaxUint64, Cause: ViewerGapLadderStep})
		}
		return isClosed
	})
}

// limitPipeline keeps the responses to a backlog of LL-HLS requests from overflowing the queue of a link that is too slow for video.
func (v *Viewer) limitPipeline(now time.Duration) {
	// Audio takes a playlist and a part in each part's duration.
	const requestInterval = ladder.PartDuration / 2
	var limit int32
	if v.selectVideo() == noVideo && v.ladder.IsConstrained(now) {
		limit = 2 + int32(v.clock.RoundTrip()/requestInterval)
	}
	v.pipelineLimit.Store(limit)
}
