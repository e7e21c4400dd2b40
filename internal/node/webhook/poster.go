package webhook

import (
	"context"
	"time"

	"github.com/sobel-market/livedge/internal/node/service"
)

// Poster delivers the notifications that are not in an Outbox.
type Poster struct{ sender *sender }

// NewPoster registers the node's webhook metrics.
func NewPoster(env *service.Environment) *Poster { return &Poster{newSender(env)} }

// TryDelivery makes one attempt to post notification. It returns false if that must be repeated, which ends at maxAge.
func (p *Poster) TryDelivery(ctx context.Context, notification Notification, maxAge time.Duration) (isSettled bool) {
	target, isKnown := p.sender.findTarget(ctx)
	if target.URL == "" {
		return isKnown
	}
	failure := p.sender.post(ctx, target, notification)
	if failure != "" && ctx.Err() == nil && p.sender.env.Transport.Now().Sub(notification.Time) > maxAge {
		p.sender.discard(notification, failure)
		return true
	}
	return failure == ""
}

// Deliver posts notification until the receiver accepts it, it is older than maxRetryAge, or ctx ends.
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
		if p.sender.env.Transport.Now().Sub(notification.Time) > maxRetryAge {
			p.sender.discard(notification, failure)
			return
		}
		select {
		case <-time.After(backoff):
		case <-ctx.Done():
		}
	}
}
