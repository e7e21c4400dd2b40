package client

import (
	"context"
	"slices"

	"github.com/sobel-market/livedge/internal/ingest/timing"
	"github.com/sobel-market/livedge/internal/protocol/publish"
)

// Flush waits until every written frame is acknowledged or has expired, and leaves p open.
// It is for a host whose encoder has stopped and may start again: the origin cuts its last part at once.
func (p *Publisher) Flush(ctx context.Context) error {
	request := &publish.Finish{}
	p.mutex.Lock()
	if p.emptied == nil {
		p.emptied = make(chan struct{})
	}
	emptied := p.emptied
	p.flushRequest = request
	p.startDrain()
	p.mutex.Unlock()
	defer func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if p.flushRequest == request {
			p.flushRequest = nil
		}
	}()
	return p.waitForDrain(ctx, emptied)
}

// RemoveTracks undoes every call of Configure, for an encoder that restarts with new timestamps.
// The written frames are still sent. A track that is not configured again ends at the discontinuity.
func (p *Publisher) RemoveTracks() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.releaseAllFrames()
	p.intake.estimator = timing.Estimator[queuedFrame]{}
	for track, config := range p.intake.configs {
		if config != nil {
			p.intake.configs[track] = &TrackConfig{Track: Track(track)}
		}
	}
	p.releaseAllFrames()
}

// ListReplicaURLs returns the URLs of the channel's replicas, or nil until a node has named them.
// They can follow PublisherOptions.URLs of a later Publisher, in case those nodes are lost.
func (p *Publisher) ListReplicaURLs() []string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(p.replicaURLs), func(url string) bool {
		_, err := parsePublishURL(url)
		return err != nil
	})
}
