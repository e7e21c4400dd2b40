package client

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/publish"
)

// These tests run seeded scripts and record each step with its outcome. publisher/test/vectors.test.ts
// requires the same outcomes of the browser publisher. A step is an array that starts with its name. Times are in ms.

var updatesVectors = flag.Bool("update-vectors", false, "rewrite publisher/test/vectors")

type vectorScript struct{ steps [][]any }

func (s *vectorScript) add(step ...any) { s.steps = append(s.steps, step) }

func (s *vectorScript) check(t *testing.T, name string) {
	var lines [][]byte
	for _, step := range s.steps {
		line, err := json.Marshal(step)
		require.NoError(t, err)
		lines = append(lines, line)
	}
	path, content := "../publisher/test/vectors/"+name+".json", fmt.Appendf(nil, "[\n%s\n]\n", bytes.Join(lines, []byte(",\n")))
	if *updatesVectors {
		require.NoError(t, os.WriteFile(path, content, 0o644))
	}
	committed, err := os.ReadFile(path)
	require.NoError(t, err)
	require.True(t, bytes.Equal(committed, content), "%s differs: run this test with -update-vectors, and make the same change in publisher/src", path)
}

func toMilliseconds(duration time.Duration) float64 { return float64(duration.Microseconds()) / 1000 }

func drawMilliseconds(random *rand.Rand, limit int) time.Duration {
	return time.Duration(random.IntN(limit)) * time.Millisecond
}

func TestMessageVectors(t *testing.T) {
	type fields = map[string]any
	const maxInteger = 1<<53 - 1
	var script vectorScript
	add := func(sender string, message publish.Message, decoded fields) {
		script.add(sender, hex.EncodeToString(publish.Append(nil, message)), decoded)
	}
	for _, value := range []uint64{0, 127, 128, 1<<31 - 1, 1 << 32, 1_799_388_740_123_456, maxInteger} {
		small := min(value, 1<<31-1)
		term, termFields := publish.Term{Generation: uint32(small), Epoch: value}, fields{"generation": small, "epoch": value}
		add("host", publish.Ping{Value: value}, fields{"type": "ping", "value": value})
		add("host", publish.CreditRequest{Bytes: int(small)}, fields{"type": "creditRequest", "byteCount": small})
		first := [media.TrackCount]uint64{1, value, 0, small}
		add("host", publish.Start{Term: term, Session: value, FirstUnacknowledged: first, Version: publish.Version},
			fields{"type": "start", "term": termFields, "session": value, "firstUnacknowledged": first})
		add("node", publish.Route{IsOrigin: value > 0, Term: term, SelfURL: "wss://ä/socket", URLs: []string{"ws://a", ""}, Version: publish.Version},
			fields{"type": "route", "isOrigin": value > 0, "term": termFields, "selfUrl": "wss://ä/socket", "urls": []string{"ws://a", ""}})
		for _, clusterTime := range []int64{int64(value / 2), -int64(value / 2)} {
			add("node", publish.Pong{Value: value, Time: time.UnixMicro(clusterTime)}, fields{"type": "pong", "value": value, "clusterTime": clusterTime})
		}
		add("node", Acknowledgement{Track: VideoTrack(4), FirstFrame: value, FrameCount: int(small), Saved: value > 0, PartIndex: value, Hash: ^value},
			fields{"type": "acknowledgement", "track": 7, "firstFrame": value, "frameCount": small, "saved": value > 0, "partIndex": value, "hash": fmt.Sprint(^value)})
		add("node", publish.Resume{Term: term}, fields{"type": "resume", "term": termFields})
		add("node", publish.TargetBitrate{Bitrate: int(small)}, fields{"type": "targetBitrate", "bitrate": small})
		add("node", publish.Credit{Bytes: int(small), RenditionCount: 5}, fields{"type": "credit", "byteCount": small, "renditionCount": 5})
	}
	add("host", publish.Hello{Lane: publish.LaneVideo, Channel: "ch0", StreamKey: "schlüssel"}, fields{"type": "hello", "lane": 1, "channel": "ch0", "streamKey": "schlüssel"})
	add("host", publish.Claim{Reason: publish.ReasonLateSaves}, fields{"type": "claim", "reason": 3})
	add("host", publish.Standbys{URLs: []string{"ws://a", "ws://b"}}, fields{"type": "standbys", "urls": []string{"ws://a", "ws://b"}})
	add("node", publish.Refusal{Code: publish.CodeReplaced, Reason: "größer"}, fields{"type": "refusal", "code": 2, "reason": "größer"})
	add("node", publish.Finish{EndShow: true}, fields{"type": "finish", "endShow": true})
	script.check(t, "messages")
}

