package ingest

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/transcoding"
	"github.com/sobel-market/livedge/internal/ingest/timeline"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/transcoders"
)

const (
	// transcoderTimeout is how long a transcoder may owe a picture before it is replaced.
	transcoderTimeout = 3 * time.Second
	// A transcoder that fails before its renditions were present for minHealthyTime doubles the delay of the next, up to maxRestartDelay.
	minHealthyTime  = time.Second
	maxRestartDelay = 5 * time.Minute
	// minLadderLifetime is the least time between two restarts for a source whose bitrate, size or frame rate drifts.
	minLadderLifetime = 5 * time.Second
)

var reasonLowBitrate = fmt.Sprintf("the host's lowest rendition has at most %d kbit/s", transcoding.MinAutoBitrate/1000)

// transcodingStage is the state of a show's one transcoder. Its times are on the monotonic clock.
type transcodingStage struct {
	demand transcoding.DemandMeter
	// job is nil unless a transcoder is running or being placed.
	job *transcodingJob
	// status has the outcome of the latest attempt, which is repeated at retryAt.
	status       transcoding.Status
	retryAt      time.Time
	restartDelay time.Duration
	// failedSession is that of the source of the latest failure. Another one is tried at once.
	failedSession uint64
}

type transcodingJob struct {
	// Job and run are nil while the transcoder is being placed.
	transcoders.Job
	run    *timeline.TranscoderRun
	ladder transcoding.Ladder
	// liveSince is when its renditions were first present, or zero.
	startedAt, liveSince time.Time
}

// planTranscoder returns the ladder that the show needs now, or the reason for none.
func (s *show) planTranscoder(mode cluster.TranscodeMode) (ladder transcoding.Ladder, reason string) {
	stage := &s.transcoding
	source, hasSource := s.cutter.DescribeSource()
	isRunning := stage.job != nil
	// The measured bitrate of a running transcoder's source may fall for a while.
	isLowEnough := mode == cluster.TranscodeAuto && hasSource && transcoding.FitsSlowLink(source) && len(s.cutter.ListDerivedSizes()) == 0
	s.cutter.SetPictureBuffering(mode != cluster.TranscodeOff && (isRunning || !isLowEnough))
	switch {
	case mode == cluster.TranscodeOff:
		return ladder, "transcode is off"
	case !hasSource:
		return ladder, "the host sends no video"
	case isLowEnough && !isRunning:
		return ladder, reasonLowBitrate
	case mode == cluster.TranscodeAuto && !stage.demand.NeedsTranscoder(isRunning) && (stage.demand.GetAudience().Viewers == 0 || !s.service.ratesByPopularity()):
		return ladder, "no viewer needs a lower rendition"
	}
	if ladder = transcoding.PlanLadder(source, mode == cluster.TranscodeAlways); len(ladder.Renditions) == 0 {
		reason = fmt.Sprintf("no rendition fits below %s, which has %dx%d pixels", source.Track, source.Width, source.Height)
	}
	return ladder, reason
}

// superviseTranscoder starts, replaces or stops the show's transcoder.
func (s *show) superviseTranscoder() {
	stage, now, record := &s.transcoding, time.Now(), s.record.GetRecord()
	stage.demand.Advance(now)
	mode := record.GetTranscodeMode()
	ladder, reason := s.planTranscoder(mode)
	if reason != "" {
		s.stopTranscoder()
		stage.status = transcoding.Status{State: transcoding.StateIdle, Reason: reason}
		return
	}
	claim := transcoding.Claim{
		Channel: record.ID, Cores: ladder.EstimateCores(), IsRequired: mode == cluster.TranscodeAlways, Priority: record.Priority,
		UnderservedViewers: stage.demand.GetUnderservedViewers(), Viewers: stage.demand.GetAudience().Viewers,
	}
	if job := stage.job; job != nil && job.run != nil {
		if job.SetClaim(claim); job.liveSince.IsZero() && job.run.IsLive() {
			job.liveSince = now
		}
		if job.run.MeasureDelay(s.service.env.Transport.Now()) > transcoderTimeout {
			s.failTranscoder(fmt.Errorf("ffmpeg has returned no picture for %s: the video is not decodable, or the node has no idle CPU time", transcoderTimeout))
		} else if !job.ladder.CanReplace(ladder) || job.ladder.HasDrifted(ladder) && now.Sub(job.startedAt) > minLadderLifetime {
			s.stopTranscoder()
		}
	}
	if stage.job == nil && (!now.Before(stage.retryAt) || stage.status.State == transcoding.StateFailed && stage.failedSession != ladder.Source.Session) {
		ladder.KeepSizes(s.cutter.ListDerivedSizes())
		stage.job = &transcodingJob{ladder: ladder, startedAt: now}
		go s.runTranscoder(stage.job, transcoders.Request{Claim: claim, Ladder: ladder})
	}
}

