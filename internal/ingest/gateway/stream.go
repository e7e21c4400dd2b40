package gateway

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/internal/ingest/source"
	"github.com/sobel-market/livedge/internal/ingest/timeline"
	"github.com/sobel-market/livedge/internal/media"
)

const (
	// maxUnusableDuration is how long every packet of a track may be dropped before the encoder is refused.
	maxUnusableDuration = 10 * time.Second
	// maxSliceDistance is how far other tracks may advance between two slices of one picture.
	maxSliceDistance = 100 * time.Millisecond
)

// frameWriter is the part of client.Publisher that a stream uses.
type frameWriter interface {
	Configure(client.TrackConfig) error
	WriteFrame(client.HostFrame) error
}

// stream converts one encoder's packets to well-formed frames with continuous times.
type stream struct {
	writer frameWriter
	// onDefect takes each defect, with its cause or nil.
	onDefect func(Defect, error)
	// isByteStream is that of source.Request.
	isByteStream bool
	// now is when the current packet arrived.
	now   time.Time
	clock encoderClock
	audio audioTrack
	// renditions are in track order once isRanked is true.
	renditions []*rendition
	isRanked   bool
	// videoLosses covers the video messages that cannot be assigned to a rendition.
	videoLosses lossStreak
	// refusal is set when a loss streak has become too long.
	refusal error
}

// lossStreak is a run of dropped packets.
type lossStreak struct {
	// cause is the first error of the streak, or nil.
	cause     error
	startedAt time.Time
}

type audioTrack struct {
	reader  aacReader
	clock   trackClock
	retimer audioRetimer
	late    lateTrack
	// declared is the configuration that the writer has.
	declared mpeg4audio.AudioSpecificConfig
	losses   lossStreak
}

// rendition is one video track.
type rendition struct {
	trackID   uint8
	assembler *pictureAssembler
	retimer   videoRetimer
	late      lateTrack
	// declared is the configuration that the writer has.
	declared []byte
	losses   lossStreak
	// leadAtSlice is the clock's lead when the track's latest packet arrived.
	leadAtSlice time.Duration
}

func newStream(writer frameWriter, onDefect func(Defect, error)) *stream {
	s := &stream{writer: writer, onDefect: onDefect}
	s.audio.reader.report = func(defect Defect, cause error) { s.report(&s.audio.losses, defect, cause) }
	return s
}

func (s *stream) report(streak *lossStreak, defect Defect, cause error) {
	if defect != DefectFraming || !s.isByteStream {
		s.onDefect(defect, cause)
	}
	switch {
	case cause == nil:
	case streak.cause == nil:
		*streak = lossStreak{cause, s.now}
	case s.now.Sub(streak.startedAt) > maxUnusableDuration:
		s.refusal = fmt.Errorf("a track has had no usable frame for %s: %w", maxUnusableDuration, streak.cause)
	}
}

// dropMessage takes a message that has no packet. It returns an error if the encoder must be refused.
func (s *stream) dropMessage(bad source.MalformedError, now time.Time) error {
	s.now = now
	streak, isDeclared := &s.audio.losses, s.audio.declared.SampleRate != 0
	if bad.IsVideo {
		streak, isDeclared = &s.videoLosses, len(s.clock.tracks) > 0 && len(s.renditions) > 0
	}
	// Another codec in a running track is more likely one damaged byte.
	if !isDeclared && errors.As(bad, new(source.UnsupportedCodecError)) {
		return bad
	}
	s.report(streak, DefectMalformed, bad)
	return s.refusal
}

func (s *stream) convertPacket(packet source.Packet) (err error) {
	if s.now = packet.ArrivedAt; !packet.IsConfig && !s.isRanked {
		err = s.rankRenditions()
	}
	switch {
	case err != nil:
	case packet.IsVideo:
		s.videoLosses = lossStreak{}
		err = s.writeVideo(packet)
	case packet.TrackID == 0:
		// A further audio track is an alternative mix, such as the one OBS sends for recordings.
		err = s.writeAudio(packet)
	}
	for rank, video := range s.renditions {
		if err == nil && video.assembler.open != nil && s.clock.lead-video.leadAtSlice > maxSliceDistance {
			video.assembler.flush()
			err = s.writePictures(rank)
		}
	}
	return cmp.Or(err, s.refusal)
}

// writePacket returns an error if the encoder must be refused.
func (s *stream) writePacket(packet source.Packet) error {
	s.clock.delays.busyTime += packet.Uplink.BusyTime
	err := s.holdOrConvertPacket(packet)
	s.clock.delays.pacing.addPacket(packet.Uplink.ReadSize, s.clock.lead, packet.ArrivedAt)
	return err
}

// flush writes the frames that wait for a next packet.
func (s *stream) flush() error {
	err := s.releasePackets(&s.audio.late)
	s.audio.retimer.flush()
	err = cmp.Or(err, s.writeAudioFrames())
	for rank, video := range s.renditions {
		err = cmp.Or(err, s.releasePackets(&video.late))
		video.assembler.flush()
		err = cmp.Or(err, s.writePictures(rank))
	}
	return err
}

