package timeline

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/ingest/timing"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/media/bitstream"
	"github.com/sobel-market/livedge/internal/protocol/publish"
)

const (
	testEncoderDelay    = 100 * time.Millisecond
	testSaveDelay       = 60 * time.Millisecond
	testReconnectWindow = 10 * time.Second
	stampSize           = 9
)

var testStart = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

func newVideoConfig(track media.Track, width, height int) *media.TrackConfig {
	return &media.TrackConfig{Track: track, Data: bitstream.NewVideoWriter(width, height).EncodeConfig()}
}

func newAudioConfig(sampleRate int) *media.TrackConfig {
	rateIndex := map[int]byte{96000: 0, 48000: 3, 44100: 4, 32000: 5, 24000: 6, 22050: 7, 16000: 8, 8000: 11}[sampleRate]
	return &media.TrackConfig{Track: media.TrackAudio, Data: []byte{2<<3 | rateIndex>>1, rateIndex<<7 | 1<<3}}
}

// hostFrame is a frame of a simulated host. Times are relative to testStart.
type hostFrame struct {
	publish.Frame
	config                  *media.TrackConfig
	capturedAt, sendAt      time.Duration
	dataDelay, captureError time.Duration
	// isPSlice gives the data a slice header after which a picture can be repeated.
	isPSlice bool
	// paddingSize is the number of further bytes in the data.
	paddingSize int
	// id is unique in a simulation, and is the stamp in the frame's data.
	id      uint64
	outcome *publish.Acknowledgement
	// header is the frame as the host sends it, and session that of its host.
	header  publish.Frame
	session uint64
}

func (f *hostFrame) encodeData() []byte {
	header := byte(0x41)
	if f.Keyframe {
		header = 0x65
	}
	unit := []byte{header}
	if f.isPSlice {
		unit = append(unit, 0xff, 0xff, 0xff)
	}
	unit = append(unit, bytes.Repeat([]byte{0xff}, f.paddingSize)...)
	return bitstream.AppendNALUnit(nil, binary.BigEndian.AppendUint64(append(unit, 0xa5), f.id))
}

func readStamp(data []byte) (id uint64, found bool) {
	if len(data) < stampSize || data[len(data)-stampSize] != 0xa5 {
		return 0, false
	}
	return binary.BigEndian.Uint64(data[len(data)-8:]), true
}

// generateFrames returns frames from start to end, with timestamps rounded to
// milliseconds as in RTMP. Every keyframeEvery-th is a keyframe.
func generateFrames(config *media.TrackConfig, perSecond float64, keyframeEvery int, start, end time.Duration) (frames []*hostFrame) {
	for index := 0; ; index++ {
		capturedAt := start + time.Duration(float64(index)/perSecond*float64(time.Second))
		if capturedAt >= end {
			return frames
		}
		frames = append(frames, &hostFrame{
			Frame:  publish.Frame{Track: config.Track, Keyframe: index%keyframeEvery == 0, DecodeTime: capturedAt.Round(time.Millisecond)},
			config: config, capturedAt: capturedAt, sendAt: capturedAt + testEncoderDelay,
		})
	}
}

func generateVideo(frameRate float64, keyframeEvery int, start, end time.Duration) []*hostFrame {
	return generateFrames(newVideoConfig(media.TrackVideo0, 320, 180), frameRate, keyframeEvery, start, end)
}

func generateAudio(sampleRate int, start, end time.Duration) []*hostFrame {
	return generateFrames(newAudioConfig(sampleRate), float64(sampleRate)/media.AudioFrameSamples, 1, start, end)
}

func removeFrames(frames []*hostFrame, from, to time.Duration) []*hostFrame {
	return slices.DeleteFunc(frames, func(frame *hostFrame) bool { return frame.capturedAt >= from && frame.capturedAt < to })
}

type timedItem[T any] struct {
	at   time.Duration
	item T
}

