package whip

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/pion/ice/v4"
	"github.com/pion/interceptor"
	"github.com/pion/rtcp"
	"github.com/pion/rtp"
	"github.com/pion/rtp/codecs"
	"github.com/pion/webrtc/v4"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/ingest/source"
)

const (
	testTimeout      = time.Minute
	videoPayloadType = 96
)

// testHost is a video sender on loopback, with the node's side of its session.
type testHost struct {
	interceptor.NoOp
	peer     *webrtc.PeerConnection
	sender   *webrtc.RTPSender
	encoding webrtc.RTPEncodingParameters
	// writer sends a packet with any SSRC.
	writer  interceptor.RTPWriter
	session source.Connection
}

func (h *testHost) NewInterceptor(string) (interceptor.Interceptor, error) { return h, nil }

func (h *testHost) BindLocalStream(_ *interceptor.StreamInfo, writer interceptor.RTPWriter) interceptor.RTPWriter {
	h.writer = writer
	return writer
}

func connectTestHost(t *testing.T) *testHost {
	server, err := Listen("127.0.0.1:0", "127.0.0.1")
	require.NoError(t, err)
	t.Cleanup(server.Close)
	// A busy machine may delay a retransmission beyond the usual timeout.
	server.videoReorderTimeout = testTimeout
	h, engine, interceptors := &testHost{}, &webrtc.MediaEngine{}, &interceptor.Registry{}
	interceptors.Add(h)
	require.NoError(t, registerCodecs(engine))
	engine.RegisterFeedback(webrtc.RTCPFeedback{Type: webrtc.TypeRTCPFBNACK}, webrtc.RTPCodecTypeVideo)
	settings := webrtc.SettingEngine{LoggerFactory: silentLoggers}
	settings.SetIncludeLoopbackCandidate(true)
	settings.SetInterfaceFilter(func(name string) bool { return strings.HasPrefix(name, "lo") })
	settings.SetICEMulticastDNSMode(ice.MulticastDNSModeDisabled)
	h.peer, err = webrtc.NewAPI(webrtc.WithSettingEngine(settings), webrtc.WithMediaEngine(engine), webrtc.WithInterceptorRegistry(interceptors)).NewPeerConnection(webrtc.Configuration{})
	require.NoError(t, err)
	t.Cleanup(func() { h.peer.Close() })
	transceiver, err := h.peer.AddTransceiverFromKind(webrtc.RTPCodecTypeVideo, webrtc.RTPTransceiverInit{Direction: webrtc.RTPTransceiverDirectionSendonly})
	require.NoError(t, err)
	h.sender, h.encoding = transceiver.Sender(), transceiver.Sender().GetParameters().Encodings[0]
	offer, err := h.peer.CreateOffer(nil)
	require.NoError(t, err)
	require.NoError(t, h.peer.SetLocalDescription(offer))

	sessions := make(chan source.Connection, 1)
	request, response := httptest.NewRequest(http.MethodPost, "/whip/ch0", strings.NewReader(offer.SDP)), httptest.NewRecorder()
	request.Header.Set("Content-Type", sdpMediaType)
	server.NewHandler(t.Context(), func(ctx context.Context, _ source.Request, connection source.Connection) {
		err := connection.Accept()
		if sessions <- connection; err == nil {
			ctx, cancel := context.WithTimeout(ctx, testTimeout)
			defer cancel()
			<-ctx.Done()
		}
		connection.Close(err)
	}).ServeHTTP(response, request)
	require.Equal(t, http.StatusCreated, response.Code, response.Body.String())
	require.NoError(t, h.peer.SetRemoteDescription(webrtc.SessionDescription{Type: webrtc.SDPTypeAnswer, SDP: response.Body.String()}))
	h.session = <-sessions
	require.Eventually(t, func() bool {
		return h.peer.ConnectionState() == webrtc.PeerConnectionStateConnected && h.session.(*session).peer.ConnectionState() == webrtc.PeerConnectionStateConnected
	}, testTimeout, time.Millisecond)
	return h
}

func (h *testHost) writePacket(packet rtp.Packet) {
	packet.Version = 2
	_, _ = h.writer.Write(&packet.Header, packet.Payload, nil) // A failure shows as a missing packet.
}

