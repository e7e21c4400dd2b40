package audit

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/proxy"

	"github.com/sobel-market/livedge/client"
)

const (
	defaultStreamKey = "audit-stream-key-0123456789"
	// encoderDelay separates a frame's capture from its sending.
	encoderDelay = 100 * time.Millisecond
)

var nativeTracks = []int{trackAudio, trackVideo0, trackVideo1}

// show is a channel with its host.
type show struct {
	channel
	record *record
	// encoding and startTime are zero for ffmpeg, whose frames have no stamps.
	encoding  encoding
	startTime time.Time
	publisher *client.Publisher
	// refusal is set once the cluster has refused the native host.
	refusal atomic.Pointer[error]
	uplink  uplink
	// streamKey replaces defaultStreamKey unless it is empty.
	streamKey string
	// isExpendable marks a host that the test disconnects, and whose frames may therefore be discarded.
	isExpendable bool
	// stopCapture returns once the host sends no further frame.
	stopCapture func()
	// isStalled makes the native host hold its frames back, as a stalled uplink does.
	isStalled atomic.Bool

	mutex      sync.Mutex // guards the fields below
	savedParts []savedPart
	// eventTimes has the time of each event's first request. The API has confirmed savedEvents, and refused refusedEvents.
	eventTimes                 map[string]time.Time
	savedEvents, refusedEvents []string
	// viewedParts has the time at which a viewer first received each video part.
	viewedParts map[partKey]time.Time
}

type partKey struct {
	track int
	index uint64
}

// savedPart is an acknowledgement, and the time of its arrival.
type savedPart struct {
	client.Acknowledgement
	time time.Time
}

func newShow(created channel, history *record) *show {
	return &show{channel: created, record: history, eventTimes: map[string]time.Time{}, viewedParts: map[partKey]time.Time{}}
}

func (s *show) isNative() bool { return s.publisher != nil }

func (s *show) listSavedParts() []savedPart {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clip(s.savedParts)
}

// mayHaveLostEvent reports whether every copy of an event may have been destroyed, after which a retry saves it again.
func (s *show) mayHaveLostEvent(id string) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.record.mayBeLost(s.eventTimes[id])
}

func (s *show) checkEventPart(id string, index uint64) {
	if !s.mayHaveLostEvent(id) {
		s.record.checkConstant("an event has one part", id, fmt.Sprint(index))
	}
}

// isLive reports whether the host has started, and has never been cut off for so long that its show may have ended.
func (s *show) isLive(now time.Time) bool {
	// The default reconnect_window is 30 s.
	const maxOutage = 28 * time.Second
	parts := s.listSavedParts()
	for _, saved := range slices.Backward(parts) {
		if now.Sub(saved.time) > maxOutage {
			return false
		}
		now = saved.time
	}
	return len(parts) > 0
}

func (s *show) getCaptureTime(track, number int) time.Time {
	return s.startTime.Add(s.encoding.getDecodeTime(track, number))
}

// startNativeHost publishes until stopCapture. The host's clock is wrong by clockError.
func (s *show) startNativeHost(t *testing.T, running *cluster, settings encoding, clockError time.Duration) {
	var err error
	settings.channel = s.ID
	s.encoding, s.startTime = settings, time.Now()
	var dialer proxy.Dialer = &net.Dialer{}
	if running.ProxyAddress != "" {
		dialer, err = proxy.SOCKS5("tcp", running.ProxyAddress, &proxy.Auth{User: "region:" + s.Region, Password: "unused"}, dialer)
		require.NoError(t, err)
	}
	s.uplink.dialer = dialer.(proxy.ContextDialer)
	s.publisher, err = client.NewPublisher(client.PublisherOptions{
		URLs: s.PublishURLs, Channel: s.ID, StreamKey: cmp.Or(s.streamKey, defaultStreamKey), TLSConfig: &tls.Config{RootCAs: running.authorities},
		Dial:              s.uplink.dialContext,
		Now:               func() time.Time { return time.Now().Add(clockError) },
		OnAcknowledgement: s.addAcknowledgement,
		OnOrigin: func(url string) {
			if !s.isExpendable {
				s.record.logEvent("%s has its origin at %s", s.ID, running.findSiteName(url))
			}
		},
	})
	require.NoError(t, err)
	for _, track := range nativeTracks {
		require.NoError(t, s.publisher.Configure(client.TrackConfig{Track: client.Track(track), Data: settings.encodeConfig(track)}))
	}
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() { s.sendFrames(ctx, clockError) })
	s.stopCapture = func() { cancel(); group.Wait() }
	t.Cleanup(func() { s.stopCapture(); s.publisher.Close() })
}

