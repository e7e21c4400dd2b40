package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/ingest/timing"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/publish"
	"github.com/sobel-market/livedge/internal/system/bbr"
)

const (
	defaultMaxBacklogBytes = 160 << 20
	maxStreamKeyLength     = 512
)

// TrackAudio is a channel's audio track.
const TrackAudio = media.TrackAudio

// VideoTrack returns the track of a rendition from 0, the top one, to 4.
func VideoTrack(rendition int) Track { return media.VideoTrack(rendition) }

// TrackConfig is the decoder configuration of a track: an
// AVCDecoderConfigurationRecord with 4-byte NAL unit lengths, or an
// AudioSpecificConfig. Bitrate may be 0, in which case the origin measures it.
type TrackConfig = media.TrackConfig

// Acknowledgement is the outcome of consecutive frames of one track.
// Frames are numbered on each track from 0, in the order of WriteFrame. Saved
// is true if they are on disk in two regions as the part at PartIndex, whose
// payload has the XXH64 Hash, and false if they were discarded. An audio frame that
// is surplus, because its device's clock is fast, is discarded and splits its part's range.
type Acknowledgement = publish.Acknowledgement

// The errors that stop a Publisher. Test for them with errors.Is.
var (
	ErrUnauthorized    error = publish.Refusal{Code: publish.CodeUnauthorized, Reason: "the stream key is not accepted"}
	ErrUnknownChannel  error = publish.Refusal{Code: publish.CodeUnknownChannel, Reason: "the channel does not exist"}
	ErrReplaced        error = publish.Refusal{Code: publish.CodeReplaced, Reason: "a newer publisher replaced this one"}
	ErrInvalidMedia    error = publish.Refusal{Code: publish.CodeInvalidMedia, Reason: "the media is unsupported or malformed"}
	ErrClusterRestored       = errors.New("the cluster was restored to an earlier generation of the channel: start a new publisher")
	ErrPublisherClosed       = errors.New("the publisher is closed")
)

// PublisherOptions configure a Publisher. URLs, Channel and StreamKey are required.
type PublisherOptions struct {
	// URLs are livedge://host:port URLs of any regional nodes, the preferred one
	// first. The publisher learns the channel's replicas from the first that answers.
	URLs      []string
	Channel   string
	StreamKey string
	// TLSConfig verifies the nodes. The default trusts the system's authorities.
	TLSConfig *tls.Config
	// Dial opens a TCP connection. The default uses BBR where Linux allows it.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// Connect replaces Dial and TLS for each address for which it returns a connection.
	Connect func(address string) net.Conn
	// IsOnNode is for a publisher inside a regional node. Its frames are saved before viewers get them, whatever the channel's release policy.
	IsOnNode bool
	// Now is the clock of HostFrame.CaptureTime. The default is time.Now. It
	// need not agree with the cluster's clock.
	Now func() time.Time
	// MaxBacklogBytes limits the unacknowledged media, 160 MiB by default. Beyond
	// it, the oldest frames of the top rendition are discarded first. Frames
	// older than five minutes are always discarded.
	MaxBacklogBytes int

	// OnAcknowledgement reports each frame's outcome. A saved part can include
	// frames that were reported as discarded while its acknowledgement was
	// delayed. Callbacks are serialised and must not block. They may call
	// WriteFrame, but not Close, Finish or Flush.
	OnAcknowledgement func(Acknowledgement)
	// OnOrigin reports the URL of each origin that the publisher selects.
	OnOrigin func(url string)
	// OnTargetBitrate reports the origin's advice for all tracks together, in bit/s. An encoder
	// that stays below it keeps its video live on a slow uplink. It can exceed the encoder's own setting.
	OnTargetBitrate func(bitrate int)
	// OnConnectionError reports a failed connection. The publisher connects again.
	OnConnectionError func(url string, err error)
}

// HostFrame is one H.264 access unit, with 4-byte NAL unit lengths, or one raw AAC frame.
type HostFrame struct {
	Track Track
	// DecodeTime is on a media clock that all tracks share, with any starting point.
	DecodeTime time.Duration
	// CompositionOffset is the presentation time minus DecodeTime.
	CompositionOffset time.Duration
	// Keyframe is true for an IDR access unit or a recovery point.
	Keyframe bool
	// CaptureTime is when the media at DecodeTime was captured. The default is
	// now, minus the time by which the track is written later than the earliest one,
	// or that the frame has evidently waited in a queue of its writer. If the writer
	// always writes in batches, a batch starts now and is sent in real time.
	CaptureTime time.Time
	// Data is retained until it is acknowledged, and must not be modified.
	Data []byte
}

