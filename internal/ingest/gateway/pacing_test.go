package gateway

import (
	"bytes"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/internal/media/bitstream"
	"github.com/sobel-market/livedge/internal/protocol/rtmp"
	"github.com/sobel-market/livedge/internal/testbed/knownbug"
)

const (
	silenceStart    = 4 * time.Second
	silenceDuration = 8 * time.Second
)

// uplinkCase is a show of 40 s whose packets from silenceStart on arrive at least silenceDuration late.
type uplinkCase struct {
	frameRate int
	// isPause is true if the encoder pauses, and false if the uplink stalls.
	isPause bool
	// capacity is that of the uplink after the silence, as a multiple of the bitrate.
	capacity             float64
	jitter, jitterPeriod time.Duration
	// hasEqualSizes gives all pictures one size, and isAudioOnly omits them.
	hasEqualSizes, isAudioOnly bool
	// answersPings is true if the encoder answers a ping before its next packet. hidesSaturation models a proxy that forwards whole messages.
	answersPings, hidesSaturation bool
	// sendBufferSize, unless it is 0, limits the bytes between the encoder and the gateway.
	sendBufferSize int
}

func (c uplinkCase) generatePackets() (packets []rtmp.Packet, bytesPerSecond float64) {
	const length = 40 * time.Second
	random := rand.New(rand.NewPCG(1, 2))
	for number := 0; !c.isAudioOnly && number < c.frameRate*int(length.Seconds()); number++ {
		size := 2000
		if !c.hasEqualSizes {
			if size = 1000 + random.IntN(2000); number%(2*c.frameRate) == 0 {
				size *= 8
			}
		}
		packets = append(packets, rtmp.Packet{
			IsVideo: true, Timestamp: uint32(number * 1000 / c.frameRate), Data: bitstream.AppendNALUnit(nil, slices.Concat(keyframeUnit[4:], bytes.Repeat([]byte{0xff}, size))),
		})
	}
	for timestamp := time.Duration(0); timestamp < length; timestamp += audioFrameDuration {
		packets = append(packets, rtmp.Packet{Timestamp: uint32(timestamp.Milliseconds()), Data: bytes.Repeat([]byte{1}, 170)})
	}
	slices.SortStableFunc(packets, func(a, b rtmp.Packet) int { return int(a.Timestamp) - int(b.Timestamp) })
	for _, packet := range packets {
		bytesPerSecond += float64(len(packet.Data)) / length.Seconds()
	}
	return packets, bytesPerSecond
}

// offsetWriter keeps the latest frame's capture time minus its decode time, relative to testStart.
type offsetWriter struct{ offset time.Duration }

func (*offsetWriter) Configure(client.TrackConfig) error { return nil }

func (*offsetWriter) RecordFrame(client.HostFrame, client.TrackConfig) error {
	return errors.ErrUnsupported
}

func (w *offsetWriter) WriteFrame(frame client.HostFrame) error {
	w.offset = frame.CaptureTime.Sub(testStart) - frame.DecodeTime
	return nil
}

func computeJitter(size, period, elapsed time.Duration) time.Duration {
	return time.Duration(float64(size/2) * (1 + math.Cos(2*math.Pi*elapsed.Seconds()/period.Seconds())))
}

// measureResumeDelay returns how long after the silence the capture times have moved by half of it. found is false if they never do.
func (c uplinkCase) measureResumeDelay(t *testing.T) (delay time.Duration, found bool) {
	writer := &offsetWriter{}
	converter := newRTMPStream(writer, func(Defect, error) {})
	require.NoError(t, converter.writeRTMPPacket(newConfigPacket(0, 320), testStart))
	require.NoError(t, converter.writeRTMPPacket(rtmp.Packet{IsConfig: true, Data: []byte{0x11, 0x90}}, testStart))
	packets, bytesPerSecond := c.generatePackets()
	var sentAt, arrivedAt, pingedAt time.Duration
	var departures []time.Duration
	for index, packet := range packets {
		timestamp := time.Duration(packet.Timestamp) * time.Millisecond
		converter.uplink.ReadSize = len(packet.Data)
		encodedAt := timestamp
		if sentAt, arrivedAt = max(sentAt, timestamp), max(arrivedAt, timestamp); timestamp >= silenceStart {
			if sentAt = max(sentAt, silenceStart+silenceDuration); c.isPause {
				encodedAt += silenceDuration
				sentAt = max(sentAt, encodedAt)
			}
			transferTime := time.Duration(float64(len(packet.Data)) / bytesPerSecond / c.capacity * float64(time.Second))
			sentAt += transferTime
			if !c.hidesSaturation {
				converter.uplink.BusyTime = transferTime
			}
			arrivedAt = max(arrivedAt, sentAt+computeJitter(c.jitter, max(c.jitterPeriod, time.Second), timestamp-silenceStart))
		}
		departures = append(departures, sentAt)
		for queuedSize, earlier := 0, index; c.sendBufferSize > 0 && earlier >= 0 && queuedSize <= c.sendBufferSize; earlier-- {
			if queuedSize += len(packets[earlier].Data); queuedSize > c.sendBufferSize {
				encodedAt = max(encodedAt, departures[earlier])
			}
		}
		converter.uplink.RoundTrip, converter.uplink.PingAge = 0, 0
		if pingedAt > 0 && c.answersPings && encodedAt > pingedAt {
			converter.uplink.RoundTrip, pingedAt = arrivedAt-pingedAt, 0
		} else if pingedAt > 0 {
			converter.uplink.PingAge = arrivedAt - pingedAt
		}
		require.NoError(t, converter.writeRTMPPacket(packet, testStart.Add(arrivedAt)))
		if converter.output.estimator.TakePingRequest() && pingedAt == 0 {
			pingedAt = arrivedAt
		}
		if writer.offset > silenceDuration/2 {
			return arrivedAt - silenceStart - silenceDuration - c.jitter, true
		}
	}
	return 0, false
}

