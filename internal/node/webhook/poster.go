package webhook

import (
	"context"
	"time"

	"github.com/sobel-market/livedge/internal/node/service"
)

// Poster delivers the notifications of a node that has no Outbox.
type Poster struct{ sender *sender }

// NewPoster registers the node's webhook metrics.
func NewPoster(env *service.Environment) *Poster { return &Poster{newSender(env)} }

// Deliver posts notification until the receiver accepts it, it is older than MaxAge, or ctx ends.
func (p *Poster) Deliver(ctx context.Context, notification Notification) {
	for backoff := firstBackoff; ctx.Err() == nil; backoff = min(2*backoff, maxBackoff) {
		target, _ := p.sender.findTarget(ctx)
		if target.URL == "" {
			return
		}
		failure := p.sender.post(ctx, target, notification)
		if failure == "" {
			return
		}
		if p.sender.env.Transport.Now().Sub(notification.Time) > MaxAge {
			p.sender.discard(notification, failure)
			return
		}
		select {
		case <-time.After(backoff):
		case <-ctx.Done():
		}
	}
}
