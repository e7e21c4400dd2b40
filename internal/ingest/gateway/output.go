package gateway

import (
	"cmp"
	"math"
	"time"

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/internal/ingest/source"
	"github.com/sobel-market/livedge/internal/ingest/timeline"
	"github.com/sobel-market/livedge/internal/ingest/timing"
	"github.com/sobel-market/livedge/internal/media"
)

const (
	// assumedEncoderDelay is subtracted from capture times, which are estimated from arrivals.
	assumedEncoderDelay = 100 * time.Millisecond
	// maxHeldBytes limits the frames that wait for their times.
	maxHeldBytes = 32 << 20
)

// frameWriter is the part of client.Publisher that a stream uses.
type frameWriter interface {
	Configure(client.TrackConfig) error
	WriteFrame(client.HostFrame) error
	RecordFrame(client.HostFrame, client.TrackConfig) error
}

// timedOutput passes a stream's frames through a timing.Estimator and a renditionRouter to its writer.
// The Track of each frame and configuration that it takes is a source of the router.
type timedOutput struct {
	writer    frameWriter
	onDefect  func(Defect, error)
	estimator timing.Estimator[configuredFrame]
	// startedAt is the zero of the estimator's clock.
	startedAt time.Time
	// configs are the latest ones of each source, and written those that the writer has for each track.
	configs, written [media.TrackCount]*client.TrackConfig
	heldBytes        int
	router           renditionRouter
	// lead is how far the written frames have advanced, from firstDecodeTime if hasFrames is true.
	lead, firstDecodeTime time.Duration
	hasFrames             bool
}

type configuredFrame struct {
	client.HostFrame
	config *client.TrackConfig
	// isSpare is true for a frame that is only recorded.
	isSpare bool
}

// observeUplink takes each packet before its frames.
func (o *timedOutput) observeUplink(packet source.Packet) {
	o.startedAt = cmp.Or(o.startedAt, packet.ArrivedAt)
	o.estimator.ObserveUplink(packet.Uplink, packet.ArrivedAt.Sub(o.startedAt))
}

// configureTrack applies config to the track's further frames.
func (o *timedOutput) configureTrack(config client.TrackConfig) error {
	if err := timeline.ValidateConfig(config); err != nil {
		return err
	}
	if o.configs[config.Track] = &config; o.estimator.HasFrames(config.Track) || o.router.isRerouted(config.Track) {
		return nil
	}
	return o.writeConfig(config.Track, &config)
}

func (o *timedOutput) writeConfig(track media.Track, config *client.TrackConfig) error {
	if config == o.written[track] {
		return nil
	}
	routed := *config
	o.written[track], routed.Track = config, track
	return o.writer.Configure(routed)
}

// writeRoutedFrames writes the frames that the router has released.
func (o *timedOutput) writeRoutedFrames() (err error) {
	for _, frame := range o.router.released {
		if err != nil {
			break
		} else if frame.isSpare {
			err = o.writer.RecordFrame(frame.HostFrame, *frame.config)
		} else if err = o.writeConfig(frame.Track, frame.config); err == nil {
			err = o.writer.WriteFrame(frame.HostFrame)
		}
	}
	clear(o.router.released)
	o.router.released = o.router.released[:0]
	return err
}

// addFrame takes a frame of a configured track. Its track and decode time are those of times.
func (o *timedOutput) addFrame(times timing.Times, arrivedAt time.Time, frame client.HostFrame) {
	times.ArrivedAt, o.heldBytes = arrivedAt.Sub(o.startedAt), o.heldBytes+len(frame.Data)
	o.estimator.AddFrame(timing.Frame[configuredFrame]{Times: times, Payload: configuredFrame{HostFrame: frame, config: o.configs[times.Track]}})
}

// flush writes all frames.
func (o *timedOutput) flush(now time.Time) error {
	o.estimator.Flush()
	err := o.writeFrames(now)
	o.router.flush()
	return cmp.Or(err, o.writeRoutedFrames())
}

// writeFrames writes the frames whose times are final at now.
func (o *timedOutput) writeFrames(now time.Time) (err error) {
	if o.estimator.Advance(now.Sub(o.startedAt)); o.heldBytes > maxHeldBytes {
		o.estimator.Flush()
	}
	for err == nil {
		// Nothing behind an uplink is paced, so every frame is due.
		timed, found := o.estimator.TakeFrame(math.MaxInt64)
		if !found {
			break
		}
		frame := timed.Payload.HostFrame
		frame.Track, frame.DecodeTime, frame.CaptureTime = timed.Track, timed.DecodeTime, o.startedAt.Add(timed.CapturedAt-assumedEncoderDelay)
		if !o.hasFrames {
			o.hasFrames, o.firstDecodeTime = true, frame.DecodeTime
		}
		if o.lead, o.heldBytes = max(o.lead, frame.DecodeTime-o.firstDecodeTime), o.heldBytes-len(frame.Data); timed.IsRepaired {
			o.onDefect(DefectTimestamp, nil)
		}
		o.router.addFrame(configuredFrame{HostFrame: frame, config: timed.Payload.config, isSpare: timed.IsWithheld})
		err = o.writeRoutedFrames()
	}
	return err
}
