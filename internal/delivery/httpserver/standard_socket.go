package httpserver

import (
	"net"
	"sync"
)

// exclusiveSocket is the Socket of a connection of net/http. It tunes the connection only while that has one request.
type exclusiveSocket struct {
	Socket
	remoteAddress net.Addr

	mutex        sync.Mutex // guards the fields below
	requestCount int
	isPaced      bool
}

// countRequest adds change to the requests in progress, and removes the pacing limit.
func (s *exclusiveSocket) countRequest(change int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.requestCount += change; s.isPaced {
		s.isPaced = false
		s.Socket.LimitPacingRate(0)
	}
}

func (s *exclusiveSocket) RestartCongestionControl() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.requestCount == 1 {
		s.Socket.RestartCongestionControl()
	}
}

func (s *exclusiveSocket) LimitPacingRate(bitrate int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.requestCount == 1 {
		s.isPaced = bitrate > 0
		s.Socket.LimitPacingRate(bitrate)
	}
}

func (s *exclusiveSocket) describePeer() Peer {
	peer := DescribePeer(s.Socket)
	if address, isTCP := s.remoteAddress.(*net.TCPAddr); isTCP {
		peer.Port = address.Port
	}
	return peer
}
