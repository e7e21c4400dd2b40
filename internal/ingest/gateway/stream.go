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
	"github.com/sobel-market/livedge/internal/ingest/timing"
	"github.com/sobel-market/livedge/internal/media"
)

const (
	// maxUnusableDuration is how long every packet of a track may be dropped before the encoder is refused.
	maxUnusableDuration = 10 * time.Second
	// maxSliceDistance is how far other tracks may advance between two slices of one picture.
	maxSliceDistance = 100 * time.Millisecond
	// maxInterleaveDelay is how long after one track's first frame a muxer is expected to send the other's.
	maxInterleaveDelay = 250 * time.Millisecond
)

// stream converts one encoder's packets to well-formed frames with continuous times.
type stream struct {
	output timedOutput
	// onDefect takes each defect, with its cause or nil.
	onDefect func(Defect, error)
	// isByteStream is that of source.Request.
	isByteStream bool
	// now is when the current packet arrived, and rankedAt when the first that is no configuration did.
	now, rankedAt time.Time
	audio         audioTrack
	// renditions are in the order of their source numbers once isRanked is true.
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
	reader        aacReader
	frameDuration time.Duration
	// declared is the configuration that the output has.
	declared mpeg4audio.AudioSpecificConfig
	losses   lossStreak
}

// rendition is one video track.
type rendition struct {
	trackID   uint8
	assembler *pictureAssembler
	order     decodeOrder
	// declared is the configuration that the output has.
	declared []byte
	losses   lossStreak
	// pixelCount is the size of the output's latest picture, and 0 before the first. maxPixelCount is the largest so far.
	pixelCount, maxPixelCount int
	// leadAtSlice is the output's lead when the track's latest packet arrived.
	leadAtSlice time.Duration
}

func newStream(writer frameWriter, onDefect func(Defect, error)) *stream {
	s := &stream{output: timedOutput{writer: writer, onDefect: onDefect}, onDefect: onDefect}
	s.output.estimator.HasUplink = true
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

// hasShownCodecs reports whether audio and video are both accepted, or the encoder seems to send only one. It requires a written frame.
func (s *stream) hasShownCodecs() bool {
	hasVideo := slices.ContainsFunc(s.renditions, func(video *rendition) bool { return video.declared != nil })
	return hasVideo && s.audio.declared.SampleRate != 0 || max(s.output.lead, s.now.Sub(s.rankedAt)) >= maxInterleaveDelay
}

// dropMessage takes a message that has no packet. It returns an error if the encoder must be refused.
func (s *stream) dropMessage(bad source.MalformedError, now time.Time) error {
	s.now = now
	streak, isDeclared := &s.audio.losses, s.audio.declared.SampleRate != 0
	if bad.IsVideo {
		streak, isDeclared = &s.videoLosses, s.isRanked && len(s.renditions) > 0
		for _, video := range s.renditions {
			video.assembler.losses.isReported = true
		}
	}
	// Another codec in a running track is more likely one damaged byte.
	if !isDeclared && errors.As(bad, new(source.UnsupportedCodecError)) {
		return bad
	}
	s.report(streak, DefectMalformed, bad)
	return s.refusal
}

// writePacket returns an error if the encoder must be refused.
func (s *stream) writePacket(packet source.Packet) (err error) {
	s.output.observeUplink(packet)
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
		if err == nil && video.assembler.open != nil && s.output.lead-video.leadAtSlice > maxSliceDistance {
			video.assembler.flush()
			err = s.writePictures(rank)
		}
	}
	return cmp.Or(err, s.output.writeFrames(s.now), s.refusal)
}

// flush writes the frames that wait for a next packet.
func (s *stream) flush() (err error) {
	for rank, video := range s.renditions {
		video.assembler.flush()
		video.assembler.flushField()
		err = cmp.Or(err, s.writePictures(rank))
	}
	return cmp.Or(err, s.output.flush(s.now))
}

