package transport_test

import (
	"math/rand/v2"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/network/transport"
	"github.com/sobel-market/livedge/internal/node/service/servicetest"
	"github.com/sobel-market/livedge/internal/testbed/emulator"
)

// BenchmarkDegradedLink measures delays and rates through a fault and the
// recovery from it. Run it with -benchtime 1x. DISABLE lists safeguards to switch off.
func BenchmarkDegradedLink(b *testing.B) {
	const warmUp, faultDuration, onset, recoveryTimeout = 3 * time.Second, 12 * time.Second, 3 * time.Second, 8 * time.Second
	const millisecond = emulator.Duration(time.Millisecond)
	for _, scenario := range []struct {
		name                      string
		senderCount, channelCount int
		roundTrip                 time.Duration
		conditions                emulator.Conditions
	}{
		{"healthy", 1, 20, 80 * time.Millisecond, emulator.Conditions{}},
		{"healthy-far", 1, 20, 300 * time.Millisecond, emulator.Conditions{}},
		{"delay", 1, 20, 80 * time.Millisecond, emulator.Conditions{Delay: 150 * millisecond, Jitter: 30 * millisecond}},
		{"loss", 1, 20, 80 * time.Millisecond, emulator.Conditions{Loss: 0.03}},
		{"loss-delay", 1, 10, 30 * time.Millisecond, emulator.Conditions{Loss: 0.03, Delay: 90 * millisecond, Jitter: 20 * millisecond}},
		{"loss-delay-light", 1, 1, 20 * time.Millisecond, emulator.Conditions{Loss: 0.03, Delay: 200 * millisecond}},
		{"loss-far", 1, 20, 200 * time.Millisecond, emulator.Conditions{Loss: 0.03}},
		{"cap-95%-shared", 4, 5, 20 * time.Millisecond, emulator.Conditions{Mbps: 49}},
		{"cap-30%", 1, 20, 80 * time.Millisecond, emulator.Conditions{Mbps: 15}},
		{"cap-30%-loss-delay", 1, 20, 80 * time.Millisecond, emulator.Conditions{Mbps: 15, Loss: 0.03, Delay: 50 * millisecond}},
		{"cap-30%-shared", 10, 2, 80 * time.Millisecond, emulator.Conditions{Mbps: 15}},
		{"audio-only", 1, 20, 80 * time.Millisecond, emulator.Conditions{Mbps: 2 * 20 * audioMbps}},
		{"audio-only-loss-delay", 1, 20, 80 * time.Millisecond, emulator.Conditions{Mbps: 2 * 20 * audioMbps, Loss: 0.03, Delay: 50 * millisecond}},
		{"audio-only-shared", 10, 2, 80 * time.Millisecond, emulator.Conditions{Mbps: 2 * 20 * audioMbps}},
		{"audio-only-shared-far", 5, 6, 200 * time.Millisecond, emulator.Conditions{Mbps: 2 * 30 * audioMbps}},
		{"audio-only-one-channel", 1, 1, 20 * time.Millisecond, emulator.Conditions{Mbps: 0.15}},
	} {
		b.Run(scenario.name, func(b *testing.B) {
			links := startEmulatedLinks(b, scenario.senderCount, scenario.roundTrip, strings.Split(os.Getenv("DISABLE"), ",")...)
			load := startWorkload(b, links, scenario.channelCount)
			time.Sleep(warmUp)
			start := time.Now()
			b.ReportMetric(toMilliseconds(load.summarize(transport.Audio, time.Time{}, start.Add(-videoDeadline)).getPercentile(100)), "cold-audio-max-ms")
			links.setFault(b, "", scenario.conditions)
			silentCount, sampleCount := 0, 0
			for ; time.Since(start) < faultDuration; sampleCount++ {
				if links.Node(receiverName).Transport.Peer(links.senders[0]).Silent || links.Node(links.senders[0]).Transport.Peer(receiverName).Silent {
					silentCount++
				}
				time.Sleep(10 * time.Millisecond)
			}
			links.emulator.RemoveFault("")
			end := time.Now()
			// The link has recovered when every channel may send its lowest rendition.
			for _, name := range links.senders {
				for links.Node(name).Transport.Peer(receiverName).Cutoff < transport.NewPriority(transport.Video, 1, 0) && time.Since(end) < recoveryTimeout {
					time.Sleep(pollPeriod)
				}
			}
			b.ReportMetric(time.Since(end).Seconds(), "recovery-s")
			for links.Node(links.senders[0]).Transport.Peer(receiverName).Congested && time.Since(end) < recoveryTimeout {
				time.Sleep(pollPeriod)
			}
			b.ReportMetric(time.Since(end).Seconds(), "uncongested-s")
			time.Sleep(videoDeadline)
			audio, video := load.summarize(transport.Audio, start.Add(onset), end), load.summarize(transport.Video, start.Add(onset), end)
			wholeAudio := load.summarize(transport.Audio, start, end)
			for unit, value := range map[string]float64{
				"ns/op": 0, "silent-%": 100 * float64(silentCount) / float64(sampleCount),
				"audio-max-ms": toMilliseconds(wholeAudio.getPercentile(100)), "audio-missing": float64(wholeAudio.missingCount),
				"audio-p50-ms": toMilliseconds(audio.getPercentile(50)), "audio-p99-ms": toMilliseconds(audio.getPercentile(99)),
				"video-p50-ms": toMilliseconds(video.getPercentile(50)), "video-p99-ms": toMilliseconds(video.getPercentile(99)),
				"video-Mbit/s": video.mbps, "video-missing": float64(video.missingCount),
			} {
				b.ReportMetric(value, unit)
			}
		})
	}
}