// The delay starts at its peak, so it falls for half a period as that of a backlog would.
func TestPauseOnAPathWithJitterIsFollowedOnceTheDelayStopsFalling(t *testing.T) {
	t.Parallel()
	for _, frameRate := range []int{2, 30, 60} {
		for _, jitter := range []time.Duration{200 * time.Millisecond, 500 * time.Millisecond, 1500 * time.Millisecond} {
			for _, period := range []time.Duration{4 * time.Second, 5900 * time.Millisecond, 11 * time.Second} {
				test := uplinkCase{frameRate: frameRate, isPause: true, capacity: 20, jitter: jitter, jitterPeriod: period}
				delay, found := test.measureResumeDelay(t)
				require.True(t, found, "%+v", test)
				assert.Less(t, delay, period/2+2500*time.Millisecond, "%+v", test)
			}
		}
	}
}

func TestBacklogOnAnUplinkThatMatchesTheBitrateKeepsItsCaptureTimes(t *testing.T) {
	t.Parallel()
	for _, frameRate := range []int{15, 30, 60} {
		for _, capacity := range []float64{0.98, 1, 1.02} {
			for _, hasEqualSizes := range []bool{false, true} {
				test := uplinkCase{frameRate: frameRate, capacity: capacity, hasEqualSizes: hasEqualSizes}
				_, found := test.measureResumeDelay(t)
				assert.False(t, found, "%+v", test)
			}
		}
	}
}

func TestPauseIsFollowedOnAnUplinkWithLittleSpareCapacity(t *testing.T) {
	t.Parallel()
	for _, capacity := range []float64{1.03, 1.1, 1.5} {
		for answersPings, maxDelay := range map[bool]time.Duration{false: 13 * time.Second, true: 5 * time.Second} {
			test := uplinkCase{frameRate: 30, isPause: true, capacity: capacity, answersPings: answersPings}
			delay, found := test.measureResumeDelay(t)
			require.True(t, found, "%+v", test)
			assert.Less(t, delay, maxDelay, "%+v", test)
		}
	}
}

func TestPauseAndStallAreDistinguishedOnAnUplinkWithoutSpareCapacity(t *testing.T) {
	t.Parallel()
	checkPauseAndStall(t, uplinkCase{answersPings: true, hidesSaturation: true}, false, true)
	checkPauseAndStall(t, uplinkCase{answersPings: true}, false)
}

// A ping could make the encoder lose its unsent media, so it gets none.
func TestPauseIsFollowedOnAConnectionThatIsNeverIdle(t *testing.T) {
	knownbug.ExpectFailure(t, "WRONG-7", func(t *testing.T) { checkPauseAndStall(t, uplinkCase{answersPings: true}, true) })
}

func TestPauseAndStallOfAnEncoderThatAnswersNoPingsAreDistinguished(t *testing.T) {
	knownbug.ExpectFailure(t, "WRONG-7", func(t *testing.T) {
		checkPauseAndStall(t, uplinkCase{}, false, true)
		checkPauseAndStall(t, uplinkCase{hidesSaturation: true}, false, true)
	})
}

// checkPauseAndStall runs encoder with each of isPauseValues. Both values give the same arrival times, so only the pings differ.
func checkPauseAndStall(t *testing.T, encoder uplinkCase, isPauseValues ...bool) {
	for _, test := range []uplinkCase{{isAudioOnly: true, capacity: 0.999}, {frameRate: 30, capacity: 0.95}, {frameRate: 30, capacity: 1}} {
		test.answersPings, test.hidesSaturation = encoder.answersPings, encoder.hidesSaturation
		for _, test.isPause = range isPauseValues {
			for _, test.sendBufferSize = range []int{0, 96 << 10} {
				delay, found := test.measureResumeDelay(t)
				assert.Equal(t, test.isPause, found, "%+v", test)
				assert.Less(t, delay, 3500*time.Millisecond, "%+v", test)
			}
		}
	}
}

func TestPingsDoNotDelayTheEndOfAPause(t *testing.T) {
	t.Parallel()
	for _, frameRate := range []int{2, 30} {
		for _, jitter := range []time.Duration{0, 200 * time.Millisecond, 500 * time.Millisecond, 1500 * time.Millisecond} {
			test := uplinkCase{frameRate: frameRate, isPause: true, capacity: 20, jitter: jitter, jitterPeriod: 5900 * time.Millisecond, answersPings: true}
			delay, found := test.measureResumeDelay(t)
			require.True(t, found, "%+v", test)
			assert.Less(t, delay, test.jitterPeriod/2+2500*time.Millisecond, "%+v", test)
		}
	}
}
