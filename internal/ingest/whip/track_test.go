package whip

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/pion/rtp"
	"github.com/pion/rtp/codecs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/sobel-market/livedge/internal/testbed/property"
)

var testStart = time.Unix(1_800_000_000, 0)

func encodeTestPicture(index, keyframeInterval, size int) []byte {
	slice := bytes.Repeat([]byte{byte(index + 2)}, size)
	if index%keyframeInterval == 0 {
		return append([]byte{0, 0, 0, 1, 0x67, 9, 0, 0, 0, 1, 0x68, 9, 0, 0, 0, 1, 0x65}, slice...)
	}
	return append([]byte{0, 0, 0, 1, 0x41}, slice...)
}

func TestOnlyWholeDecodablePicturesPassLossReorderingAndRepeats(t *testing.T) {
	const pictureCount, keyframeInterval = 40, 8
	property.Check(t, func(t *rapid.T) {
		type delivery struct {
			packet *rtp.Packet
			at     time.Time
		}
		var deliveries []delivery
		var expected [][]byte
		var payloader codecs.H264Payloader
		sequence, isDecodable := rapid.Uint16().Draw(t, "first sequence number"), true
		for index := range pictureCount {
			data := encodeTestPicture(index, keyframeInterval, rapid.IntRange(1, 4000).Draw(t, "size"))
			payloads := payloader.Payload(1200, data)
			isDecodable = isDecodable || index%keyframeInterval == 0
			for position, payload := range payloads {
				packet := &rtp.Packet{Header: rtp.Header{SequenceNumber: sequence, Timestamp: uint32(index) * 3000, Marker: position == len(payloads)-1}, Payload: payload}
				sequence++
				copyCount, maxDelay := 1, 0
				if index > 0 {
					copyCount, maxDelay = (rapid.IntRange(0, 40).Draw(t, "copies")+29)/30, 300
				}
				isDecodable = isDecodable && copyCount > 0
				for range copyCount {
					delay := 33*index + rapid.IntRange(0, maxDelay).Draw(t, "delay")
					deliveries = append(deliveries, delivery{packet, testStart.Add(time.Duration(delay) * time.Millisecond)})
				}
			}
			if isDecodable {
				expected = append(expected, data)
			}
		}
		slices.SortStableFunc(deliveries, func(a, b delivery) int { return a.at.Compare(b.at) })

		buffer, assembler := reorderBuffer{timeout: retransmissionTimeout}, pictureAssembler{}
		var received [][]byte
		releasePackets := func(now time.Time) {
			for next, isAvailable := buffer.takePacket(now); isAvailable; next, isAvailable = buffer.takePacket(now) {
				_ = assembler.addPacket(next, func(completed picture) { received = append(received, completed.data) })
			}
		}
		for _, delivered := range deliveries {
			buffer.addPacket(delivered.packet, delivered.at)
			releasePackets(delivered.at)
		}
		releasePackets(testStart.Add(time.Minute))
		require.True(t, slices.EqualFunc(expected, received, bytes.Equal), "expected %d pictures, received %d", len(expected), len(received))
	})
}

// The packets that precede a track's first one leave no gap in the sequence numbers.
func TestTrackThatStartsInsideAKeyframeWaitsForTheNext(t *testing.T) {
	const keyframeInterval = 3
	var assembler pictureAssembler
	var payloader codecs.H264Payloader
	var timestamps []uint32
	for index := range keyframeInterval + 2 {
		payloads := payloader.Payload(1200, encodeTestPicture(index, keyframeInterval, 2000))
		if index == 0 {
			payloads = payloads[len(payloads)-1:]
		}
		for position, payload := range payloads {
			packet := &rtp.Packet{Header: rtp.Header{Timestamp: uint32(index + 1), Marker: position == len(payloads)-1}, Payload: payload}
			require.NoError(t, assembler.addPacket(arrival{Packet: packet}, func(completed picture) { timestamps = append(timestamps, completed.timestamp) }))
		}
	}
	require.Equal(t, []uint32{keyframeInterval + 1, keyframeInterval + 2}, timestamps)
}