// PublisherStats are a Publisher's counters. Frame counts are indexed by Track.
type PublisherStats struct {
	// OriginURL is empty while the publisher has no origin.
	OriginURL string
	// ConnectionError describes the latest failed connection, or is empty.
	ConnectionError string
	// TargetBitrate is the latest argument of OnTargetBitrate, or 0.
	TargetBitrate int
	// IsReplaced is true once a newer publisher has the channel. This one discards
	// further frames, and stops with ErrReplaced when the earlier ones are saved.
	IsReplaced                                  bool
	RoundTrip                                   time.Duration
	BacklogBytes                                int
	WrittenFrames, SavedFrames, DiscardedFrames [media.TrackCount]uint64
}

// Publisher sends one host's media to a channel's origin. It keeps connections
// to every replica of the channel, follows the origin across failovers and
// resends each frame until it is saved. Its methods are safe for concurrent use.
type Publisher struct {
	options   PublisherOptions
	startTime time.Time
	ctx       context.Context
	cancel    context.CancelCauseFunc
	workers   sync.WaitGroup
	// drained is closed when Finish has nothing left to wait for.
	drained chan struct{}

	// callbackMutex serialises the callbacks, which only workers run.
	callbackMutex sync.Mutex
	// hasDiscards wakes reportDiscards.
	hasDiscards chan struct{}

	mutex   sync.Mutex // guards the fields below and all links
	backlog backlog
	// discards are the outcomes that the publisher has decided under mutex and that are not yet reported.
	discards []Acknowledgement
	batcher  batcher
	intake   frameIntake
	// flushTimer runs flushFrames, and advanceTimer runs advanceIntake.
	flushTimer, advanceTimer *time.Timer
	isAdvanceScheduled       bool
	clock                    clockEstimator
	// isIdle is true until the first Start, which replaces the channel's host and therefore
	// waits for isStartRequested. The first frame sets that, and so does a Finish that ends the show.
	isIdle, isStartRequested bool
	// session is the cluster time at sessionDelay after startTime. It is zero until clock is settled.
	session        uint64
	sessionDelay   time.Duration
	finish         *publish.Finish
	isFinishEchoed bool
	// replacement is the refusal with which p stops once its backlog is empty, or nil.
	replacement error
	// successor is the argument of YieldTo, or nil.
	successor *Publisher
	// flushRequest is set during a Flush. emptied, unless it is nil, is closed when the backlog is empty.
	flushRequest *publish.Finish
	emptied      chan struct{}
	// links are in the order of their round trips.
	links []*nodeLink
	// active is the link to the origin, or nil.
	active *nodeLink
	// term is that of the latest Start, and is zero before the first.
	term                 publish.Term
	hasChangedGeneration bool
	// lateChangeAt is when the origin last changed, if audio was late then, and otherwise zero.
	lateChangeAt time.Time
	// restoredAt is since when all replicas have had a generation before that of term, or zero.
	restoredAt time.Time
	// originHeardAt is when an origin was last heard, or is first expected.
	originHeardAt time.Time
	replicaURLs   []string
	seedCount     int
	// connectionError and targetBitrate are those of PublisherStats.
	connectionError string
	targetBitrate   int
	takeoverState
}

// NewPublisher starts connecting and returns at once. The caller must call Finish or Close.
// The publisher replaces the channel's host with its first frame, unless a configuration is invalid.
func NewPublisher(options PublisherOptions) (*Publisher, error) {
	if err := cluster.ValidateName("channel", options.Channel); err != nil {
		return nil, err
	}
	if length := len(options.StreamKey); length == 0 || length > maxStreamKeyLength {
		return nil, fmt.Errorf("stream key length %d must be 1 to %d", length, maxStreamKeyLength)
	}
	if len(options.URLs) == 0 {
		return nil, errors.New("at least one publish URL is required")
	}
	for _, url := range options.URLs {
		if _, err := parsePublishURL(url); err != nil {
			return nil, err
		}
	}
	if options.Now == nil {
		options.Now = time.Now
	}
	if options.Dial == nil {
		options.Dial = (&net.Dialer{Control: bbr.Select}).DialContext
	}
	p := &Publisher{options: options, startTime: time.Now(), isIdle: true, drained: make(chan struct{}), hasDiscards: make(chan struct{}, 1)}
	p.originHeardAt = p.startTime.Add(firstOriginDelay)
	p.backlog.maxBytes = cmp.Or(options.MaxBacklogBytes, defaultMaxBacklogBytes)
	p.ctx, p.cancel = context.WithCancelCause(context.Background())
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.flushTimer, p.advanceTimer = time.AfterFunc(flushDelay, p.flushFrames), time.AfterFunc(timing.AdvanceInterval, p.advanceIntake)
	p.workers.Go(p.maintainLinks)
	p.workers.Go(p.reportDiscards)
	return p, nil
}

