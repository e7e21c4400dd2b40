// Package transcoders spends the transcoding cores of a regional node, on the channels of any origin in its region.
package transcoders

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/sobel-market/livedge/internal/control/transcoding"
	"github.com/sobel-market/livedge/internal/ingest/transcoder"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/service"
	"github.com/sobel-market/livedge/internal/system/ffmpeg"
	"github.com/sobel-market/livedge/internal/system/threads"
)

const (
	// Without transcode_cores a node spends defaultCoreShare of its cores, and at least minDefaultCores.
	defaultCoreShare = 0.25
	minDefaultCores  = 0.5
	// RetryInterval is how often an origin repeats a request that was refused.
	RetryInterval = time.Second
	// claimLifetime is how long a refused request holds its rank.
	claimLifetime = RetryInterval * 3 / 2
)

var (
	// ErrPreempted ends a job whose cores another channel gains more from.
	ErrPreempted = errors.New("another channel gains more from the cores")
	errNoFFmpeg  = errors.New("transcoding needs ffmpeg, which is not in the node's PATH")
	errNoCores   = errors.New("transcode_cores is 0")
)

// Job is a running transcoder. One goroutine at a time calls the methods other than Wait.
type Job interface {
	// WritePicture never blocks.
	WritePicture(media.SourcePicture)
	// SetClaim replaces the claim of the request, except its Cores.
	SetClaim(transcoding.Claim)
	// Close frees the cores. The pictures that were written are still encoded.
	Close()
	// Wait returns once the last picture is passed on, with the cause unless that is Close.
	Wait() error
}

// Request asks for a transcoder.
type Request struct {
	transcoding.Claim
	Ladder transcoding.Ladder `json:"ladder"`
	// MayPreempt lets the node stop transcoders that are worth less.
	MayPreempt bool `json:"may_preempt,omitempty"`
}

// Service has the transcoders of one node.
type Service struct {
	env               *service.Environment
	cores             float64
	ratesByPopularity func() bool
	metrics           *metrics
	processes         sync.WaitGroup
	guests            guestTable

	// starting serializes the starts of processes. Origins take mutex with a channel locked, so that is never held during one.
	starting sync.Mutex

	mutex sync.Mutex // guards the fields below, and the claim of each job
	jobs  map[string]*localJob
	// refused has the latest claim of each channel that has not got cores.
	refused   map[string]refusedClaim
	isStopped bool
}

type refusedClaim struct {
	transcoding.Claim
	refusedAt time.Time
}

type localJob struct {
	*transcoder.Transcoder
	service   *Service
	claim     transcoding.Claim
	startedAt time.Time
}

// New returns a Service that rates claims by their gain, unless ratesByPopularity returns true.
func New(env *service.Environment, ratesByPopularity func() bool) *Service {
	s := &Service{env: env, ratesByPopularity: ratesByPopularity, metrics: newMetrics(env.Metrics), jobs: map[string]*localJob{}, refused: map[string]refusedClaim{}}
	if s.cores = max(defaultCoreShare*cmp.Or(env.Self.Capacity.CPUCores, float64(threads.GetLimit())), minDefaultCores); env.Config.TranscodeCores != nil {
		s.cores = *env.Config.TranscodeCores
	}
	s.metrics.declaredCores.Set(s.cores)
	s.serveGuests()
	return s
}

// Run ends every transcoder when ctx ends.
func (s *Service) Run(ctx context.Context) error {
	<-ctx.Done()
	s.starting.Lock()
	s.mutex.Lock()
	s.isStopped = true
	for _, job := range s.jobs {
		job.Kill(ctx.Err())
	}
	s.mutex.Unlock()
	s.starting.Unlock()
	s.processes.Wait()
	return nil
}

// checkAbility returns an error if the node can never transcode.
func (s *Service) checkAbility() error {
	if s.cores == 0 {
		return errNoCores
	} else if !ffmpeg.IsInstalled() {
		return errNoFFmpeg
	}
	return nil
}

// startLocally runs a transcoder if the allocation selects request.
func (s *Service) startLocally(request Request, handlePicture func(media.DerivedPicture)) (*localJob, error) {
	if err := s.checkAbility(); err != nil {
		return nil, err
	}
	job := &localJob{service: s, claim: request.Claim, startedAt: time.Now()}
	s.starting.Lock()
	defer s.starting.Unlock()
	err := s.makeRoom(request, job.startedAt)
	if err == nil {
		job.Transcoder, err = transcoder.Start(request.Ladder, handlePicture)
	}
	if err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.jobs[request.Channel] = job
	s.metrics.observeJobs(s.jobs)
	s.processes.Go(func() {
		s.metrics.observeExit(job.Wait())
		job.releaseCores()
	})
	return job, nil
}

// makeRoom stops the transcoders that request replaces, or returns why it gets no cores.
func (s *Service) makeRoom(request Request, now time.Time) error {
	strategy := transcoding.RateByGain
	if s.ratesByPopularity() {
		strategy = transcoding.RateByPopularity
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isStopped {
		return errors.New("the node is stopping")
	} else if earlier := s.jobs[request.Channel]; earlier != nil {
		s.stopJob(earlier, errors.New("the channel has started another transcoder"))
	}
	maps.DeleteFunc(s.refused, func(_ string, claim refusedClaim) bool { return now.Sub(claim.refusedAt) > claimLifetime })
	s.refused[request.Channel] = refusedClaim{request.Claim, now}
	var candidates []transcoding.Candidate
	for _, claim := range s.refused {
		candidates = append(candidates, transcoding.Candidate{Claim: claim.Claim})
	}
	freeCores := s.cores
	for _, job := range s.jobs {
		candidates, freeCores = append(candidates, transcoding.Candidate{Claim: job.claim, IsRunning: true, RunTime: now.Sub(job.startedAt)}), freeCores-job.claim.Cores
	}
	selected := transcoding.Allocate(s.cores, candidates, strategy)
	if request.Cores > s.cores {
		return fmt.Errorf("the transcoder needs %.2f cores, and transcode_cores is %g", request.Cores, s.cores)
	} else if !selected[request.Channel] || request.Cores > freeCores && !request.MayPreempt {
		return fmt.Errorf("other channels gain more from the %g cores of transcode_cores", s.cores)
	}
	for _, candidate := range slices.Backward(candidates) {
		if candidate.IsRunning && !selected[candidate.Channel] && request.Cores > freeCores {
			s.stopJob(s.jobs[candidate.Channel], ErrPreempted)
			freeCores += candidate.Cores
		}
	}
	delete(s.refused, request.Channel)
	return nil
}

// withdrawClaim forgets the refused request of a channel that has got cores elsewhere.
func (s *Service) withdrawClaim(channel string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.refused, channel)
}

// stopJob requires s.mutex.
func (s *Service) stopJob(job *localJob, cause error) {
	job.Kill(cause)
	delete(s.jobs, job.claim.Channel)
}

func (j *localJob) releaseCores() {
	s := j.service
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.jobs[j.claim.Channel] == j {
		delete(s.jobs, j.claim.Channel)
	}
	s.metrics.observeJobs(s.jobs)
}

func (j *localJob) SetClaim(claim transcoding.Claim) {
	j.service.mutex.Lock()
	defer j.service.mutex.Unlock()
	claim.Channel, claim.Cores = j.claim.Channel, j.claim.Cores
	j.claim = claim
}

func (j *localJob) Close() {
	j.Transcoder.Close()
	j.releaseCores()
}