// simulation runs a Cutter between a host and an in-memory Log.
type simulation struct {
	t      *testing.T
	now    time.Duration
	cutter *Cutter

	records  []*media.IndexRecord
	payloads map[media.PartKey][]byte
	saved    map[media.PartKey]media.SaveNotice
	// saves are the appended parts that are not yet saved, and deliveries the video data in flight.
	saves        []timedItem[media.PartKey]
	deliveries   []timedItem[*hostFrame]
	savedEntries []*media.IndexEntry
	allFrames    []*hostFrame
	session      uint64
	sent         [media.TrackCount][]*hostFrame
	sentInOrder  []*hostFrame
	configs      [media.TrackCount]*media.TrackConfig
	failovers    []time.Duration
	random       *rand.Rand
	// hasChangedGeneration makes the host resume a session of an earlier generation.
	hasChangedGeneration bool
	// resumesAtNextFrame makes a stalled host reach a new origin only when its stall ends.
	resumesAtNextFrame, isResumePending bool
	// configuresBeforeResend makes a host declare every track of its backlog before the first frame, as client.Publisher does.
	configuresBeforeResend bool
	// awaitsKeyframe marks the tracks on which the host discards pictures after a Start, as client.Publisher does.
	awaitsKeyframe [media.TrackCount]bool
	// resendsAllPictures disables awaitsKeyframe, as in a host of an earlier release.
	resendsAllPictures bool
	// isLegacyHost makes the host use protocol version 1, and so leaves its timestamps to the origin.
	isLegacyHost bool
	sequencer    timing.Sequencer
	// stampedConfigs are the latest that sequencer has got.
	stampedConfigs [media.TrackCount]*media.TrackConfig
	// maxLiveAge makes the host send each older frame with IsBacklog, if it is not 0.
	maxLiveAge time.Duration
	// skipsFrames makes the host keep its frames for a later Start.
	skipsFrames bool
	// lostSlot takes no content.
	lostSlot   media.PartKey
	sendsPings bool
	// allowsEmptyParts accepts a present part whose frames are in backlog records instead.
	allowsEmptyParts bool
	// omitsChecksums makes the host one of an earlier release.
	omitsChecksums bool
	// declarationWindow is how early in a session a track must start to be declared with it.
	declarationWindow time.Duration
	// afterStep may be nil.
	afterStep func()
}

func newSimulation(t *testing.T) *simulation {
	s := &simulation{
		t: t, payloads: map[media.PartKey][]byte{}, saved: map[media.PartKey]media.SaveNotice{},
		random: rand.New(rand.NewPCG(1, 2)), declarationWindow: time.Second,
	}
	s.startCutter()
	return s
}

func (s *simulation) getTime() time.Time { return testStart.Add(s.now) }

func (s *simulation) startCutter() {
	var err error
	s.cutter, err = NewCutter(Options{
		Channel: "ch0", Log: s, NextIndex: media.FirstIndex(1) + uint64(len(s.records)), Tail: s.records[max(0, len(s.records)-150):],
		ReconnectWindow: testReconnectWindow, Acknowledge: s.acknowledge,
		IsSlotLost: func(track media.Track, index uint64) bool {
			return track == s.lostSlot.Track && index == s.lostSlot.Index
		},
		OnEntrySaved: func(entry *media.IndexEntry) { s.savedEntries = append(s.savedEntries, entry) },
	}, s.getTime())
	require.NoError(s.t, err)
}

func (s *simulation) Append(part media.Part) {
	if part.PartKey == s.lostSlot {
		return
	} else if s.payloads[part.PartKey] != nil {
		s.t.Fatalf("slot %s is written twice", part.PartKey)
	}
	if part.Track == media.TrackIndex {
		record, err := media.DecodeIndexRecord(part.Payload)
		require.NoError(s.t, err)
		s.records = append(s.records, record)
	} else if part.Index >= media.FirstIndex(1)+uint64(len(s.records)) {
		s.t.Fatalf("slot %s precedes its entry", part.PartKey)
	}
	s.payloads[part.PartKey] = part.Payload
	s.saves = append(s.saves, timedItem[media.PartKey]{s.now + testSaveDelay, part.PartKey})
}

func (s *simulation) FindSaved(track media.Track, index uint64) (media.SaveNotice, bool) {
	notice, found := s.saved[media.PartKey{Channel: "ch0", Track: track, Index: index}]
	return notice, found
}

func (s *simulation) markSaved(key media.PartKey) media.SaveNotice {
	s.saved[key] = media.SaveNotice{PartKey: key, Size: len(s.payloads[key]), Hash: media.HashPayload(s.payloads[key])}
	return s.saved[key]
}

