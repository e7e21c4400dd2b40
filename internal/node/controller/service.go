// Package controller runs the placement planners of a controller node, and has
// the management API's routes for placement.
//
// A controller is active for each region whose nodes send it their reports.
// Nodes prefer their own region's controllers and then those of the nearest
// regions, so a takeover needs no election and no registry.
package controller

import (
	"context"
	"net/http"
	"sync"

	"github.com/sobel-market/livedge/internal/control/placement"
	"github.com/sobel-market/livedge/internal/network/transport"
	"github.com/sobel-market/livedge/internal/node/planclient"
	"github.com/sobel-market/livedge/internal/node/service"
)

// reportQueueLength holds a few rounds of reports from a large region.
const reportQueueLength = 2048

// Service is the controller role.
type Service struct {
	env      *service.Environment
	metrics  *metrics
	timeline *timeline
	// activations has each region that needs a goroutine.
	activations chan *region

	mutex   sync.Mutex // guards regions
	regions map[string]*region
}

// New returns a controller that is active for no region.
func New(env *service.Environment) (*Service, error) {
	if err := placement.ValidateStrategy(env.Config.Testing.PlacementStrategy); err != nil {
		return nil, err
	}
	s := &Service{env: env, metrics: newMetrics(env.Metrics), timeline: newTimeline(), activations: make(chan *region, 1), regions: map[string]*region{}}
	env.Transport.Handle(planclient.KindReport, s.handleReport)
	transport.Serve(env.Transport, methodQuery, s.answerQuery)
	transport.Serve(env.Transport, methodCopyEvents, s.timeline.serveCopy)
	transport.Serve(env.Transport, methodListEvents, s.timeline.serveList)
	env.Ready("timeline", s.timeline.checkLoaded)
	env.Admin.HandleFunc("GET /debug/placement/problem", s.serveProblem)
	return s, nil
}

// Run plans until ctx ends.
func (s *Service) Run(ctx context.Context) error {
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() { s.timeline.copyFromPeers(ctx, s.env) })
	group.Go(func() { s.monitorNodes(ctx) })
	for {
		select {
		case <-ctx.Done():
			return nil
		case activated := <-s.activations:
			group.Go(func() {
				activated.run(ctx)
				s.metrics.forgetRegion(activated.name)
				s.mutex.Lock()
				defer s.mutex.Unlock()
				delete(s.regions, activated.name)
			})
		}
	}
}

func (s *Service) handleReport(from string, _, payload []byte) {
	node, isMember := s.env.Directory.Members().FindNode(from)
	if !isMember {
		return
	}
	s.env.Transport.Send(from, transport.Message{Kind: planclient.KindUpdate, Class: transport.Control})
	if len(payload) == 0 {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	target := s.regions[node.Region]
	if target == nil {
		target = newRegion(s.env, s.metrics, s.timeline, node.Region)
		select {
		case s.activations <- target:
			s.regions[node.Region] = target
		default:
			return // The next report activates the region.
		}
	}
	select {
	case target.reports <- encodedReport{from, payload}:
	default: // The node's next report replaces this one.
	}
}

func (s *Service) listRegions() []*region {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	regions := make([]*region, 0, len(s.regions))
	for _, active := range s.regions {
		regions = append(regions, active)
	}
	return regions
}

// serveProblem writes the solver's last input for the region in the query.
func (s *Service) serveProblem(writer http.ResponseWriter, request *http.Request) {
	for _, active := range s.listRegions() {
		if active.name != request.FormValue("region") {
			continue
		}
		if problem := active.encodeProblem(); problem != nil {
			_, _ = writer.Write(problem) // It fails only if the client has left.
			return
		}
	}
	http.Error(writer, "this controller is not active for the region in the parameter \"region\"", http.StatusNotFound)
}
