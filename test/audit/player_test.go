package audit

import (
	"context"
	"crypto/tls"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/sobel-market/livedge/client"
)

// playoutDelayFigure is the delay from capture to playout in livedge's own viewer.
const playoutDelayFigure = "P5 delay of playout while every region is healthy"

// A viewer that finds no edge may start this many connections.
const dialBurst, dialsPerSecond = 10, 2

// playerViewer runs client.Viewer as a subject, and checks what it plays against the host's frames and clock.
type playerViewer struct {
	viewer
	protocol  client.Protocol
	tlsConfig *tls.Config
	// offsets has the timeline's time minus the host's time, for each recent audio part without filler.
	offsets    map[uint64]time.Duration
	lastPlayed client.ViewerPlayed
	// videoTime is when the host's video was last played, or the time of the join.
	videoTime time.Time
	// hostVideo has the recent video parts that are not filler, and seenEvents the events of the session.
	hostVideo  map[uint64]bool
	seenEvents map[string]bool
}

// run joins at another edge every 10 to 30 s, so that failovers do not gather all viewers at one edge.
func (v *playerViewer) run(ctx context.Context) {
	for sleepContext(ctx, 50*time.Millisecond) {
		v.selectNextEdge()
		v.offsets, v.lastPlayed = map[uint64]time.Duration{}, client.ViewerPlayed{}
		v.videoTime, v.hostVideo, v.seenEvents = time.Now(), map[uint64]bool{}, map[string]bool{}
		dialCount, joinTime := atomic.Int64{}, time.Now()
		player, err := client.NewViewer(client.ViewerOptions{
			EdgeURLs: slices.Concat(v.edgeURLs[v.edgeIndex:], v.edgeURLs[:v.edgeIndex]), Channel: v.show.ID, Protocol: v.protocol, TLSConfig: v.tlsConfig,
			Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
				dialCount.Add(1)
				return new(net.Dialer).DialContext(ctx, network, address)
			},
			Trace: client.ViewerTrace{
				OnPart: v.handlePart, OnChunk: v.handleChunk, OnPlayed: v.handlePlayed, OnTimedEvent: v.handleEvent, OnState: func(edgeURL string, _ bool) { v.addToRoute(edgeURL) },
			},
		})
		if !v.record.check("a viewer's options are valid", err == nil, "%s: %v", v.name, err) {
			return
		}
		session, cancel := context.WithTimeout(ctx, 10*time.Second+time.Duration(v.random.Int64N(int64(20*time.Second))))
		err = player.Run(session)
		v.record.checkTimed("a viewer runs until it is stopped", session.Err() != nil, "%s: %v", v.name, err)
		cancel()
		v.record.check("a viewer's connection attempts are bounded", float64(dialCount.Load()) <= dialBurst+dialsPerSecond*time.Since(joinTime).Seconds(),
			"%s: %d in %s via %s", v.name, dialCount.Load(), time.Since(joinTime), v.route)
		// A span is reported up to 500 ms after its end.
		v.checkSilence(time.Now().Add(-500 * time.Millisecond))
	}
}

func (v *playerViewer) handlePart(part client.ViewerPart) {
	if part.Fallback || part.Track != trackAudio && part.Track < trackVideo0 {
		return
	}
	samples, numbers := v.show.checkViewedPart(int(part.Track), part.Index, part.Data)
	v.addFrames(part.Track, part.Index, samples, numbers)
}

func (v *playerViewer) handleChunk(chunk client.ViewerChunk) {
	if len(chunk.Data) == 0 {
		return
	}
	samples, err := parseSamples(chunk.Data)
	v.record.check("a chunk is well-formed CMAF", err == nil, "%s %s/%d: %v", v.name, chunk.Track, chunk.Index, err)
	v.addFrames(chunk.Track, chunk.Index, samples, v.show.listFrameNumbers(int(chunk.Track), samples))
}

// addFrames records the host's frames among samples, which have numbers.
func (v *playerViewer) addFrames(track client.Track, partIndex uint64, samples []sample, numbers []int) {
	if track != trackAudio && len(numbers) > 0 {
		v.hostVideo[partIndex] = true
	}
	if track == trackAudio && len(numbers) > 0 && len(numbers) == len(samples) {
		const retainedCount = 100
		v.offsets[partIndex] = time.Duration(samples[0].decodeTicks)*time.Second/time.Duration(v.show.encoding.sampleRate) - v.show.encoding.getDecodeTime(trackAudio, numbers[0])
		maps.DeleteFunc(v.offsets, func(index uint64, _ time.Duration) bool { return index+retainedCount < partIndex })
	}
}

func (v *playerViewer) handleEvent(event client.TimedEvent) {
	v.record.check("a viewer gets an event once", !v.seenEvents[event.ID], "%s: %s", v.name, event.ID)
	v.seenEvents[event.ID] = true
}

func (v *playerViewer) handlePlayed(played client.ViewerPlayed) {
	if played.Track >= trackVideo0 && v.hostVideo[played.Index] {
		v.videoTime = time.Now()
	}
	offset, isHostAudio := v.offsets[played.Index]
	if played.Track != trackAudio || !isHostAudio {
		return
	}
	subject, delay := fmt.Sprintf("%s audio/%d via %s", v.name, played.Index, v.route), played.Start.Sub(v.show.startTime.Add(played.MediaStart-offset))
	v.record.check("P3 playout never goes backward", played.Index >= v.lastPlayed.Index, "%s after %d", subject, v.lastPlayed.Index)
	v.record.checkLimit(playedAudioRule, delay, audioLimit, subject)
	if v.record.getSeverity() == severityHealthy {
		v.record.addDuration(playoutDelayFigure, delay)
	}
	v.record.checkVideoAbsence("P4 time without played video", v.show, v.videoTime, subject)
	v.checkSilence(played.Start)
	v.lastPlayed = played
}

func (v *playerViewer) checkSilence(end time.Time) {
	if !v.lastPlayed.End.IsZero() {
		v.record.checkLimit(silenceRule, max(end.Sub(v.lastPlayed.End), 0), audioLimit, fmt.Sprintf("%s after audio/%d via %s", v.name, v.lastPlayed.Index, v.route))
	}
}
