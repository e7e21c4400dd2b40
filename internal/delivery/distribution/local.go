package distribution

import "time"

// On a regional node, the replica's hub passes items to the relay's hub by a call. Both then share the
// chunks, payloads and entries, which neither changes. The relay's requests still go through the network,
// so a stream of the replica is always locked before one of the relay.

// passLocally delivers outgoing and returns true if p is this node's relay. A status must not use it, because it locks no stream.
func (p *peer) passLocally(outgoing *item, now time.Time) bool {
	if p.relay == nil {
		return false
	}
	outgoing.size = len(outgoing.payload)
	p.hub.metrics.sentBytes[outgoing.itemType].Add(float64(outgoing.size))
	p.relay.hub.receiveItem(p.relay, outgoing, now)
	return true
}