func (s *stream) configureTrack(track media.Track, data []byte) error {
	config := client.TrackConfig{Track: track, Data: data}
	if err := timeline.ValidateConfig(config); err != nil {
		return err
	}
	return s.writer.Configure(config)
}

func (s *stream) writeFrame(frame client.HostFrame) error {
	frame.CaptureTime = s.clock.findCaptureTime(frame.DecodeTime)
	return s.writer.WriteFrame(frame)
}

func (s *stream) writeAudio(packet source.Packet) error {
	audio := &s.audio
	frames, err := audio.reader.readPacket(packet)
	if config := audio.reader.config; err == nil && config != audio.declared {
		audio.retimer.flush()
		err = cmp.Or(s.writeAudioFrames(), s.declareAudio(config))
	}
	if err != nil || len(frames) == 0 {
		return err
	}
	timestamp, hasJumped := s.clock.convert(&audio.clock, packet.DecodeTime, s.now, false)
	videoTime := timestamp
	if len(s.renditions) > 0 && s.renditions[0].retimer.pictureCount > 0 {
		videoTime = s.clock.findPresentTime(&s.renditions[0].retimer.clock, s.now)
	}
	if hasJumped || audio.clock.interval == 0 && audio.retimer.isBunched {
		s.onDefect(DefectTimestamp, nil)
	}
	for index, data := range frames {
		audio.retimer.addFrame(data, timestamp+time.Duration(index)*audio.retimer.frameDuration, videoTime)
	}
	audio.losses = lossStreak{}
	return s.writeAudioFrames()
}

func (s *stream) declareAudio(config mpeg4audio.AudioSpecificConfig) error {
	data, err := config.Marshal()
	if err == nil {
		err = s.configureTrack(media.TrackAudio, data)
	}
	if err == nil {
		s.audio.declared = config
		s.audio.retimer = audioRetimer{frameDuration: media.TicksToDuration(media.AudioFrameSamples, uint32(config.SampleRate))}
	}
	return err
}

func (s *stream) writeAudioFrames() (err error) {
	retimer := &s.audio.retimer
	for _, frame := range retimer.released {
		err = cmp.Or(err, s.writeFrame(client.HostFrame{Track: media.TrackAudio, Keyframe: true, DecodeTime: frame.decodeTime, Data: frame.data}))
	}
	retimer.released = retimer.released[:0]
	return err
}

// rankRenditions orders the video tracks that are declared before the first
// frame by picture size. Later ones follow in order of arrival.
func (s *stream) rankRenditions() (err error) {
	s.isRanked = true
	countPixels := func(video *rendition) int {
		if sps := video.assembler.configured; sps != nil {
			return sps.Parsed.Width() * sps.Parsed.Height()
		}
		return 0
	}
	slices.SortFunc(s.renditions, func(a, b *rendition) int {
		return cmp.Or(countPixels(b)-countPixels(a), cmp.Compare(a.trackID, b.trackID))
	})
	for rank := range s.renditions {
		err = cmp.Or(err, s.writePictures(rank))
	}
	return err
}

func (s *stream) writeVideo(packet source.Packet) error {
	rank := slices.IndexFunc(s.renditions, func(video *rendition) bool { return video.trackID == packet.TrackID })
	if rank < 0 {
		if rank = len(s.renditions); rank == media.MaxRenditions {
			return fmt.Errorf("video track %d exceeds the limit of %d renditions", packet.TrackID, media.MaxRenditions)
		}
		added := &rendition{trackID: packet.TrackID}
		added.assembler = newPictureAssembler(func(defect Defect, cause error) { s.report(&added.losses, defect, cause) })
		added.assembler.splitter.isByteStream = s.isByteStream
		s.renditions = append(s.renditions, added)
	}
	s.renditions[rank].leadAtSlice = s.clock.lead
	if err := s.renditions[rank].assembler.addPacket(packet); err != nil || !s.isRanked {
		return err
	}
	return s.writePictures(rank)
}

// writePictures writes a rendition's completed pictures, and declares it as soon as it has a configuration.
func (s *stream) writePictures(rank int) (err error) {
	video, track := s.renditions[rank], media.VideoTrack(rank)
	declare := func(config []byte) {
		if err == nil && !bytes.Equal(config, video.declared) {
			video.declared, err = config, s.configureTrack(track, config)
		}
	}
	for _, completed := range video.assembler.completed {
		declare(completed.config)
		frame := client.HostFrame{Track: track, Keyframe: completed.isJoinPoint, Data: completed.encode()}
		var isRepaired bool
		if frame.DecodeTime, frame.CompositionOffset, isRepaired = video.retimer.retime(&s.clock, completed); isRepaired {
			s.onDefect(DefectTimestamp, nil)
		}
		video.losses, err = lossStreak{}, cmp.Or(err, s.writeFrame(frame))
	}
	video.assembler.completed = video.assembler.completed[:0]
	declare(video.assembler.config)
	return err
}
