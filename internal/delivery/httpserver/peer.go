package httpserver

import "time"

// Peer is the other end of a TCP connection. A client that compares it with its own end learns whether a proxy is between them.
type Peer struct {
	// Port and MinRoundTrip are 0 if they are unknown.
	Port int
	// MinRoundTrip, unlike the smoothed round trip, includes no queue and no delayed acknowledgement.
	MinRoundTrip time.Duration
}

// peerDescriber is a Socket that knows more of its Peer than Measure tells.
type peerDescriber interface{ describePeer() Peer }

// DescribePeer costs two system calls.
func DescribePeer(socket Socket) Peer {
	if describer, isDescriber := socket.(peerDescriber); isDescriber {
		return describer.describePeer()
	}
	return Peer{MinRoundTrip: socket.Measure().RoundTrip}
}
