package ingest

import (
	"context"
	"sync"
	"time"

	"github.com/sobel-market/livedge/internal/control/transcoding"
	"github.com/sobel-market/livedge/internal/network/transport"
	"github.com/sobel-market/livedge/internal/node/service"
	"github.com/sobel-market/livedge/internal/node/transcoders"
	"github.com/sobel-market/livedge/internal/system/periodic"
)

// The count of underserved viewers travels with the edges' subscriptions to the replicas that feed them, and from those to the origin.
const (
	methodReportAudiences = "ingest.ReportAudiences"
	// A replica looks for a first underserved viewer every audiencePollInterval, and reports the others every audienceReportInterval.
	audiencePollInterval   = 50 * time.Millisecond
	audienceReportInterval = time.Second
	// placementStatusTimeout is how long a channel's placement waits for its origin.
	placementStatusTimeout = 2 * time.Second
)

// AudienceSource has the audiences that this node's replicas feed. *relay.Service implements it.
type AudienceSource interface {
	// ListAudiences returns those with an underserved viewer, or all.
	ListAudiences(includesServed bool) map[string]transcoding.Audience
	// CountNewDemands returns how often a channel has got its first underserved viewer.
	CountNewDemands() uint64
}

// EnableTranscoding makes the shows of this node use pool. It returns a function to run, which reports audiences to their origins.
// ratesByPopularity reports whether the baseline strategy is in force, under which every watched channel asks for a transcoder.
func (s *Service) EnableTranscoding(pool *transcoders.Service, audiences AudienceSource, ratesByPopularity func() bool) func(context.Context) error {
	s.transcoders, s.ratesByPopularity = pool, ratesByPopularity
	transport.Serve(s.env.Transport, methodReportAudiences, s.serveReportAudiences)
	return func(ctx context.Context) error {
		var calls sync.WaitGroup
		defer calls.Wait()
		var reportedAt time.Time
		var reportedCount uint64
		periodic.Run(ctx, audiencePollInterval, func() {
			if count := audiences.CountNewDemands(); count != reportedCount || time.Since(reportedAt) >= audienceReportInterval {
				reportedAt, reportedCount = time.Now(), count
				for origin, report := range s.groupByOrigin(audiences.ListAudiences(ratesByPopularity())) {
					calls.Go(func() {
						ctx, cancel := context.WithTimeout(ctx, audienceReportInterval)
						defer cancel()
						// The next report replaces a lost one, and an origin of an earlier release takes none.
						_, _ = transport.Call[map[string]transcoding.Audience, struct{}](ctx, s.env.Transport, origin, methodReportAudiences, report)
					})
				}
			}
		})
		return nil
	}
}

func (s *Service) groupByOrigin(audiences map[string]transcoding.Audience) map[string]map[string]transcoding.Audience {
	reports := map[string]map[string]transcoding.Audience{}
	for channel, audience := range audiences {
		if origin, _ := s.replicas.FindOrigin(channel); origin != "" {
			if reports[origin] == nil {
				reports[origin] = map[string]transcoding.Audience{}
			}
			reports[origin][channel] = audience
		}
	}
	return reports
}

func (s *Service) serveReportAudiences(_ context.Context, from string, audiences map[string]transcoding.Audience) (struct{}, error) {
	for channel, audience := range audiences {
		s.withShow(channel, func(show *show) {
			show.transcoding.demand.AddReport(from, audience, time.Now())
			show.superviseTranscoder()
		})
	}
	return struct{}{}, nil
}

// GetTranscodingStatus asks the channel's origin, from any node.
func GetTranscodingStatus(ctx context.Context, env *service.Environment, channel string) transcoding.Status {
	ctx, cancel := context.WithTimeout(ctx, placementStatusTimeout)
	defer cancel()
	record := env.Directory.GetChannelRecord(channel)
	status := transcoding.Status{Mode: record.GetTranscodeMode(), State: transcoding.StateUnknown}
	switch show, err := GetShowStatus(ctx, env, channel); {
	case err != nil:
		status.Reason = "the origin does not answer"
	case show.Transcoding != nil:
		return *show.Transcoding
	case show.Origin == "":
		status.State, status.Reason = transcoding.StateIdle, "the channel has no origin"
	default:
		status.Reason = "the origin is of an earlier release"
	}
	return status
}