func TestKeyframeIsRequestedOnlyFromAHostThatSendsTooFew(t *testing.T) {
	for keyframeInterval, expectedCount := range map[int]int{30: 0, 60: 0, 250: 6} {
		var assembler pictureAssembler
		var payloader codecs.H264Payloader
		requestCount := 0
		for index := range 240 {
			now := testStart.Add(time.Duration(index) * time.Second / 30)
			payloads := payloader.Payload(1200, encodeTestPicture(index, keyframeInterval, 10))
			for position, payload := range payloads {
				packet := &rtp.Packet{Header: rtp.Header{Timestamp: uint32(index), Marker: position == len(payloads)-1}, Payload: payload}
				require.NoError(t, assembler.addPacket(arrival{Packet: packet, arrivedAt: now}, func(picture) {}))
			}
			if assembler.takeKeyframeRequest(now) {
				requestCount++
			}
		}
		require.Equal(t, expectedCount, requestCount, "keyframe interval %d", keyframeInterval)
	}
}

func TestSenderReportsAlignVideoWithDriftingAudio(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		var clock sessionClock
		video, audio := clock.addTrack(90000, false), clock.addTrack(48000, true)
		videoBase, audioBase := rapid.Uint32().Draw(t, "video base"), rapid.Uint32().Draw(t, "audio base")
		videoDelay := time.Duration(rapid.IntRange(-100, 250).Draw(t, "video delay")) * time.Millisecond
		audioRate := 48000 * (1 + rapid.Float64Range(-200e-6, 200e-6).Draw(t, "drift"))
		var previousTime time.Duration
		for elapsed := time.Duration(0); elapsed < 10*time.Minute; elapsed += 100 * time.Millisecond {
			videoTimestamp, audioTimestamp := videoBase+uint32(elapsed.Seconds()*90000), audioBase+uint32(elapsed.Seconds()*audioRate)
			if elapsed%(5*time.Second) == 2*time.Second {
				ntpTime := uint64(4_000_000_000+elapsed/time.Second) << 32
				video.addSenderReport(ntpTime, videoTimestamp, testStart.Add(elapsed))
				audio.addSenderReport(ntpTime, audioTimestamp, testStart.Add(elapsed))
			}
			audioTime, videoTime := audio.convert(audioTimestamp, testStart.Add(elapsed)), video.convert(videoTimestamp, testStart.Add(elapsed+videoDelay))
			if videoTime <= previousTime || elapsed > 5*time.Second && (videoTime-audioTime).Abs() > 2*time.Millisecond {
				t.Fatalf("after %s, video has the time %s after %s, and audio %s", elapsed, videoTime, previousTime, audioTime)
			}
			previousTime = videoTime
		}
	})
}

// Chromium's audio timestamps do not advance while a page has detached the microphone.
func TestAudioThatResumesFromItsOldTimestampStaysAligned(t *testing.T) {
	const pauseStart = 8 * time.Second
	for _, pause := range []time.Duration{140 * time.Millisecond, 800 * time.Millisecond, 5 * time.Second} {
		var clock sessionClock
		video, audio := clock.addTrack(90000, false), clock.addTrack(48000, true)
		var captureTimes []time.Duration
		detector := timedWriter[struct{}]{clock: audio, write: func(audioTime time.Duration, _ struct{}) {
			// Only a sender report shows a pause that is shorter than minAudioPause.
			if elapsed := captureTimes[0]; pause > minAudioPause || elapsed < pauseStart || elapsed >= 11*time.Second {
				require.InDelta(t, initialTime+elapsed, audioTime, float64(time.Millisecond), "audio after %s, with a pause of %s", elapsed, pause)
			}
			captureTimes = captureTimes[1:]
		}}
		for elapsed := time.Duration(0); elapsed < 30*time.Second; elapsed += 20 * time.Millisecond {
			audioElapsed := elapsed
			if elapsed >= pauseStart+pause {
				audioElapsed -= pause
			}
			videoTimestamp, audioTimestamp := uint32(elapsed.Milliseconds()*90), uint32(audioElapsed.Milliseconds()*48)
			if elapsed%(5*time.Second) == time.Second {
				ntpTime := uint64(4_000_000_000+elapsed/time.Second) << 32
				video.addSenderReport(ntpTime, videoTimestamp, testStart.Add(elapsed))
				audio.addSenderReport(ntpTime, audioTimestamp, testStart.Add(elapsed))
			}
			videoTime := video.convert(videoTimestamp, testStart.Add(elapsed))
			require.InDelta(t, initialTime+elapsed, videoTime, float64(time.Millisecond), "video after %s, with a pause of %s", elapsed, pause)
			if elapsed >= pauseStart && elapsed < pauseStart+pause {
				continue
			}
			captureTimes = append(captureTimes, elapsed)
			detector.addFrame(audioTimestamp, testStart.Add(elapsed), struct{}{})
			require.Less(t, len(captureTimes), 12, "held packets")
		}
		require.Empty(t, captureTimes)
	}
}