// Configure declares a track, or changes its configuration from its next frame
// on. Declare all tracks before the first frame, so that the show starts with them.
func (p *Publisher) Configure(config TrackConfig) error {
	if err := validateConfig(config); err != nil {
		return err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.intake.configs[config.Track] = &config; config.Track == TrackAudio {
		p.intake.audioDuration = timing.FindFrameDuration(config)
	}
	p.releaseFrames(time.Since(p.startTime))
	return p.Err()
}

// WriteFrame queues frame and never blocks. Write each track's frames in decode order.
func (p *Publisher) WriteFrame(frame HostFrame) error { return p.queueFrame(frame, nil, false) }

// RecordFrame is WriteFrame for a frame that viewers must not get. Video has config, and its track need not be declared. Audio has its track's.
// An origin of protocol version 1 cannot save such a frame, which is then reported as discarded.
func (p *Publisher) RecordFrame(frame HostFrame, config TrackConfig) error {
	if config.Track = frame.Track; frame.Track == TrackAudio {
		return p.queueFrame(frame, nil, true)
	} else if err := validateConfig(config); err != nil {
		return err
	}
	return p.queueFrame(frame, &config, true)
}

// queueFrame takes the configuration of RecordFrame, or nil.
func (p *Publisher) queueFrame(frame HostFrame, recordedConfig *TrackConfig, isRecordOnly bool) error {
	if err := validateFrame(frame); err != nil {
		return err
	}
	times := timing.Times{Track: frame.Track, DecodeTime: frame.DecodeTime, ArrivedAt: time.Since(p.startTime), HasCaptureTime: !frame.CaptureTime.IsZero()}
	if times.HasCaptureTime {
		times.CapturedAt = times.ArrivedAt - p.options.Now().Sub(frame.CaptureTime)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	config := cmp.Or(recordedConfig, p.intake.configs[frame.Track])
	switch {
	case p.ctx.Err() != nil:
		return p.Err()
	case p.finish != nil:
		return ErrPublisherClosed
	case config == nil || len(config.Data) == 0:
		return fmt.Errorf("track %s has no configuration: call Configure first", frame.Track)
	}
	if p.intake.numbers[frame.Track].writtenCount++; p.replacement != nil {
		p.queueReports(p.intake.numbers[frame.Track].skipFrame(frame.Track, p.backlog.tracks[frame.Track].end()))
		return nil
	} else if frame.Track == TrackAudio {
		times.Duration = p.intake.audioDuration
	}
	if !p.isStartRequested {
		p.moveSessionStart(times)
	}
	p.intake.estimator.AddFrame(timing.Frame[queuedFrame]{Times: times, Payload: queuedFrame{HostFrame: frame, config: config, isRecordOnly: isRecordOnly}})
	p.backlog.heldBytes += len(frame.Data)
	if p.releaseFrames(time.Since(p.startTime)); p.backlog.heldBytes > p.backlog.maxBytes/maxHeldFraction {
		p.releaseAllFrames()
	}
	p.requestStart()
	return nil
}

// queueDiscards passes discarded, which has the wire's frame numbers, to reportDiscards.
func (p *Publisher) queueDiscards(discarded []Acknowledgement) {
	p.queueReports(p.convertNumbers(discarded)...)
}

func (p *Publisher) queueReports(reports ...Acknowledgement) {
	if len(reports) > 0 {
		p.discards = append(p.discards, reports...)
		select {
		case p.hasDiscards <- struct{}{}:
		default:
		}
	}
}

// reportDiscards runs the callbacks for WriteFrame, whose caller may be a callback or hold a lock that one needs.
func (p *Publisher) reportDiscards() {
	for isRunning := true; isRunning; {
		select {
		case <-p.hasDiscards:
		case <-p.ctx.Done():
			isRunning = false
		}
		p.mutex.Lock()
		discards := p.discards
		p.discards = nil
		p.mutex.Unlock()
		p.reportAcknowledgements(discards)
	}
}

func validateConfig(config TrackConfig) error {
	if config.Track != media.TrackAudio && (!config.Track.IsVideo() || int(config.Track) >= media.TrackCount) {
		return fmt.Errorf("track %s must be audio or v0 to v%d", config.Track, media.MaxRenditions-1)
	}
	if size := len(config.Data); size == 0 || size > publish.MaxConfigSize {
		return fmt.Errorf("configuration size %d of track %s must be 1 to %d", size, config.Track, publish.MaxConfigSize)
	}
	return nil
}

func validateFrame(frame HostFrame) error {
	maxSize := publish.MaxAudioFrameSize
	if frame.Track.IsVideo() {
		maxSize = publish.MaxVideoFrameSize
	}
	switch {
	case int(frame.Track) >= media.TrackCount:
		return fmt.Errorf("track %d must be less than %d", frame.Track, media.TrackCount)
	case len(frame.Data) == 0 || len(frame.Data) > maxSize:
		return fmt.Errorf("frame size %d on track %s must be 1 to %d", len(frame.Data), frame.Track, maxSize)
	case frame.DecodeTime.Abs() > publish.MaxTimestamp:
		return fmt.Errorf("decode time %s exceeds the limit %s", frame.DecodeTime, publish.MaxTimestamp)
	case frame.CompositionOffset.Abs() > publish.MaxCompositionOffset:
		return fmt.Errorf("composition offset %s exceeds the limit %s", frame.CompositionOffset, publish.MaxCompositionOffset)
	}
	return nil
}

// Finish waits until every written frame is acknowledged, then closes p. If
// endShow is false, viewers hold for the reconnect window before the show ends.
func (p *Publisher) Finish(ctx context.Context, endShow bool) error {
	defer p.Close()
	p.mutex.Lock()
	p.finish = &publish.Finish{EndShow: endShow}
	if p.isFinishEchoed = p.isFinishEchoed || !endShow && p.backlog.isEmpty(); endShow {
		p.requestStart()
	}
	p.startDrain()
	p.mutex.Unlock()
	return p.waitForDrain(ctx, p.drained)
}

func (p *Publisher) startDrain() {
	p.intake.estimator.Flush()
	p.releaseFrames(time.Since(p.startTime))
	p.signalIfDrained()
	if p.active != nil {
		p.active.wake(publish.LaneControl)
	}
}

func (p *Publisher) waitForDrain(ctx context.Context, drained <-chan struct{}) error {
	select {
	case <-drained:
		return nil
	case <-p.ctx.Done():
		return p.Err()
	case <-ctx.Done():
		return fmt.Errorf("wait for the acknowledgement of %d bytes: %w", p.Stats().BacklogBytes, ctx.Err())
	}
}

func (p *Publisher) signalIfDrained() {
	if p.replacement != nil && p.backlog.isEmpty() {
		p.cancel(p.replacement)
		return
	}
	if p.emptied != nil && p.backlog.isEmpty() {
		close(p.emptied)
		p.emptied = nil
	}
	if p.isFinishEchoed && p.backlog.isEmpty() {
		select {
		case <-p.drained:
		default:
			close(p.drained)
		}
	}
}

// Close disconnects at once and abandons unacknowledged frames. No callback runs after it returns.
func (p *Publisher) Close() {
	p.cancel(ErrPublisherClosed)
	p.workers.Wait()
	p.flushTimer.Stop()
	p.advanceTimer.Stop()
}

// Reconnect closes every connection, as an application does after a change of
// network. The session continues on new connections and loses no frame.
func (p *Publisher) Reconnect() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, link := range p.links {
		link.disconnect(errReconnect)
	}
}

// Done is closed when p has stopped: it was closed, or the cluster refused it.
func (p *Publisher) Done() <-chan struct{} { return p.ctx.Done() }

// Err returns why p has stopped, or nil.
func (p *Publisher) Err() error { return context.Cause(p.ctx) }

// Stats returns the current counters.
func (p *Publisher) Stats() PublisherStats {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	stats := PublisherStats{BacklogBytes: p.backlog.bytes + p.backlog.heldBytes, ConnectionError: p.connectionError, TargetBitrate: p.targetBitrate, IsReplaced: p.replacement != nil}
	for track := range p.backlog.tracks {
		queue, numbers := &p.backlog.tracks[track], &p.intake.numbers[track]
		stats.WrittenFrames[track], stats.SavedFrames[track], stats.DiscardedFrames[track] = numbers.writtenCount, queue.savedCount, queue.discardedCount+numbers.skippedCount
	}
	if p.active != nil {
		stats.OriginURL, stats.RoundTrip = p.active.url, p.active.roundTrip
	}
	return stats
}

func (p *Publisher) reportAcknowledgements(acknowledgements []Acknowledgement) {
	if p.options.OnAcknowledgement == nil {
		return
	}
	for _, acknowledgement := range acknowledgements {
		p.runCallback(func() { p.options.OnAcknowledgement(acknowledgement) })
	}
}

func (p *Publisher) runCallback(callback func()) {
	p.callbackMutex.Lock()
	defer p.callbackMutex.Unlock()
	callback()
}