// One picture is sent and nothing after it, as at a low frame rate.
func TestRetransmissionIsUsedWhateverFollowsTheLoss(t *testing.T) {
	for _, test := range []struct {
		usesRTX                bool
		lostCount, packetCount int
	}{{true, 1, 5}, {true, 60, 70}, {false, 1, 70}, {false, 1, 520}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			h := connectTestHost(t)
			data := encodeTestPicture(0, 1, 20*test.packetCount)
			payloads := new(codecs.H264Payloader).Payload(22, data)
			getPacket := func(index uint16) rtp.Packet {
				return rtp.Packet{Payload: payloads[index], Header: rtp.Header{
					PayloadType: videoPayloadType, SSRC: uint32(h.encoding.SSRC), SequenceNumber: index, Marker: int(index) == len(payloads)-1,
				}}
			}
			// The node cannot request packets before the track's first, which is lost if it precedes the node's SRTP session.
			require.Eventually(t, func() bool {
				h.writePacket(getPacket(0))
				return h.session.(*session).videoTrackCount.Load() == 1
			}, testTimeout, 10*time.Millisecond)
			for index := test.lostCount + 1; index < len(payloads); index++ {
				h.writePacket(getPacket(uint16(index)))
				if index%16 == 15 {
					time.Sleep(time.Millisecond)
				}
			}
			// No gap shows the loss of the last packet in a full socket. The node discards a duplicate before it reaches the track.
			defer time.AfterFunc(testTimeout/4, func() { h.writePacket(getPacket(uint16(len(payloads) - 1))) }).Stop()
			go func() {
				for repairSequence := uint16(0); ; {
					feedback, _, err := h.sender.ReadRTCP()
					if err != nil {
						return
					}
					for _, index := range listRequestedPackets(feedback) {
						packet := getPacket(index)
						if repairSequence++; test.usesRTX {
							packet.Payload = append(binary.BigEndian.AppendUint16(nil, index), packet.Payload...)
							packet.PayloadType, packet.SSRC, packet.SequenceNumber = videoPayloadType+1, uint32(h.encoding.RTX.SSRC), repairSequence
						}
						h.writePacket(packet)
					}
				}
			}()
			packet, err := h.session.ReadPacket()
			require.NoError(t, err)
			require.True(t, bytes.Equal(data, packet.Data))
		})
	}
}

func listRequestedPackets(feedback []rtcp.Packet) (sequenceNumbers []uint16) {
	for _, packet := range feedback {
		if request, isNack := packet.(*rtcp.TransportLayerNack); isNack {
			for _, pair := range request.Nacks {
				sequenceNumbers = append(sequenceNumbers, pair.PacketList()...)
			}
		}
	}
	return sequenceNumbers
}

func TestSessionEndsAtItsLimitOfSSRCs(t *testing.T) {
	for name, sendPacket := range map[string]func(*testHost, uint32){
		"RTP": func(h *testHost, ssrc uint32) {
			h.writePacket(rtp.Packet{Header: rtp.Header{SSRC: ssrc, PayloadType: videoPayloadType}})
		},
		"RTCP": func(h *testHost, ssrc uint32) {
			_ = h.peer.WriteRTCP([]rtcp.Packet{&rtcp.ReceiverReport{Reports: []rtcp.ReceptionReport{{SSRC: ssrc}}}}) // It fails once the session has ended.
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := connectTestHost(t)
			for ssrc := range uint32(4 * maxSSRCCount) {
				sendPacket(h, 1+ssrc)
				time.Sleep(time.Millisecond)
			}
			_, err := h.session.ReadPacket()
			require.ErrorIs(t, err, errTooManySSRCs)
		})
	}
}

func TestSSRCWithoutATrackIsReadOnlyForAProbe(t *testing.T) {
	endless := interceptor.RTPReaderFunc(func([]byte, interceptor.Attributes) (int, interceptor.Attributes, error) { return 12, nil, nil })
	reader := new(streamTable).BindRemoteStream(&interceptor.StreamInfo{SSRC: 1}, endless)
	for range maxProbeCount {
		_, _, err := reader.Read(nil, nil)
		require.NoError(t, err)
	}
	_, _, err := reader.Read(nil, nil)
	require.ErrorIs(t, err, io.EOF)
}

func TestNodeAtItsLimitOfConvertersAdmitsOnlyAReconnect(t *testing.T) {
	limiter := converterLimiter{maxChannelCount: 1, sessionCounts: map[string]int{}}
	releaseFirst, err := limiter.reserveConverter("ch0")
	require.NoError(t, err)
	releaseSecond, err := limiter.reserveConverter("ch0")
	require.NoError(t, err)
	releaseFirst()
	_, err = limiter.reserveConverter("ch1")
	require.ErrorContains(t, err, "limit of 1 channels")
	releaseSecond()
	_, err = limiter.reserveConverter("ch1")
	require.NoError(t, err)
}
