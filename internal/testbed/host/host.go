// Package host runs a synthetic host: it paces a synthetic source into a
// cluster, by the native protocol or by RTMP.
package host

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/testbed/synthetic"
)

const (
	// EncoderDelay is how long after its capture each frame is sent.
	EncoderDelay = 100 * time.Millisecond
	// maxFrameLag is how long after its time a frame still counts as offered.
	maxFrameLag         = 100 * time.Millisecond
	defaultDrainTimeout = 10 * time.Second
)

// Options configure Run.
type Options struct {
	// Publisher has the channel, the stream key, Dial and TLSConfig for both
	// protocols. Its Now is the host's clock, which may be wrong: stamps always have the true time.
	Publisher client.PublisherOptions
	// Source.Channel defaults to Publisher.Channel, and Source.StartTime to now.
	Source synthetic.Options
	// RTMPURLs, if set, are rtmp:// or rtmps:// URLs without a path, to use in
	// place of the native protocol. After a failure the host tries the next one,
	// and loses the frames in between, as a real encoder does.
	RTMPURLs []string
	// OnStart passes the native publisher, for its Reconnect and Stats.
	OnStart func(*client.Publisher)
	// OnFrame is called as each frame is sent, with the number that
	// acknowledgements use. That is frame.Index unless frames were suspended.
	OnFrame func(frame synthetic.Frame, frameNumber uint64)
	// OnLateFrame is called for each frame that the host has lacked the CPU time to send in time.
	OnLateFrame func()
	// IsSuspended, if set, withholds a track's frames while it returns true. Video resumes at a keyframe.
	IsSuspended func(media.Track) bool
	// SendInterval, if set, delays frames to the next multiple of it, which
	// saves CPU when one process runs thousands of hosts.
	SendInterval time.Duration
	// DefersAudio writes each audio frame only when the native publisher would send it. That saves two wake-ups of three, and changes no traffic.
	DefersAudio bool
	// EndShow ends the show when ctx ends. It applies to the native protocol.
	EndShow bool
	// DrainTimeout limits the wait for the last acknowledgements. It defaults to 10 s.
	DrainTimeout time.Duration
}

// sender is a connection by either protocol.
type sender interface {
	WriteFrame(client.HostFrame) error
	Finish(ctx context.Context, endShow bool) error
}

// Run publishes until ctx ends, and then waits until every frame is
// acknowledged. It returns an error if the host is refused or that wait times out.
func Run(ctx context.Context, options Options) error {
	options.Source.Channel = cmp.Or(options.Source.Channel, options.Publisher.Channel)
	source, err := synthetic.NewSource(options.Source)
	if err != nil {
		return err
	}
	// A process's first source can take seconds to create, which must not make its frames late.
	if options.Source.StartTime.IsZero() {
		options.Source.StartTime = time.Now()
		source.SetStartTime(options.Source.StartTime)
	}
	var target sender
	if len(options.RTMPURLs) > 0 {
		target, err = newRTMPSender(ctx, options, source.Configs())
	} else {
		target, err = startPublisher(options, source.Configs())
	}
	if err != nil {
		return err
	}
	sendError := sendFrames(ctx, options, source, target)
	drainContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), cmp.Or(options.DrainTimeout, defaultDrainTimeout))
	defer cancel()
	return cmp.Or(sendError, target.Finish(drainContext, options.EndShow))
}

func startPublisher(options Options, configs []media.TrackConfig) (*client.Publisher, error) {
	publisher, err := client.NewPublisher(options.Publisher)
	if err != nil {
		return nil, err
	}
	for _, config := range configs {
		if err := publisher.Configure(config); err != nil {
			publisher.Close()
			return nil, err
		}
	}
	if options.OnStart != nil {
		options.OnStart(publisher)
	}
	return publisher, nil
}

func sendFrames(ctx context.Context, options Options, source *synthetic.Source, target sender) error {
	var frameCounts [media.TrackCount]uint64
	var needsKeyframe media.TrackSet
	schedule := newSchedule(ctx, options, source)
	defer schedule.stop()
	for {
		if !schedule.waitForFrame(needsKeyframe.Without(media.TrackAudio) == 0) {
			return nil
		}
		frame := source.Next()
		deferral := schedule.addFrame(frame)
		if options.IsSuspended != nil && options.IsSuspended(frame.Track) || needsKeyframe.Contains(frame.Track) && !frame.Keyframe {
			needsKeyframe = needsKeyframe.With(frame.Track)
			continue
		}
		captureTime, age := frame.CaptureTime, time.Since(frame.CaptureTime)
		if options.Publisher.Now != nil {
			captureTime = options.Publisher.Now().Add(-age)
		}
		if options.OnLateFrame != nil && age > EncoderDelay+options.SendInterval+deferral+maxFrameLag {
			options.OnLateFrame()
		}
		if options.OnFrame != nil {
			options.OnFrame(frame, frameCounts[frame.Track])
		}
		frameCounts[frame.Track]++
		needsKeyframe = needsKeyframe.Without(frame.Track)
		err := target.WriteFrame(client.HostFrame{Track: frame.Track, DecodeTime: frame.Time, Keyframe: frame.Keyframe, CaptureTime: captureTime, Data: frame.Data})
		if errors.Is(err, errDisconnected) {
			needsKeyframe = needsKeyframe.With(frame.Track)
		} else if err != nil {
			return err
		}
	}
}