func listOutcomes(reports []Acknowledgement) [][]any {
	outcomes := [][]any{}
	for _, report := range reports {
		outcomes = append(outcomes, []any{int(report.Track), report.FirstFrame, report.FrameCount, report.Saved})
	}
	return outcomes
}

func describeBytes(buffer []byte) string {
	return fmt.Sprintf("%d:%x", len(buffer), media.HashPayload(buffer)>>40)
}

func TestSenderVectors(t *testing.T) {
	var script vectorScript
	for seed := range uint64(4) {
		random, frames := rand.New(rand.NewPCG(seed, 1)), &backlog{maxBytes: 60_000 << (2 * seed)}
		tracks, now, lanes := []Track{TrackAudio, VideoTrack(0), VideoTrack(1)}, time.Millisecond, newSender(1, currentRoute)
		var finish *publish.Finish
		script.add("open", frames.maxBytes)
		configure := func(track Track) {
			frames.tracks[track].config = &TrackConfig{Track: track, Data: []byte{byte(random.Uint32())}}
			script.add("configure", int(track), frames.tracks[track].config.Data[0])
		}
		for _, track := range tracks {
			configure(track)
		}
		for range 700 {
			track := tracks[random.IntN(len(tracks))]
			switch queue, draw := &frames.tracks[track], random.IntN(100); {
			case draw < 45:
				if now += drawMilliseconds(random, 60); random.IntN(40) == 0 {
					now += []time.Duration{time.Second, 3 * time.Second, 100 * time.Second}[random.IntN(3)]
				}
				size, isKeyframe := 1+random.IntN(400), track == TrackAudio || random.IntN(5) == 0
				if track.IsVideo() {
					size *= 1 + random.IntN(60)
				}
				data := bytes.Repeat([]byte{0xff}, size)
				frames.add(queuedFrame{HostFrame: HostFrame{Track: track, DecodeTime: now, Keyframe: isKeyframe, Data: data}, writtenAt: now, captureOffset: -now, discontinuity: uint32(seed)})
				script.add("write", toMilliseconds(now), int(track), size, isKeyframe, seed, listOutcomes(append(frames.discardUndecodable(nil), frames.enforceLimits(now)...)))
			case draw < 58:
				lanes.skipToLivePoint(frames, now)
				script.add("control", finish != nil, describeBytes(lanes.takeControlLane(frames, finish)))
			case draw < 78:
				limit := random.IntN(40_000)
				script.add("video", limit, describeBytes(lanes.appendVideoLane(nil, frames, now, limit)), lanes.planCreditRequest(frames))
			case draw < 90:
				sent := Acknowledgement{Track: track, FirstFrame: max(queue.first+uint64(random.IntN(3)*random.IntN(4)), 1) - 1, FrameCount: 1 + random.IntN(5), Saved: random.IntN(6) > 0}
				script.add("acknowledge", listOutcomes([]Acknowledgement{sent})[0], listOutcomes(frames.acknowledge(nil, sent)),
					frames.bytes, toMilliseconds(frames.measureAudioDelay()), toMilliseconds(frames.measureVideoDelay()))
			case draw < 95:
				credit := publish.Credit{Bytes: random.IntN(50_000), RenditionCount: []int{0, 1, 5, 5, 5}[random.IntN(5)]}
				lanes.isResumed = true
				lanes.addCredit(credit)
				script.add("credit", credit.Bytes, credit.RenditionCount)
			case draw < 97:
				configure(track)
			default:
				frames.requireKeyframes()
				script.add("start", listOutcomes(frames.discardUndecodable(nil)))
				lanes = newSender(lanes.stream+1, currentRoute)
				if lanes.start(frames, now); random.IntN(10) == 0 {
					finish = &publish.Finish{EndShow: true}
				}
			}
		}
	}
	script.check(t, "sender")
}

