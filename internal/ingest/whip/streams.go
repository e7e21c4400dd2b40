package whip

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/pion/interceptor"
	"github.com/pion/rtp"
	"github.com/pion/transport/v5/packetio"
	"github.com/pion/webrtc/v4"
)

const (
	// maxSSRCCount is over twice what five layers with their retransmissions, audio and bandwidth probes use.
	maxSSRCCount = 32
	// rtpBufferSize and rtcpBufferSize limit the unread bytes of one SSRC.
	rtpBufferSize  = 1 << 20
	rtcpBufferSize = 64 << 10
	// maxProbeCount limits the packets that the library keeps while it looks for the track of an SSRC.
	maxProbeCount = 256
)

var errTooManySSRCs = fmt.Errorf("the session exceeds the limit of %d SSRCs", maxSSRCCount)

// streamTable bounds the RTP and RTCP streams of one session, and passes retransmissions (RFC 4588) to their tracks.
// The library would open a stream for any SSRC, and return a retransmission only after the track's next packet.
type streamTable struct {
	interceptor.NoOp
	// refuse ends the session. It must not block.
	refuse func(error)

	mutex  sync.Mutex // guards the fields below
	ssrcs  []uint32
	tracks []*trackReader
}

// trackReader has the packets of one track and its retransmissions, in the order of arrival.
type trackReader struct {
	remote  *webrtc.TrackRemote
	packets chan *rtp.Packet
	// closed is closed after the track's last packet.
	closed chan struct{}
}

type packetBuffer struct{ *packetio.Buffer }

func (b packetBuffer) Write(packet []byte) (int, error) { return b.Buffer.Write(packet, nil) }

func (b packetBuffer) Read(packet []byte) (int, error) {
	size, _, err := b.Buffer.Read(packet, nil)
	return size, err
}

// newBuffer is the library's BufferFactory.
func (t *streamTable) newBuffer(kind packetio.BufferPacketType, ssrc uint32) io.ReadWriteCloser {
	buffer := packetio.NewBuffer()
	if buffer.SetLimitSize(rtcpBufferSize); kind == packetio.RTPBufferPacket {
		buffer.SetLimitSize(rtpBufferSize)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch {
	case slices.Contains(t.ssrcs, ssrc):
	case len(t.ssrcs) < maxSSRCCount:
		t.ssrcs = append(t.ssrcs, ssrc)
	default:
		_ = buffer.Close() // It cannot fail.
		t.refuse(errTooManySSRCs)
	}
	return packetBuffer{buffer}
}

// openTrack reads remote until the peer connection closes. The caller must receive the packets until then.
func (t *streamTable) openTrack(remote *webrtc.TrackRemote) *trackReader {
	reader := &trackReader{remote: remote, packets: make(chan *rtp.Packet), closed: make(chan struct{})}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.tracks = append(t.tracks, reader)
	go func() {
		defer close(reader.closed)
		for {
			packet, _, err := remote.ReadRTP()
			if err == nil {
				reader.packets <- packet
			} else if isClosed(err) {
				return
			}
		}
	}()
	return reader
}

func (t *streamTable) findTrack(ssrc webrtc.SSRC) *trackReader {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, track := range t.tracks {
		if track.remote.SSRC() == ssrc || track.remote.RtxSSRC() == ssrc {
			return track
		}
	}
	return nil
}

// NewInterceptor implements interceptor.Factory.
func (t *streamTable) NewInterceptor(string) (interceptor.Interceptor, error) { return t, nil }

// BindRemoteStream implements interceptor.Interceptor.
func (t *streamTable) BindRemoteStream(info *interceptor.StreamInfo, reader interceptor.RTPReader) interceptor.RTPReader {
	ssrc := webrtc.SSRC(info.SSRC)
	if ssrc == 0 {
		// The library discards these bandwidth probes.
		return reader
	}
	var track *trackReader
	var probeCount int
	return interceptor.RTPReaderFunc(func(buffer []byte, _ interceptor.Attributes) (int, interceptor.Attributes, error) {
		for {
			size, attributes, err := reader.Read(buffer, nil)
			if track == nil {
				track, probeCount = t.findTrack(ssrc), probeCount+1
			}
			if track == nil && probeCount > maxProbeCount {
				return 0, nil, io.EOF
			} else if err != nil || track == nil || track.remote.SSRC() == ssrc {
				return size, attributes, err
			}
			track.addRetransmission(slices.Clone(buffer[:size]))
		}
	})
}

func (r *trackReader) addRetransmission(data []byte) {
	const sequenceNumberSize = 2
	packet := &rtp.Packet{}
	// A packet without the original sequence number is a bandwidth probe.
	if packet.Unmarshal(data) != nil || len(packet.Payload) < sequenceNumberSize {
		return
	}
	packet.SequenceNumber, packet.Payload = binary.BigEndian.Uint16(packet.Payload), packet.Payload[sequenceNumberSize:]
	select {
	case r.packets <- packet:
	case <-r.closed:
	}
}