// runTranscoder places job and waits for its end. It runs without the channel's lock.
func (s *show) runTranscoder(job *transcodingJob, request transcoders.Request) {
	stage := &s.transcoding
	whileOrigin := func(use func()) {
		s.service.withShow(request.Channel, func(current *show) {
			if current == s {
				use()
			}
		})
	}
	placed, node, err := s.service.transcoders.Start(context.Background(), request, func(picture media.DerivedPicture) {
		whileOrigin(func() {
			if err := job.run.AddPicture(picture, s.service.env.Transport.Now()); err != nil && stage.job == job {
				s.failTranscoder(err)
			}
		})
	})
	isAdopted := false
	whileOrigin(func() {
		if stage.job != job {
			return
		}
		stage.status = transcoding.Status{State: transcoding.StateStarting, Node: node, Cores: math.Round(request.Cores*1000) / 1000, Renditions: request.Ladder.Renditions}
		if err != nil {
			stage.job, stage.retryAt, stage.status.State, stage.status.Reason = nil, time.Now().Add(transcoders.RetryInterval), transcoding.StateWaiting, err.Error()
			return
		}
		isUrgent := !request.IsRequired || len(s.cutter.ListDerivedSizes()) > 0
		job.Job, job.run, isAdopted = placed, s.cutter.StartTranscoder(request.Ladder.Source, placed.WritePicture, request.Ladder.ListBitrates(), isUrgent), true
		s.service.env.Logger.Info("transcoder started", "channel", request.Channel, "on_node", node, "cores", stage.status.Cores, "renditions", request.Ladder.Renditions)
	})
	if err != nil {
		return
	} else if !isAdopted {
		placed.Close()
	}
	err = placed.Wait()
	whileOrigin(func() {
		if stage.job != job {
			return
		} else if !errors.Is(err, transcoders.ErrPreempted) {
			s.failTranscoder(err)
			return
		}
		s.stopTranscoder()
		stage.status.State, stage.status.Node, stage.status.Reason = transcoding.StateWaiting, "", err.Error()
	})
}

// failTranscoder stops the running transcoder, and schedules the next. cause is nil for one that has exited without an error.
func (s *show) failTranscoder(cause error) {
	stage, job := &s.transcoding, s.transcoding.job
	if cause == nil {
		cause = errors.New("ffmpeg has exited before the end of its input")
	}
	if stage.restartDelay = min(max(2*stage.restartDelay, time.Second), maxRestartDelay); !job.liveSince.IsZero() && time.Since(job.liveSince) >= minHealthyTime {
		stage.restartDelay = 0
	}
	s.stopTranscoder()
	stage.retryAt, stage.failedSession = time.Now().Add(stage.restartDelay), job.ladder.Source.Session
	stage.status = transcoding.Status{State: transcoding.StateFailed, Reason: cause.Error()}
	s.service.env.Logger.Warn("transcoder failed", "channel", s.origin.Channel(), "restart_delay", stage.restartDelay.String(), "error", cause)
}

func (s *show) stopTranscoder() {
	job := s.transcoding.job
	if s.transcoding.job = nil; job != nil && job.run != nil {
		job.run.Stop()
		job.Close()
	}
}

func (s *show) describeTranscoding() *transcoding.Status {
	record, status := s.record.GetRecord(), s.transcoding.status
	status.Mode, status.UnderservedViewers = record.GetTranscodeMode(), s.transcoding.demand.GetAudience().Underserved
	switch job := s.transcoding.job; {
	case status.State == "":
		status.State = transcoding.StateIdle
	case job == nil || job.run == nil:
	case job.run.IsLive():
		status.State, status.DelayMilliseconds = transcoding.StateRunning, float64(job.run.GetMeanDelay().Round(100*time.Microsecond))/float64(time.Millisecond)
	default:
		status.Reason = "the transcoder waits for a keyframe of the source, or is catching up"
	}
	return &status
}