// The script is a path whose round trip changes, and whose pings wait behind the video in flight.
func TestWindowVectors(t *testing.T) {
	var script vectorScript
	random, window := rand.New(rand.NewPCG(1, 2)), newVideoWindow(0, 0)
	route, minRoundTrip := 60*time.Millisecond, 60*time.Millisecond
	for now := time.Second; len(script.steps) < 1500; now += drawMilliseconds(random, 80) {
		switch draw := random.IntN(100); {
		case draw < 40:
			available := window.countAvailable(now)
			byteCount := max(min(available, random.IntN(30_000)), 0)
			script.add("send", toMilliseconds(now), available, byteCount, window.addSent(byteCount))
		case draw < 65:
			delivered := window.delivered + uint64(random.IntN(30_000))
			script.add("confirm", delivered, toMilliseconds(now), toMilliseconds(minRoundTrip), window.confirmDelivery(delivered, now, minRoundTrip))
		case draw < 96:
			roundTrip := route + drawMilliseconds(random, 30) + time.Duration((window.sent-window.delivered)/200)*time.Millisecond
			previous := min(minRoundTrip, roundTrip)
			minRoundTrip = window.adjust(now-roundTrip, roundTrip, previous)
			script.add("adjust", toMilliseconds(now-roundTrip), toMilliseconds(roundTrip), toMilliseconds(previous), toMilliseconds(minRoundTrip), window.size)
		case draw < 98:
			window.startDrain(now - route)
			script.add("drain", toMilliseconds(now-route))
		default:
			route = 10*time.Millisecond + drawMilliseconds(random, 300)
		}
	}
	script.check(t, "window")
}

func TestClockVectors(t *testing.T) {
	var script vectorScript
	random, start := rand.New(rand.NewPCG(1, 3)), time.UnixMicro(1_799_388_740_123_456)
	for range 10 {
		var clock clockEstimator
		script.add("open")
		for index := range 15 {
			if random.IntN(20) == 0 {
				start = start.Add(drawMilliseconds(random, 5000))
			}
			sentAt, uplink := time.Duration(index)*maintenanceInterval, drawMilliseconds(random, 1+1500/(index+1))
			receivedAt, clusterTime := sentAt+uplink+drawMilliseconds(random, 40), start.Add(sentAt+uplink)
			clock.addSample(sentAt, receivedAt, clusterTime)
			script.add("sample", toMilliseconds(sentAt), toMilliseconds(receivedAt), clusterTime.UnixMicro(), clock.start.UnixMicro(), clock.isSettled)
		}
	}
	script.check(t, "clock")
}

func TestTakeoverVectors(t *testing.T) {
	var script vectorScript
	random, p := rand.New(rand.NewPCG(1, 4)), &Publisher{startTime: time.Unix(1000, 0), replicaURLs: []string{"a", "b"}, active: &nodeLink{}}
	p.links = []*nodeLink{{url: "a"}, {url: "b"}}
	p.resetTakeover(p.startTime)
	var audioDelay, videoDelay, addedDelay time.Duration
	for elapsed := maintenanceInterval; elapsed < 150*time.Second; elapsed += maintenanceInterval {
		now := p.startTime.Add(elapsed)
		if random.IntN(12) == 0 {
			audioDelay, videoDelay, addedDelay = drawMilliseconds(random, 1300), drawMilliseconds(random, 1300), drawMilliseconds(random, 400)
		}
		if p.claimCount > random.IntN(30) || random.IntN(100) == 0 {
			p.resetTakeover(now)
			script.add("change", toMilliseconds(elapsed), toMilliseconds(p.takeoverDwell))
		}
		for track, delay := range map[Track]time.Duration{TrackAudio: audioDelay, VideoTrack(0): videoDelay} {
			p.backlog.tracks[track].frames = []queuedFrame{{}, {writtenAt: delay}}
		}
		minRoundTrip := 40*time.Millisecond + drawMilliseconds(random, 10)
		p.observeRoundTrip(minRoundTrip+addedDelay, minRoundTrip)
		var standbys [][]float64
		for _, link := range p.links {
			pongAge, queueAge := drawMilliseconds(random, 600), drawMilliseconds(random, 20_000)
			link.linkState = linkState{connection: &linkConnection{}, pongSentAt: now.Add(-pongAge), queuedAt: now.Add(-queueAge), roundTrip: drawMilliseconds(random, 100)}
			standbys = append(standbys, []float64{toMilliseconds(pongAge), toMilliseconds(queueAge), toMilliseconds(link.roundTrip)})
		}
		p.checkAcknowledgements(now)
		claims := []int{}
		for index, link := range p.links {
			if queue := link.connection.queues[publish.LaneControl]; len(queue) > 0 {
				claims = append(claims, index, int(queue[len(queue)-1]))
			}
		}
		script.add("check", toMilliseconds(elapsed), toMilliseconds(minRoundTrip+addedDelay), toMilliseconds(minRoundTrip), toMilliseconds(audioDelay), toMilliseconds(videoDelay), standbys, claims)
	}
	script.check(t, "takeover")
}