func (s *simulation) acknowledge(acknowledgement publish.Acknowledgement) {
	for _, frame := range s.sent[acknowledgement.Track][acknowledgement.FirstFrame:][:acknowledgement.FrameCount] {
		if frame.outcome == nil {
			frame.outcome = &acknowledgement
		}
	}
}

// advance runs saves, video deliveries, ticks and failovers up to target.
func (s *simulation) advance(target time.Duration) {
	const step, tickInterval = 10 * time.Millisecond, 100 * time.Millisecond
	for s.now < target {
		s.now = min(target, (s.now + step).Truncate(step))
		s.deliveries = slices.DeleteFunc(s.deliveries, func(delivery timedItem[*hostFrame]) bool {
			if delivery.at <= s.now {
				s.deliverData(delivery.item)
			}
			return delivery.at <= s.now
		})
		for len(s.saves) > 0 && s.saves[0].at <= s.now {
			key := s.saves[0].item
			s.saves = s.saves[1:]
			s.cutter.HandleSaved(s.markSaved(key))
		}
		if s.now%tickInterval == 0 {
			if s.sendsPings && s.session != 0 {
				s.cutter.HandlePing(s.getTime())
			}
			s.cutter.Tick(s.getTime())
		}
		if len(s.failovers) > 0 && s.failovers[0] <= s.now {
			s.failovers = s.failovers[1:]
			s.failOver()
		}
		if s.afterStep != nil {
			s.afterStep()
		}
	}
}

// failOver loses a random part of what is unsaved, saves the rest without
// acknowledging it, and lets the host resend to a new Cutter.
func (s *simulation) failOver() {
	nextIndex := media.FirstIndex(1) + uint64(len(s.records))
	for _, save := range s.saves {
		if key := save.item; key.Index < nextIndex && s.random.IntN(2) == 0 {
			s.markSaved(key)
		} else if delete(s.payloads, key); key.Track == media.TrackIndex {
			nextIndex = min(nextIndex, key.Index)
		}
	}
	s.records, s.saves, s.deliveries = s.records[:nextIndex-media.FirstIndex(1)], nil, nil
	s.startCutter()
	if s.isResumePending = s.resumesAtNextFrame; !s.isResumePending {
		s.resumeSession()
	}
}

func (s *simulation) resumeSession() {
	s.configs = [media.TrackCount]*media.TrackConfig{}
	for track := range s.awaitsKeyframe {
		s.awaitsKeyframe[track] = media.Track(track).IsVideo() && !s.resendsAllPictures
	}
	start := publish.Start{Session: s.session, Version: publish.Version}
	if s.isLegacyHost {
		start.Version = 0
	}
	if s.hasChangedGeneration {
		start.FirstUnacknowledged[media.TrackIndex] = 1
	}
	s.cutter.Start(start, s.getTime())
	s.sentInOrder = slices.DeleteFunc(s.sentInOrder, func(frame *hostFrame) bool { return frame.outcome != nil })
	for _, frame := range s.sentInOrder {
		if s.configuresBeforeResend && s.configs[frame.Track] == nil {
			s.sendConfig(frame.config)
		}
	}
	for _, frame := range s.sentInOrder {
		s.sendFrame(frame)
	}
}

func (s *simulation) sendConfig(config *media.TrackConfig) {
	if s.configs[config.Track] != config {
		s.configs[config.Track] = config
		require.NoError(s.t, s.cutter.Configure(*config))
	}
}

func (s *simulation) sendFrame(frame *hostFrame) {
	if s.skipsFrames {
		return
	} else if s.awaitsKeyframe[frame.Track] && !frame.Keyframe && frame.Number-1 < uint64(len(s.sent[frame.Track])) {
		if previous := s.sent[frame.Track][frame.Number-1].outcome; previous != nil && !previous.Saved {
			frame.outcome = &publish.Acknowledgement{}
			return
		}
	}
	s.awaitsKeyframe[frame.Track] = false
	header := frame.header
	header.Size = len(frame.encodeData())
	if frame.Track.IsVideo() && !s.omitsChecksums {
		header.Checksum = media.HashPayload(frame.encodeData())
	}
	switch {
	case !frame.Track.IsVideo():
		header.Data = frame.encodeData()
	case frame.dataDelay <= 0:
		s.deliverData(frame)
	default:
		s.deliveries = append(s.deliveries, timedItem[*hostFrame]{s.now + frame.dataDelay, frame})
	}
	if s.maxLiveAge > 0 && s.now-frame.capturedAt > s.maxLiveAge {
		require.NoError(s.t, s.cutter.AddBacklogFrame(header, *frame.config, s.getTime()))
		return
	}
	s.sendConfig(frame.config)
	if err := s.cutter.AddFrame(header, s.getTime()); err != nil {
		s.t.Fatal(err)
	}
	s.checkForcedCutScan(s.cutter.session.inputs[header.Track])
}

