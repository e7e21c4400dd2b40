package whip

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/pion/ice/v4"
	"github.com/pion/interceptor"
	"github.com/pion/sdp/v3"
	"github.com/pion/webrtc/v4"

	"github.com/sobel-market/livedge/internal/ingest/opus"
	"github.com/sobel-market/livedge/internal/media"
)

const (
	// silenceTimeout is how long a host may send nothing, not even an ICE consent check.
	silenceTimeout = 10 * time.Second
	resolveTimeout = 2 * time.Second
	// startBitrateParameter makes Chromium start at 2.5 Mbit/s and its full resolution, and not at 300 kbit/s.
	startBitrateParameter = ";x-google-start-bitrate=2500"
)

// h264Profiles are Constrained Baseline, Baseline, Main, Constrained High and High. The level is not compared.
var h264Profiles = []string{"42e01f", "42001f", "4d001f", "640c1f", "64001f"}

// offerError is a refusal for the content of an offer.
type offerError struct{ error }

// offeredMedia is what an offer sends.
type offeredMedia struct {
	hasAudio bool
	// videoTrackCount counts each simulcast layer.
	videoTrackCount int
}

func inspectOffer(offer string) (offered offeredMedia, err error) {
	var description sdp.SessionDescription
	if err := description.UnmarshalString(offer); err != nil {
		return offered, fmt.Errorf("parse the SDP offer: %w", err)
	}
	for _, section := range description.MediaDescriptions {
		var codecs []string
		isSending, layerCount := true, 0
		for _, attribute := range section.Attributes {
			switch _, value, _ := strings.Cut(attribute.Value, " "); attribute.Key {
			case "rtpmap":
				name, _, _ := strings.Cut(value, "/")
				codecs = append(codecs, strings.ToUpper(name))
			case "rid":
				layerCount++
			case "recvonly", "inactive":
				isSending = false
			}
		}
		slices.Sort(codecs)
		switch kind, names := section.MediaName.Media, strings.Join(slices.Compact(codecs), ", "); {
		case !isSending:
		case kind == "audio" && !slices.Contains(codecs, "OPUS"):
			return offered, fmt.Errorf("the offer has the audio codecs %.200s, expected Opus", names)
		case kind == "video" && !slices.Contains(codecs, "H264"):
			return offered, fmt.Errorf("the offer has the video codecs %.200s, expected H.264", names)
		case kind == "audio":
			offered.hasAudio = true
		case kind == "video":
			offered.videoTrackCount += max(layerCount, 1)
		}
	}
	if !offered.hasAudio && offered.videoTrackCount == 0 {
		return offered, errors.New("the offer sends neither audio nor video")
	} else if offered.videoTrackCount > media.MaxRenditions {
		return offered, fmt.Errorf("the offer has %d video layers, and the limit is %d", offered.videoTrackCount, media.MaxRenditions)
	}
	return offered, nil
}

// newPeerConnection returns an ICE-lite peer whose candidates are the addresses of s.host.
func (s *Server) newPeerConnection(streams *streamTable) (*webrtc.PeerConnection, error) {
	ctx, cancel := context.WithTimeout(context.Background(), resolveTimeout)
	defer cancel()
	addresses, err := net.DefaultResolver.LookupHost(ctx, s.host)
	if err != nil {
		return nil, fmt.Errorf("resolve the host of ingest_url: %w", err)
	}
	var settings webrtc.SettingEngine
	settings.SetLite(true)
	settings.SetICEUDPMux(s.mux)
	settings.SetIncludeLoopbackCandidate(true)
	settings.SetICEMulticastDNSMode(ice.MulticastDNSModeDisabled)
	settings.SetNetworkTypes([]webrtc.NetworkType{webrtc.NetworkTypeUDP4, webrtc.NetworkTypeUDP6})
	settings.SetICETimeouts(silenceTimeout/2, silenceTimeout/2, silenceTimeout/5)
	// A retransmission without RTX has its old sequence number.
	settings.SetSRTPReplayProtectionWindow(maxWaitingPackets)
	settings.LoggerFactory, settings.BufferFactory = silentLoggers, streams.newBuffer
	engine, interceptors := &webrtc.MediaEngine{}, &interceptor.Registry{}
	if err := errors.Join(
		settings.SetICEAddressRewriteRules(webrtc.ICEAddressRewriteRule{External: addresses, AsCandidateType: webrtc.ICECandidateTypeHost, Mode: webrtc.ICEAddressRewriteReplace}),
		registerCodecs(engine),
		webrtc.ConfigureRTCPReports(interceptors),
		webrtc.ConfigureSimulcastExtensionHeaders(engine),
		webrtc.ConfigureTWCCSender(engine, interceptors),
	); err != nil {
		return nil, err
	}
	engine.RegisterFeedback(webrtc.RTCPFeedback{Type: webrtc.TypeRTCPFBNACK}, webrtc.RTPCodecTypeVideo)
	engine.RegisterFeedback(webrtc.RTCPFeedback{Type: webrtc.TypeRTCPFBNACK, Parameter: "pli"}, webrtc.RTPCodecTypeVideo)
	// It is last, so that the others also count the retransmissions that it takes.
	interceptors.Add(streams)
	return webrtc.NewAPI(webrtc.WithSettingEngine(settings), webrtc.WithMediaEngine(engine), webrtc.WithInterceptorRegistry(interceptors)).
		NewPeerConnection(webrtc.Configuration{})
}

func registerCodecs(engine *webrtc.MediaEngine) error {
	register := func(kind webrtc.RTPCodecType, payloadType int, capability webrtc.RTPCodecCapability) error {
		return engine.RegisterCodec(webrtc.RTPCodecParameters{RTPCodecCapability: capability, PayloadType: webrtc.PayloadType(payloadType)}, kind)
	}
	err := register(webrtc.RTPCodecTypeAudio, 111, webrtc.RTPCodecCapability{MimeType: webrtc.MimeTypeOpus, ClockRate: opus.SampleRate, Channels: 2})
	for index, profile := range h264Profiles {
		payloadType := 96 + 2*index
		err = errors.Join(err,
			register(webrtc.RTPCodecTypeVideo, payloadType, webrtc.RTPCodecCapability{
				MimeType: webrtc.MimeTypeH264, ClockRate: media.VideoTimescale, SDPFmtpLine: "level-asymmetry-allowed=1;packetization-mode=1;profile-level-id=" + profile,
			}),
			register(webrtc.RTPCodecTypeVideo, payloadType+1, webrtc.RTPCodecCapability{
				MimeType: webrtc.MimeTypeRTX, ClockRate: media.VideoTimescale, SDPFmtpLine: fmt.Sprint("apt=", payloadType),
			}))
	}
	return err
}

// answerOffer returns the answer with all its candidates.
func answerOffer(peer *webrtc.PeerConnection, offer string) (string, error) {
	if err := peer.SetRemoteDescription(webrtc.SessionDescription{Type: webrtc.SDPTypeOffer, SDP: offer}); err != nil {
		return "", offerError{fmt.Errorf("apply the SDP offer: %w", err)}
	}
	gathered := webrtc.GatheringCompletePromise(peer)
	answer, err := peer.CreateAnswer(nil)
	if err == nil {
		err = peer.SetLocalDescription(answer)
	}
	if err != nil {
		return "", offerError{fmt.Errorf("answer the SDP offer: %w", err)}
	}
	<-gathered
	return strings.ReplaceAll(peer.LocalDescription().SDP, "packetization-mode=1", "packetization-mode=1"+startBitrateParameter), nil
}