func (s *stream) writeAudio(packet source.Packet) error {
	audio := &s.audio
	frames, err := audio.reader.readPacket(packet)
	if config := audio.reader.config; err == nil && config != audio.declared {
		err = s.declareAudio(config)
	}
	if err != nil || len(frames) == 0 {
		return err
	}
	for index, data := range frames {
		times := timing.Times{Track: media.TrackAudio, DecodeTime: packet.DecodeTime + time.Duration(index)*audio.frameDuration, Duration: audio.frameDuration, IsWithheld: packet.IsWithheld}
		s.output.addFrame(times, packet.ArrivedAt, client.HostFrame{Keyframe: true, Data: data})
	}
	audio.losses = lossStreak{}
	return nil
}

func (s *stream) declareAudio(parsed mpeg4audio.AudioSpecificConfig) error {
	data, err := parsed.Marshal()
	if err != nil {
		return err
	}
	config := client.TrackConfig{Track: media.TrackAudio, Data: data}
	s.audio.declared, s.audio.frameDuration = parsed, timing.FindFrameDuration(config)
	return s.output.configureTrack(config)
}

func (r *rendition) countPixels() int {
	if sps := r.assembler.configured; sps != nil {
		return sps.Parsed.Width() * sps.Parsed.Height()
	}
	return 0
}

// compareRenditions orders by picture size, the largest first. One that shrinks to the size of another stays before it.
func compareRenditions(a, b *rendition) int {
	return cmp.Or(b.countPixels()-a.countPixels(), b.maxPixelCount-a.maxPixelCount, cmp.Compare(a.trackID, b.trackID))
}

// rankRenditions numbers the video tracks that are declared before the first frame.
func (s *stream) rankRenditions() (err error) {
	s.isRanked, s.rankedAt = true, s.now
	slices.SortFunc(s.renditions, compareRenditions)
	for rank := range s.renditions {
		err = cmp.Or(err, s.writePictures(rank))
	}
	return err
}

// routeRenditions assigns the tracks of the renditions that have started to those renditions, by picture size.
func (s *stream) routeRenditions() {
	var numbers []int
	for number, video := range s.renditions {
		if video.pixelCount > 0 {
			numbers = append(numbers, number)
		}
	}
	bySize := slices.SortedFunc(slices.Values(numbers), func(a, b int) int { return compareRenditions(s.renditions[a], s.renditions[b]) })
	for rank, number := range bySize {
		s.output.router.setSource(media.VideoTrack(numbers[rank]), media.VideoTrack(number))
	}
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
	s.renditions[rank].leadAtSlice = s.output.lead
	if err := s.renditions[rank].assembler.addPacket(packet); err != nil || !s.isRanked {
		return err
	}
	if s.renditions[rank].assembler.open != nil {
		s.output.router.expectSource(media.VideoTrack(rank))
	}
	return s.writePictures(rank)
}

// writePictures writes a rendition's completed pictures, and declares it as soon as it has a configuration.
func (s *stream) writePictures(rank int) (err error) {
	video, track := s.renditions[rank], media.VideoTrack(rank)
	declare := func(config []byte) {
		if err == nil && !bytes.Equal(config, video.declared) {
			video.declared, err = config, s.output.configureTrack(client.TrackConfig{Track: track, Data: config})
		}
	}
	for _, completed := range video.assembler.completed {
		if declare(completed.config); err != nil {
			break
		}
		if pixelCount := video.countPixels(); pixelCount != video.pixelCount {
			video.pixelCount, video.maxPixelCount = pixelCount, max(pixelCount, video.maxPixelCount)
			s.routeRenditions()
		}
		decodeTime, compositionOffset := video.order.findDecodeTime(completed)
		times := timing.Times{Track: track, DecodeTime: decodeTime, IsIrregular: video.order.mayBeReordered(), IsRepaired: decodeTime != completed.packet.DecodeTime}
		s.output.addFrame(times, completed.packet.ArrivedAt, client.HostFrame{Keyframe: completed.isJoinPoint, CompositionOffset: compositionOffset, Data: completed.encode()})
		video.losses = lossStreak{}
	}
	video.assembler.completed = video.assembler.completed[:0]
	declare(video.assembler.config)
	return err
}