func (s *show) addAcknowledgement(acknowledgement client.Acknowledgement) {
	s.record.checkTimed("P1 a failover loses no frame", acknowledgement.Saved || s.isExpendable, "%s: %+v", s.ID, acknowledgement)
	if acknowledgement.Saved {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.savedParts = append(s.savedParts, savedPart{acknowledgement, time.Now()})
	}
}

// sendFrames sends every track in real time until ctx ends or the cluster refuses the host.
func (s *show) sendFrames(ctx context.Context, clockError time.Duration) {
	nextNumbers := map[int]int{}
	for {
		track := slices.MinFunc(nativeTracks, func(a, b int) int {
			return s.getCaptureTime(a, nextNumbers[a]).Compare(s.getCaptureTime(b, nextNumbers[b]))
		})
		number := nextNumbers[track]
		nextNumbers[track]++
		captureTime := s.getCaptureTime(track, number)
		if !sleepContext(ctx, time.Until(captureTime.Add(encoderDelay))) {
			return
		}
		for s.isStalled.Load() && sleepContext(ctx, 10*time.Millisecond) {
		}
		if err := s.publisher.WriteFrame(client.HostFrame{
			Track: client.Track(track), DecodeTime: s.encoding.getDecodeTime(track, number), Keyframe: s.encoding.isKeyframe(track, number),
			CaptureTime: captureTime.Add(clockError), Data: s.encoding.encodeFrame(track, number),
		}); err != nil {
			s.refusal.Store(&err)
			return
		}
	}
}

// startRTMPHost runs ffmpeg with B-frames, and starts it again at the next node whenever it exits.
func (s *show) startRTMPHost(t *testing.T) {
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() {
		for attempt := 0; sleepContext(ctx, 200*time.Millisecond); attempt++ {
			s.record.countEvent("RTMP connections")
			_ = exec.CommandContext(ctx, "ffmpeg", "-nostdin", "-re", "-f", "lavfi", "-i", "testsrc2=size=128x72:rate=25",
				"-re", "-f", "lavfi", "-i", "sine=sample_rate=44100", "-c:v", "libx264", "-threads", "1", "-preset", "ultrafast", "-bf", "2",
				"-pix_fmt", "yuv420p", "-g", "33", "-c:a", "aac", "-f", "flv", s.RTMPURLs[attempt%len(s.RTMPURLs)]+"?key="+defaultStreamKey).Run()
		}
	})
	s.stopCapture = func() { cancel(); group.Wait() }
	t.Cleanup(s.stopCapture)
}

// checkPart checks the bytes of a part, and returns its samples and the host's numbers of those that are not filler.
func (s *show) checkPart(track int, index uint64, content []byte) (samples []sample, numbers []int) {
	samples, err := parseSamples(content)
	s.record.check("a part is well-formed CMAF", err == nil, "%s/%s/%d: %v", s.ID, formatTrack(track), index, err)
	if s.isNative() {
		numbers = s.listFrameNumbers(track, samples)
	}
	// Silence stands in for audio that may be saved later.
	if track != trackAudio || len(numbers) > 0 {
		s.record.checkPartHash(s.ID, track, index, hashContent(content))
	}
	return samples, numbers
}

// checkViewedPart is checkPart for a part that an edge has served, which must therefore be saved.
func (s *show) checkViewedPart(track int, index uint64, content []byte) (samples []sample, numbers []int) {
	s.mutex.Lock()
	if _, isKnown := s.viewedParts[partKey{track, index}]; !isKnown && track != trackAudio {
		s.viewedParts[partKey{track, index}] = time.Now()
	}
	s.mutex.Unlock()
	return s.checkPart(track, index, content)
}

func (s *show) listFrameNumbers(track int, samples []sample) (numbers []int) {
	for _, candidate := range samples {
		number, err := s.encoding.findFrameNumber(track, candidate)
		if s.record.check("P1 frames are byte-identical", err == nil, "%s/%s: %v", s.ID, formatTrack(track), err); number >= 0 {
			numbers = append(numbers, number)
		}
	}
	return numbers
}