// checkForcedCutScan compares the incremental scan of input with one of all its pending frames.
func (s *simulation) checkForcedCutScan(input *input) {
	if s.cutter.session.state == stateUnmapped || len(input.pending) == 0 {
		return
	}
	next := s.cutter.startCut()
	actual, scan := s.cutter.findForcedCut(input, &next), input.forcedCutScan
	input.forcedCutScan = forcedCutScan{}
	if expected := s.cutter.findForcedCut(input, &next); actual != expected {
		s.t.Fatalf("the incremental scan of track %s cuts at %s, expected %s", input.track, actual, expected)
	}
	input.forcedCutScan = scan
}

// declareTrack is client.Publisher.Configure.
func (s *simulation) declareTrack(config *media.TrackConfig) {
	if s.stampedConfigs[config.Track] != config {
		s.stampedConfigs[config.Track] = config
		s.sequencer.Configure(*config)
	}
}

// stampFrame sets the header of frame, and reports whether the host sends it.
func (s *simulation) stampFrame(frame *hostFrame) (isSent bool) {
	frame.header, frame.session = frame.Frame, s.session
	frame.header.CaptureOffset = (testStart.Add(frame.capturedAt+frame.captureError).Sub(time.UnixMicro(int64(s.session))) - frame.DecodeTime).Truncate(time.Microsecond)
	if s.isLegacyHost {
		return true
	}
	s.declareTrack(frame.config)
	header, isSurplus := s.sequencer.Stamp(frame.header)
	if frame.header = header; isSurplus {
		frame.outcome = &publish.Acknowledgement{}
	}
	return !isSurplus
}

func (s *simulation) deliverData(frame *hostFrame) {
	if err := s.cutter.AddVideoData(frame.Track, frame.Number, frame.encodeData()); err != nil {
		s.t.Fatal(err)
	}
}

// publish runs a new session that sends tracks. It declares those that start within s.declarationWindow.
func (s *simulation) publish(tracks ...[]*hostFrame) {
	frames := slices.Concat(tracks...)
	slices.SortStableFunc(frames, func(a, b *hostFrame) int { return cmp.Compare(a.sendAt, b.sendAt) })
	s.advance(frames[0].sendAt)
	s.session, s.sent, s.sentInOrder, s.deliveries = uint64(s.getTime().UnixMicro()), [media.TrackCount][]*hostFrame{}, nil, nil
	s.sequencer, s.stampedConfigs = timing.Sequencer{}, [media.TrackCount]*media.TrackConfig{}
	s.resumeSession()
	for _, track := range tracks {
		if track[0].sendAt < s.now+s.declarationWindow {
			s.declareTrack(track[0].config)
			s.sendConfig(track[0].config)
		}
	}
	s.sendFrames(frames)
}

// sendFrames continues the current session.
func (s *simulation) sendFrames(frames []*hostFrame) {
	for _, frame := range frames {
		if s.advance(frame.sendAt); s.isResumePending {
			s.isResumePending = false
			s.resumeSession()
		}
		frame.Number, frame.id = uint64(len(s.sent[frame.Track])), uint64(len(s.allFrames))
		if s.allFrames = append(s.allFrames, frame); s.stampFrame(frame) {
			s.sent[frame.Track], s.sentInOrder = append(s.sent[frame.Track], frame), append(s.sentInOrder, frame)
			s.sendFrame(frame)
		}
	}
}

// finish ends the session, waits for its parts and checks every invariant.
func (s *simulation) finish(endShow bool) result {
	s.failovers = nil
	s.cutter.Finish(endShow, s.getTime())
	for len(s.deliveries)+len(s.saves) > 0 || s.cutter.backlog.hasFrames() {
		s.advance(s.now + testSaveDelay)
	}
	s.checkEntries()
	return s.checkFrames()
}
