package shows

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/service"
	"github.com/sobel-market/livedge/internal/storage/catalog"
	"github.com/sobel-market/livedge/internal/system/periodic"
)

// Samples go from an edge to a regional node of its region, and from there to each channel's cataloger. Links thus do not grow with the product of edges and regional nodes.

const (
	edgeReportInterval = 3 * time.Second
	audienceTimeout    = 5 * time.Second
	// maxSampleAge is how long a sample waits for a node that can take it, and so how long the other samples of its second are remembered.
	maxSampleAge = 2 * time.Minute
)

// sampleBatch has samples by channel and Unix second.
type sampleBatch map[string]map[int64]*catalog.Sample

func (b sampleBatch) add(channel string, second int64, sample *catalog.Sample) {
	if b[channel] == nil {
		b[channel] = map[int64]*catalog.Sample{}
	}
	if b[channel][second] == nil {
		b[channel][second] = &catalog.Sample{}
	}
	b[channel][second].Add(sample)
}

type audienceRequest struct {
	Samples sampleBatch `json:"samples"`
	// IsForwarded is true for the second hop, after which the receiver keeps the samples.
	IsForwarded bool `json:"forwarded,omitempty"`
}

// AudienceRelay collects samples and passes them on. A sample whose call fails is dropped, since it may have been counted.
type AudienceRelay struct {
	env *environment

	mutex   sync.Mutex // guards pending
	pending sampleBatch
}

// NewAudienceRelay returns the relay of an edge node.
func NewAudienceRelay(env *service.Environment) *AudienceRelay {
	return &AudienceRelay{env: newEnvironment(env)}
}

// Add adds what the node has measured of channel in a Unix second.
func (r *AudienceRelay) Add(channel string, second int64, sample *catalog.Sample) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.pending == nil {
		r.pending = sampleBatch{}
	}
	r.pending.add(channel, second, sample)
}

func (r *AudienceRelay) addBatch(batch sampleBatch) {
	oldest := r.env.Transport.Now().Add(-maxSampleAge).Unix()
	for channel, samples := range batch {
		for second, sample := range samples {
			if second >= oldest && sample != nil {
				r.Add(channel, second, sample)
			}
		}
	}
}

func (r *AudienceRelay) takeBatch() (batch sampleBatch) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	batch, r.pending = r.pending, nil
	return batch
}

// Run sends an edge's samples until ctx ends.
func (r *AudienceRelay) Run(ctx context.Context) {
	periodic.Run(ctx, edgeReportInterval, func() { r.Flush(ctx) })
}

// Flush sends an edge's samples to the nearest regional node that is not silent.
func (r *AudienceRelay) Flush(ctx context.Context) {
	batch := r.takeBatch()
	if len(batch) == 0 {
		return
	}
	for _, node := range r.env.Directory.Members().ByDistance(cluster.RoleRegional, r.env.Self.Region, r.env.Self.Name) {
		if !r.env.Transport.Peer(node.Name).Silent {
			r.send(ctx, node.Name, audienceRequest{Samples: batch})
			return
		}
	}
	r.addBatch(batch)
}

func (r *AudienceRelay) send(ctx context.Context, name string, request audienceRequest) {
	ctx, cancel := context.WithTimeout(ctx, audienceTimeout)
	defer cancel()
	_, _ = call(ctx, r.env, name, methodAudience, request)
}

// forwardAudience sends the samples that edges have sent to this node to the catalogers.
func (s *Service) forwardAudience(ctx context.Context) {
	batches := map[string]sampleBatch{}
	for channel, samples := range s.audience.takeBatch() {
		if record, found := s.env.Directory.FindChannel(channel); found && len(record.Replicas) > 0 {
			cataloger := orderReplicas(s.env, record.Replicas)[0]
			if batches[cataloger] == nil {
				batches[cataloger] = sampleBatch{}
			}
			batches[cataloger][channel] = samples
		}
	}
	var calls sync.WaitGroup
	for name, batch := range batches {
		calls.Go(func() { s.audience.send(ctx, name, audienceRequest{batch, true}) })
	}
	calls.Wait()
}

func (s *Service) handleAudience(_ context.Context, request audienceRequest) ([]byte, error) {
	if !request.IsForwarded {
		s.audience.addBatch(request.Samples)
		return nil, nil
	}
	for id, samples := range request.Samples {
		if record, found := s.env.Directory.FindChannel(id); found {
			s.requireChannel(newChannelKey(record)).audience.addBatch(sampleBatch{id: samples})
		}
	}
	return nil, nil
}

// applySamples adds the samples that have arrived to their shows. The catalog must be up to date, and the mutex held.
func (c *channel) applySamples() {
	c.applyPeerAudience()
	for second, sample := range c.audience.takeBatch()[c.key.ID] {
		// A player that changes edges, as many try during a hold, is at two for a moment. So a peak lasts for two seconds, and has no viewers on hold.
		c.viewerCounts[second] += sample.CountViewers() - sample.Viewers[media.TrackIndex]
		viewerCount := min(c.viewerCounts[second], max(c.viewerCounts[second-1], c.viewerCounts[second+1]))
		if show := c.catalog.AddSample(time.Unix(second, 0), sample, viewerCount); show != nil {
			c.hasChanged, c.hasNewAudience, c.isUrgent = true, true, c.isUrgent || show.HasEnded
		}
	}
	oldest := c.service.now().Add(-maxSampleAge).Unix()
	maps.DeleteFunc(c.viewerCounts, func(second int64, _ int) bool { return second < oldest })
}

func (r *AudienceRelay) hasPending() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(r.pending) > 0
}