func toMilliseconds(duration time.Duration) float64 { return float64(duration.Milliseconds()) }

// BenchmarkVideoThroughput reports the CPU time of sender and receiver together for 62,500-byte parts on loopback.
func BenchmarkVideoThroughput(b *testing.B) {
	const partBytes, window = 62_500, 8
	nodes := servicetest.Start(b, servicetest.Options{Nodes: testNodes})
	inFlight := make(chan struct{}, window)
	// A message that is unacknowledged at shutdown is both delivered and reported as dropped.
	release := func() {
		select {
		case <-inFlight:
		default:
		}
	}
	nodes.Node("b").Transport.Handle(testKind, func(string, []byte, []byte) { release() })
	message := transport.Message{Kind: testKind, Class: transport.Video, Header: make([]byte, 20), Payload: make([]byte, partBytes), OnDrop: release}
	b.SetBytes(partBytes)
	b.ReportAllocs()
	start := measureCPU(b)
	for b.Loop() {
		inFlight <- struct{}{}
		nodes.Node("a").Transport.Send("b", message)
	}
	b.ReportMetric(float64(measureCPU(b)-start)/float64(b.N), "cpu-ns/op")
}

func measureCPU(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkPartition reports how long a silent partition of 5 s takes to detect, and to recover from.
func BenchmarkPartition(b *testing.B) {
	links := startEmulatedLinks(b, 1, testRoundTrip)
	sender, receiver := links.Node(links.senders[0]).Transport, links.Node(receiverName).Transport
	waitUntil := func(condition func(atSender, atReceiver transport.PeerStatus) bool) float64 {
		start := time.Now()
		for !condition(sender.Peer(receiverName), receiver.Peer(links.senders[0])) {
			time.Sleep(time.Millisecond)
		}
		return toMilliseconds(time.Since(start))
	}
	watchFor := func(duration time.Duration) {
		end := time.Now().Add(duration + rand.N(time.Second))
		waitUntil(func(_, _ transport.PeerStatus) bool { return time.Now().After(end) })
	}
	var detections, recoveries []float64
	for b.Loop() {
		watchFor(time.Second)
		links.setFault(b, "", emulator.Conditions{Partition: true})
		detections = append(detections, waitUntil(func(atSender, _ transport.PeerStatus) bool { return atSender.Silent }))
		watchFor(5 * time.Second)
		links.emulator.RemoveFault("")
		recoveries = append(recoveries, waitUntil(func(atSender, atReceiver transport.PeerStatus) bool { return atSender.Alive && atReceiver.Alive }))
	}
	b.Logf("detection %v ms, recovery %v ms", detections, recoveries)
}
