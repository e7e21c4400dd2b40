package whip

import (
	"errors"
	"io"
	"slices"
	"time"

	"github.com/pion/interceptor"
	"github.com/pion/rtcp"
	"github.com/pion/webrtc/v4"

	"github.com/sobel-market/livedge/internal/ingest/opus"
	"github.com/sobel-market/livedge/internal/ingest/source"
	"github.com/sobel-market/livedge/internal/media"
)

const (
	// tickInterval is the resolution of the timeouts of a track that receives nothing.
	tickInterval = 20 * time.Millisecond
	// audioReorderTimeout covers reordering only: a lost audio packet becomes silence, and delays nothing further.
	audioReorderTimeout = 60 * time.Millisecond
	// audioIdleTickCount ticks without a packet, 500 ms, exceed the interval of Opus's discontinuous transmission.
	// A pause of the node counts as one.
	audioIdleTickCount = 25
	// After maxAudioDelayTickCount ticks, 5 s, the audio has paused and is not only delayed.
	maxAudioDelayTickCount = 250
	// nackInterval is how often a missing packet is requested. A tick decides, so the margin makes it two of them.
	nackInterval = 2*tickInterval - tickInterval/2
	// maxNackPairCount keeps a request within one datagram.
	maxNackPairCount = 250
	// maxHeldVideoSize limits the bytes of the pictures that wait for their decode times.
	maxHeldVideoSize = 16 << 20
)

// receiveTrack returns when the peer connection closes.
func (s *session) receiveTrack(track *webrtc.TrackRemote, receiver *webrtc.RTPReceiver) {
	isAudio := track.Kind() == webrtc.RTPCodecTypeAudio
	if isAudio && s.hasAudioTrack.Swap(true) {
		return
	}
	clock := s.clock.addTrack(track.Codec().ClockRate, isAudio)
	go readSenderReports(track, receiver, clock)
	if isAudio {
		s.receiveAudio(track, clock)
	} else {
		s.receiveVideo(track, clock)
	}
}

// receiveAudio runs the converter. The library reports a track only with its first packet.
func (s *session) receiveAudio(track *webrtc.TrackRemote, clock *trackClock) {
	converter, err := opus.Start(s.Queue)
	if err != nil {
		s.Finish(err)
		return
	}
	defer converter.Close()
	// A write fails only if ffmpeg has exited, and the converter finishes the queue with the cause.
	timed := timedWriter[[]byte]{clock: clock, write: func(decodeTime time.Duration, payload []byte) {
		_ = converter.WritePacket(media.DurationToTicks(decodeTime, opus.SampleRate), payload)
	}}
	defer timed.flush()
	var idleCount int
	pause := audioPauseDetector{clock: clock}
	readOrderedPackets(s.streams.openTrack(track), &reorderBuffer{timeout: audioReorderTimeout}, func(packet arrival) {
		// A packet without a payload is padding.
		if len(packet.Payload) > 0 {
			idleCount, pause.tickCount = 0, 0
			timed.addFrame(packet.Timestamp, packet.arrivedAt, packet.Payload)
		}
	}, func(time.Time) {
		if idleCount++; idleCount == audioIdleTickCount {
			timed.flush()
		} else if idleCount == maxAudioDelayTickCount {
			_ = converter.ConfirmPause()
		}
		if pause.addTick() {
			timed.flush()
			_ = converter.Flush()
		}
	})
}

func (s *session) receiveVideo(track *webrtc.TrackRemote, clock *trackClock) {
	trackID := uint8(s.videoTrackCount.Add(1) - 1)
	timed := timedWriter[[]byte]{clock: clock, write: func(decodeTime time.Duration, data []byte) {
		s.layers.addPicture(source.Packet{IsVideo: true, TrackID: trackID, DecodeTime: decodeTime, ArrivedAt: time.Now(), Data: data})
	}}
	defer timed.flush()
	var heldSize int
	write := func(completed picture) {
		timed.addFrame(completed.timestamp, completed.arrivedAt, completed.data)
		if heldSize += len(completed.data); len(timed.held) == 0 || heldSize > maxHeldVideoSize {
			heldSize = 0
			timed.flush()
		}
	}
	var assembler pictureAssembler
	var requestedAt time.Time
	buffer := &reorderBuffer{timeout: s.server.videoReorderTimeout}
	readOrderedPackets(s.streams.openTrack(track), buffer, func(packet arrival) {
		if len(packet.Payload) > 0 {
			s.layers.observePayload(trackID)
		}
		if err := assembler.addPacket(packet, write); err != nil {
			s.ReportMalformed(true, err)
		}
	}, func(now time.Time) {
		// A request that fails is repeated.
		if len(buffer.waiting) > 0 && now.Sub(requestedAt) >= nackInterval {
			requestedAt = now
			for pairs := range slices.Chunk(rtcp.NackPairsFromSequenceNumbers(buffer.listMissing()), maxNackPairCount) {
				_ = s.peer.WriteRTCP([]rtcp.Packet{&rtcp.TransportLayerNack{MediaSSRC: uint32(track.SSRC()), Nacks: pairs}})
			}
		}
		// A request for a stopped layer would make a browser send keyframes on the others.
		var isStopped bool
		if isStopped, assembler.needsKeyframe = s.layers.getState(trackID); !isStopped && assembler.takeKeyframeRequest(now) {
			_ = s.peer.WriteRTCP([]rtcp.Packet{&rtcp.PictureLossIndication{MediaSSRC: uint32(track.SSRC())}})
		}
	})
}

// readOrderedPackets calls handlePacket in the order of the sequence numbers, and tick every tickInterval.
func readOrderedPackets(track *trackReader, buffer *reorderBuffer, handlePacket func(arrival), tick func(time.Time)) {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for isOpen := true; isOpen; {
		select {
		case packet := <-track.packets:
			buffer.addPacket(packet, time.Now())
		case <-track.closed:
			isOpen, buffer.timeout = false, 0
		case now := <-ticker.C:
			tick(now)
		}
		for next, isAvailable := buffer.takePacket(time.Now()); isAvailable; next, isAvailable = buffer.takePacket(time.Now()) {
			handlePacket(next)
		}
	}
}

func readSenderReports(track *webrtc.TrackRemote, receiver *webrtc.RTPReceiver, clock *trackClock) {
	read := receiver.ReadRTCP
	if layer := track.RID(); layer != "" {
		read = func() ([]rtcp.Packet, interceptor.Attributes, error) { return receiver.ReadSimulcastRTCP(layer) }
	}
	for {
		packets, _, err := read()
		if isClosed(err) {
			return
		}
		for _, packet := range packets {
			if report, isReport := packet.(*rtcp.SenderReport); isReport && report.SSRC == uint32(track.SSRC()) {
				clock.addSenderReport(report.NTPTime, report.RTPTime, time.Now())
			}
		}
	}
}

// isClosed distinguishes the end of a stream from a packet that cannot be parsed.
func isClosed(err error) bool { return errors.Is(err, io.EOF) || errors.Is(err, io.ErrClosedPipe) }
