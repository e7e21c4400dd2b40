package transport

import (
	"time"

	"github.com/sobel-market/livedge/internal/system/periodic"
)

const (
	authorityCheckInterval = time.Second
	// replacementTimeout is how long a connection outlasts the authority of its handshake. A peer
	// that has a new certificate replaces the connection in that time, so a rotation silences no link.
	replacementTimeout = 2 * time.Second
)

// monitorAuthorities ends each connection whose peer's authority has left the CA file.
func (t *Transport) monitorAuthorities() {
	periodic.Run(t.lifetime, authorityCheckInterval, func() {
		authorities := t.identity.GetAuthorities()
		for _, value := range t.connections.Range {
			if open := value.(*connection); open.authorities != authorities {
				if open.authorities = authorities; t.identity.VerifyChain(open.tls.ConnectionState().PeerCertificates) != nil {
					open.startReplacement()
				}
			}
		}
	})
}

func (c *connection) startReplacement() {
	p := c.peer
	p.mutex.Lock()
	now := p.transport.clock.Monotonic()
	defer p.unlock(now)
	c.needsReplacement = true
	p.link.Watch(now)
	time.AfterFunc(replacementTimeout, func() { p.closeConnection(c) })
}