// convert is addFrame for a frame that is not held.
func (c *trackClock) convert(timestamp uint32, arrivedAt time.Time) time.Duration {
	return c.addFrame(timestamp, arrivedAt)[0]
}

// After a pause of the node, or of only the audio's goroutine, the video's backlog can be read first.
func TestAudioThatHasWaitedInABufferKeepsItsTimes(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		const packetDuration = 20 * time.Millisecond
		var clock sessionClock
		video, audio := clock.addTrack(90000, false), clock.addTrack(48000, true)
		var writtenUntil, readUntil, elapsed time.Duration
		detector := timedWriter[struct{}]{clock: audio, write: func(audioTime time.Duration, _ struct{}) {
			require.Equal(t, initialTime+writtenUntil, audioTime)
			writtenUntil += packetDuration
		}}
		readAudio := func(count int) {
			for ; count > 0 && readUntil <= elapsed; count, readUntil = count-1, readUntil+packetDuration {
				detector.addFrame(uint32(readUntil.Milliseconds()*48), testStart.Add(elapsed), struct{}{})
			}
		}
		for step := range 200 {
			video.convert(uint32(elapsed.Milliseconds()*90), testStart.Add(elapsed))
			if step%10 == 5 {
				// A second pause interrupts the backlog.
				readAudio(rapid.IntRange(0, 30).Draw(t, "packet count"))
			} else {
				readAudio(1000)
			}
			if elapsed += packetDuration; step%10 == 4 || step%10 == 5 {
				elapsed += packetDuration * time.Duration(rapid.IntRange(10, 100).Draw(t, "pause"))
			}
		}
		require.Equal(t, readUntil, writtenUntil)
	})
}

func TestVideoThatStartsLateIsAlignedByItsEarlierReport(t *testing.T) {
	var clock sessionClock
	video, audio := clock.addTrack(90000, false), clock.addTrack(48000, true)
	audioTime := audio.convert(0, testStart)
	audio.addSenderReport(4_000_000_000<<32, 0, testStart)
	video.addSenderReport(4_000_000_000<<32, 500, testStart)
	require.Equal(t, audioTime, video.convert(500, testStart.Add(2*time.Second)))
}

func TestVideoThatStartsLateIsAlignedSoonAfterItsFirstReport(t *testing.T) {
	const startDelay, frameDuration = 2 * time.Second, 40 * time.Millisecond
	var clock sessionClock
	video, audio := clock.addTrack(90000, false), clock.addTrack(48000, true)
	start := audio.convert(0, testStart)
	previousTime := video.convert(0, testStart.Add(startDelay))
	audio.addSenderReport(4_000_000_000<<32, 0, testStart)
	video.addSenderReport(4_000_000_000<<32, 0, testStart)
	for elapsed := frameDuration; elapsed < 10*time.Second; elapsed += frameDuration {
		videoTime := video.convert(uint32(elapsed.Milliseconds()*90), testStart.Add(max(elapsed, startDelay)))
		require.Greater(t, videoTime, previousTime)
		if previousTime = videoTime; elapsed > 2*startDelay+time.Second {
			require.Equal(t, start+elapsed, videoTime)
		}
	}
}

func TestConverterIsFlushedOnlyWhenVideoContinuesWithoutAudio(t *testing.T) {
	const pauseStart, pauseEnd = 50, 150
	for name, test := range map[string]struct {
		videoResumeTick int
		expectedTicks   []int
	}{
		"only the audio pauses":             {pauseStart, []int{pauseStart + audioIdleTickCount - 1}},
		"the path stalls":                   {pauseEnd, nil},
		"the video's backlog is read first": {pauseEnd - 5, nil},
	} {
		var clock sessionClock
		audio, video := clock.addTrack(48000, true), clock.addTrack(90000, false)
		detector := audioPauseDetector{clock: audio}
		var flushTicks []int
		for tick := range pauseEnd + 50 {
			now := testStart.Add(time.Duration(tick) * tickInterval)
			if tick < pauseStart || tick >= test.videoResumeTick {
				video.addFrame(uint32(tick*1800), now)
			}
			if tick < pauseStart || tick >= pauseEnd {
				audio.addFrame(uint32(tick*960), now)
				detector.tickCount = 0
			}
			if detector.addTick() {
				flushTicks = append(flushTicks, tick)
			}
		}
		require.Equal(t, test.expectedTicks, flushTicks, name)
	}
}
