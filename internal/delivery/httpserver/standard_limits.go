package httpserver

import "sync"

// privateOutput applies maxPrivateBytes to the goroutines of one connection of net/http.
type privateOutput struct {
	// changed is signaled when unsentBytes falls. Its lock guards that, and serializes the Polls of responses that have not started.
	changed     *sync.Cond
	unsentBytes int
}

// pollFirst is Poll for a response that has not started. It waits while the connection is at its limit, which
// every write's deadline ends. The caller passes the result to release once it has written output.
func (p *privateOutput) pollFirst(exchange Exchange, output *Output) (heldBytes int) {
	p.changed.L.Lock()
	defer p.changed.L.Unlock()
	for p.unsentBytes >= maxPrivateBytes {
		p.changed.Wait()
	}
	if exchange.Poll(output); output.isPrivate {
		heldBytes = output.size
	}
	p.unsentBytes += heldBytes
	return heldBytes
}

func (p *privateOutput) release(heldBytes int) {
	if heldBytes > 0 {
		p.changed.L.Lock()
		defer p.changed.L.Unlock()
		p.unsentBytes -= heldBytes
		p.changed.Broadcast()
	}
}
