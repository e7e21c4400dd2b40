package capacity

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"

	"github.com/pion/ice/v4"
	"github.com/pion/rtp/codecs"
	"github.com/pion/webrtc/v4"
)

// watchWebRTC receives the video of channel by WHEP until ctx ends. WebRTC has no AAC, so the viewer gets no audio.
func (a *audience) watchWebRTC(ctx context.Context, channel *watchedChannel) error {
	var settings webrtc.SettingEngine
	settings.SetIncludeLoopbackCandidate(true)
	settings.SetIPFilter(net.IP.IsLoopback)
	settings.SetICEMulticastDNSMode(ice.MulticastDNSModeDisabled)
	settings.SetNetworkTypes([]webrtc.NetworkType{webrtc.NetworkTypeUDP4})
	peer, err := webrtc.NewAPI(webrtc.WithSettingEngine(settings)).NewPeerConnection(webrtc.Configuration{})
	if err != nil {
		return err
	}
	defer peer.Close()
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	peer.OnTrack(func(track *webrtc.TrackRemote, _ *webrtc.RTPReceiver) { stop(a.readPictures(track, channel)) })
	peer.OnConnectionStateChange(func(state webrtc.PeerConnectionState) {
		if state == webrtc.PeerConnectionStateFailed {
			stop(errors.New("the WebRTC connection has failed"))
		}
	})
	if err := negotiateSession(ctx, peer, "http://"+a.endpoint.plainAddress+"/live/"+channel.name+"/whep"); err != nil {
		return err
	}
	<-ctx.Done()
	return context.Cause(ctx)
}

func negotiateSession(ctx context.Context, peer *webrtc.PeerConnection, url string) error {
	if _, err := peer.AddTransceiverFromKind(webrtc.RTPCodecTypeVideo, webrtc.RTPTransceiverInit{Direction: webrtc.RTPTransceiverDirectionRecvonly}); err != nil {
		return err
	}
	offer, err := peer.CreateOffer(nil)
	if err != nil {
		return err
	}
	gathered := webrtc.GatheringCompletePromise(peer)
	if err := peer.SetLocalDescription(offer); err != nil {
		return err
	}
	<-gathered
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, strings.NewReader(peer.LocalDescription().SDP))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/sdp")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusCreated {
		return errors.Join(fmt.Errorf("WHEP status %d, expected 201: %.80s", response.StatusCode, answer), err)
	}
	return peer.SetRemoteDescription(webrtc.SessionDescription{Type: webrtc.SDPTypeAnswer, SDP: string(answer)})
}

// readPictures checks each picture from the first whole one on. A lost packet is an error.
func (a *audience) readPictures(track *webrtc.TrackRemote, channel *watchedChannel) error {
	frames, depacketizer := &channel.tracks[1].frames, codecs.H264Packet{IsAVC: true}
	var received frameRun
	var accessUnit []byte
	var nextSequenceNumber uint16
	for hasStarted := false; ; {
		packet, _, err := track.ReadRTP()
		if err != nil {
			return err
		} else if hasStarted && packet.SequenceNumber != nextSequenceNumber {
			return fmt.Errorf("RTP packet %d arrived, expected %d", packet.SequenceNumber, nextSequenceNumber)
		}
		if nextSequenceNumber = packet.SequenceNumber + 1; !hasStarted {
			hasStarted = packet.Marker
			continue
		}
		units, err := depacketizer.Unmarshal(packet.Payload)
		if accessUnit = append(accessUnit, units...); err != nil {
			return err
		} else if !packet.Marker {
			continue
		}
		frame, err := frames.verifyFrame(accessUnit)
		if accessUnit = accessUnit[:0]; err != nil {
			return err
		} else if err := frames.extendRun(&received, frame); err != nil {
			// MediaMTX drops the frames of a reader that it cannot serve in time, which is overload and not wrong content.
			return errors.New(err.Error())
		}
		a.recorder.recordDelivery(frame.sendTime)
	}
}
