package whip

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/pion/interceptor"
	"github.com/pion/rtcp"
	"github.com/pion/rtp"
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

func (s *session) receiveAudio(track *webrtc.TrackRemote, clock *trackClock) {
	detector := pauseDetector{clock: clock, write: func(decodeTime time.Duration, payload []byte) {
		if err := s.converter.WritePacket(media.DurationToTicks(decodeTime, opus.SampleRate), payload); err != nil {
			s.Finish(fmt.Errorf("convert Opus to AAC: ffmpeg has exited: %w", err))
		}
	}}
	defer detector.flush()
	readOrderedPackets(track, audioReorderTimeout, detector.addPacket, func(time.Time) {})
}

func (s *session) receiveVideo(track *webrtc.TrackRemote, clock *trackClock) {
	trackID := uint8(s.videoTrackCount.Add(1) - 1)
	write := func(completed picture) {
		decodeTime := clock.convert(completed.timestamp, completed.arrivedAt)
		s.layers.addPicture(source.Packet{IsVideo: true, TrackID: trackID, DecodeTime: decodeTime, ArrivedAt: time.Now(), Data: completed.data})
	}
	var assembler pictureAssembler
	readOrderedPackets(track, retransmissionTimeout, func(packet arrival) {
		if len(packet.Payload) > 0 {
			s.layers.observePayload(trackID)
		}
		if err := assembler.addPacket(packet, write); err != nil {
			s.ReportMalformed(true, err)
		}
	}, func(now time.Time) {
		// A request for a stopped layer would make a browser send keyframes on the others.
		var isStopped bool
		if isStopped, assembler.needsKeyframe = s.layers.getState(trackID); !isStopped && assembler.takeKeyframeRequest(now) {
			// A request that fails is repeated.
			_ = s.peer.WriteRTCP([]rtcp.Packet{&rtcp.PictureLossIndication{MediaSSRC: uint32(track.SSRC())}})
		}
	})
}

// readOrderedPackets calls handlePacket in the order of the sequence numbers, and tick every tickInterval.
func readOrderedPackets(track *webrtc.TrackRemote, timeout time.Duration, handlePacket func(arrival), tick func(time.Time)) {
	packets := make(chan *rtp.Packet)
	go func() {
		defer close(packets)
		for {
			packet, _, err := track.ReadRTP()
			if err == nil {
				packets <- packet
			} else if isClosed(err) {
				return
			}
		}
	}()
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	buffer := reorderBuffer{timeout: timeout}
	for isOpen := true; isOpen; {
		var packet *rtp.Packet
		select {
		case packet, isOpen = <-packets:
			if isOpen {
				buffer.addPacket(packet, time.Now())
			} else {
				buffer.timeout = 0
			}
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
				clock.addSenderReport(report.NTPTime, report.RTPTime)
			}
		}
	}
}

// isClosed distinguishes the end of a stream from a packet that cannot be parsed.
func isClosed(err error) bool { return errors.Is(err, io.EOF) || errors.Is(err, io.ErrClosedPipe) }
