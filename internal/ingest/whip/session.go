package whip

import (
	"errors"
	"io"
	"sync"
	"sync/atomic"

	"github.com/pion/webrtc/v4"

	"github.com/sobel-market/livedge/internal/ingest/opus"
	"github.com/sobel-market/livedge/internal/ingest/source"
	"github.com/sobel-market/livedge/internal/system/ffmpeg"
)

// session is one WHIP session. It implements source.Connection.
type session struct {
	*source.Queue
	server         *Server
	channel, offer string
	// responses takes the first result of Accept and Close.
	responses chan response
	// ended is closed when the host or the gateway ends the session.
	ended     chan struct{}
	markEnded func()

	// Accept sets peer, and releaseConverter if the offer has audio.
	peer             *webrtc.PeerConnection
	releaseConverter func()
	streams          streamTable
	clock            sessionClock
	layers           layerSet
	hasAudioTrack    atomic.Bool
	videoTrackCount  atomic.Int32
	// tracks is read-locked while a track is received.
	tracks   sync.RWMutex
	isClosed bool
	closer   sync.WaitGroup
}

// response is the answer to an offer, or its refusal.
type response struct {
	answer string
	err    error
}

func newSession(server *Server, channel, offer string) *session {
	s := &session{Queue: source.NewQueue(), server: server, channel: channel, offer: offer, responses: make(chan response, 1), ended: make(chan struct{})}
	s.markEnded, s.layers.write = sync.OnceFunc(func() { close(s.ended) }), s.WritePacket
	s.streams.refuse = func(reason error) {
		s.Finish(reason)
		s.markEnded()
	}
	return s
}

func (s *session) Accept() error {
	offered, err := inspectOffer(s.offer)
	if err != nil {
		return offerError{err}
	}
	s.ExpectTracks(offered.videoTrackCount)
	if offered.hasAudio {
		if !ffmpeg.IsInstalled() {
			return opus.ErrNoFFmpeg
		} else if s.releaseConverter, err = s.server.converters.reserveConverter(s.channel); err != nil {
			return err
		}
		s.ExpectTracks(offered.videoTrackCount + 1)
	}
	if s.peer, err = s.server.newPeerConnection(&s.streams); err != nil {
		return err
	}
	s.hasAudioTrack.Store(!offered.hasAudio)
	s.closer.Go(s.closeMediaWhenEnded)
	s.peer.OnTrack(func(track *webrtc.TrackRemote, receiver *webrtc.RTPReceiver) {
		s.tracks.RLock()
		defer s.tracks.RUnlock()
		if !s.isClosed {
			s.receiveTrack(track, receiver)
		}
	})
	s.peer.OnConnectionStateChange(func(state webrtc.PeerConnectionState) {
		if state == webrtc.PeerConnectionStateFailed || state == webrtc.PeerConnectionStateClosed {
			s.markEnded()
		}
	})
	answer, err := answerOffer(s.peer, s.offer)
	if err == nil {
		s.respond(response{answer: answer})
	}
	return err
}

// closeMediaWhenEnded finishes the queue after the last packets of every track.
func (s *session) closeMediaWhenEnded() {
	<-s.ended
	_ = s.peer.Close() // The host learns of it by a DTLS alert, or by its own timeout.
	s.tracks.Lock()
	defer s.tracks.Unlock()
	s.isClosed = true
	s.Finish(io.EOF)
}

func (s *session) respond(result response) {
	select {
	case s.responses <- result:
	default:
	}
}

func (s *session) Interrupt() { s.markEnded() }

func (s *session) Close(reason error) {
	if reason == nil {
		reason = errors.New("the session has ended")
	}
	s.respond(response{err: reason})
	s.Finish(io.EOF)
	s.markEnded()
	if s.closer.Wait(); s.releaseConverter != nil {
		s.releaseConverter()
	}
}
