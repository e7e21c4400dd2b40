package timeline

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/media/bitstream"
	"github.com/sobel-market/livedge/internal/testbed/property"
)

// fakeTranscoder supervises a transcoder of one rendition, whose pictures have the stamp of the source's and the number of its process.
type fakeTranscoder struct {
	*simulation
	isEnabled func() bool
	getDelay  func() time.Duration
	// killTimes are when the process dies.
	killTimes    []time.Duration
	owner        *Cutter
	source       media.VideoSource
	run          *TranscoderRun
	processCount int
	outputs      []timedItem[media.DerivedPicture]
}

func addFakeTranscoder(s *simulation) *fakeTranscoder {
	fake := &fakeTranscoder{simulation: s, isEnabled: func() bool { return true }, getDelay: func() time.Duration { return 20 * time.Millisecond }}
	s.afterStep = fake.step
	return fake
}

func (f *fakeTranscoder) step() {
	source, hasSource := f.cutter.DescribeSource()
	isKilled := len(f.killTimes) > 0 && f.killTimes[0] <= f.now
	if isKilled {
		f.killTimes = f.killTimes[1:]
	}
	if f.run != nil && (isKilled || f.owner != f.cutter || !f.isEnabled() || hasSource && (source.Track != f.source.Track || source.Width != f.source.Width)) {
		f.run.Stop()
		f.run, f.outputs = nil, nil
	}
	if f.run == nil && hasSource && f.isEnabled() {
		f.owner, f.source, f.processCount = f.cutter, source, f.processCount+1
		f.run = f.cutter.StartTranscoder(source, f.writePicture, []int{100_000}, true)
	}
	for ; len(f.outputs) > 0 && f.outputs[0].at <= f.now; f.outputs = f.outputs[1:] {
		require.NoError(f.t, f.run.AddPicture(f.outputs[0].item, f.getTime()))
	}
}

func (f *fakeTranscoder) writePicture(source media.SourcePicture) {
	if source.Action == media.ActionDecode {
		return
	}
	id, _ := readStamp(source.Data)
	picture := media.DerivedPicture{
		PresentationTime: source.PresentationTime.Round(time.Millisecond),
		Data:             bitstream.AppendNALUnit(nil, binary.BigEndian.AppendUint64([]byte{0x41, byte(f.processCount), 0xa5}, id)),
	}
	if source.Action == media.ActionEncodeKeyframe {
		picture.Config = newVideoConfig(0, f.source.Width/2, f.source.Height/2).Data
	}
	f.outputs = append(f.outputs, timedItem[media.DerivedPicture]{f.now + f.getDelay(), picture})
}

// describeDerivedTrack checks the derived parts, and returns a character for each entry: '-' without
// a derived track, '.' if that is absent, 'x' if its part is never saved, 'K' for a keyframe and 'p' otherwise.
func (s *simulation) describeDerivedTrack() string {
	var text strings.Builder
	var previous media.TrackEntry
	var process byte
	for position, record := range s.records {
		entry := &record.Entry
		derived, source := entry.Tracks[len(entry.Tracks)-1], entry.ListHostTracks()[len(entry.ListHostTracks())-1]
		if position > 0 && (derived.IsDerived != previous.IsDerived || derived.InitVersion != previous.InitVersion) {
			s.failUnless(entry.PartInSegment == 0 && len(entry.Configs) == len(entry.Tracks), entry, "derived track changes inside a segment")
			s.failUnless(!derived.IsDerived || !previous.IsDerived || entry.DiscontinuitySequence != s.records[position-1].Entry.DiscontinuitySequence, entry, "configuration changes without a discontinuity")
		}
		s.failUnless(!derived.IsDerived || !derived.Present || source.Present && (derived.Keyframe || previous.IsDerived && previous.Present), entry, "derived part is not decodable")
		payload := s.payloads[media.PartKey{Channel: "ch0", Track: derived.Track, Index: entry.Index}]
		switch previous = derived; {
		case !derived.IsDerived:
			text.WriteByte('-')
		case !derived.Present:
			s.failUnless(payload == nil, entry, "absent part is saved")
			text.WriteByte('.')
		case payload == nil:
			text.WriteByte('x')
		case derived.FrameCount == 0:
			text.WriteByte('p')
		default:
			state, _ := record.DecodeOriginState()
			frames, err := state.RestoreFrames(derived, payload)
			require.NoError(s.t, err)
			s.failUnless(len(frames) == source.FrameCount && frames[0].Keyframe == derived.Keyframe, entry, "derived part differs from its entry")
			for _, frame := range frames {
				id, _ := readStamp(frame.Data)
				original, ownProcess := s.allFrames[id], frame.Data[len(frame.Data)-stampSize-1]
				s.failUnless(original.Track == source.Track && frame.Number == original.Number && frame.DecodeTime == original.header.DecodeTime, entry, "derived frame has another identity")
				s.failUnless(frame.Keyframe || !original.Keyframe && ownProcess == process, entry, "derived frame depends on another process, or misses a keyframe")
				process = ownProcess
			}
			text.WriteByte(map[bool]byte{true: 'K', false: 'p'}[derived.Keyframe])
		}
	}
	return text.String()
}

// drain ends the show like finish, whose checks know only the host's tracks.
func (s *simulation) drain() {
	s.failovers = nil
	s.cutter.Finish(true, s.getTime())
	s.advance(s.now + time.Second)
}

func TestDerivedTrackStartsRestartsAndEndsWithoutADiscontinuity(t *testing.T) {
	s := newSimulation(t)
	fake := addFakeTranscoder(s)
	fake.isEnabled, fake.killTimes = func() bool { return s.now > 1200*time.Millisecond && s.now < 8*time.Second }, []time.Duration{4700 * time.Millisecond}
	s.publish(generateAudio(48000, 0, 22*time.Second), generateVideo(30, 60, 0, 22*time.Second))
	s.drain()
	assert.Regexp(t, `^-{5,7}Kp+Kp{9}Kp+x?\.?Kp+Kp+x?\.{50,55}-+$`, s.describeDerivedTrack())
	assert.Zero(t, s.records[len(s.records)-1].Entry.DiscontinuitySequence)
}

func TestNewOriginContinuesTheDerivedTrackAtTheNextKeyframe(t *testing.T) {
	s := newSimulation(t)
	addFakeTranscoder(s)
	s.failovers = []time.Duration{4500 * time.Millisecond}
	s.publish(generateAudio(48000, 0, 10*time.Second), generateVideo(30, 60, 0, 10*time.Second))
	s.drain()
	assert.Regexp(t, `^-{2,3}(Kp*)+x{0,2}\.{1,10}(Kp+)+\.?$`, s.describeDerivedTrack())
	assert.Zero(t, s.records[len(s.records)-1].Entry.DiscontinuitySequence)
}

func TestLateTranscoderIsAbsentUntilItHasCaughtUp(t *testing.T) {
	s := newSimulation(t)
	addFakeTranscoder(s).getDelay = func() time.Duration {
		if s.now > 3*time.Second && s.now < 4*time.Second {
			return 2 * time.Second
		}
		return 0
	}
	s.publish(generateAudio(48000, 0, 10*time.Second), generateVideo(30, 60, 0, 10*time.Second))
	s.drain()
	assert.Regexp(t, `^-{2,3}(Kp*)+\.{10,16}(Kp*)+\.?$`, s.describeDerivedTrack())
}

func TestRotationChangesTheDerivedTrackAtAKeyframeOfTheSource(t *testing.T) {
	s := newSimulation(t)
	addFakeTranscoder(s)
	s.publish(generateAudio(48000, 0, 8*time.Second), generateVideo(30, 30, 0, 4*time.Second), generateFrames(newVideoConfig(media.TrackVideo0, 180, 320), 30, 30, 4*time.Second, 8*time.Second))
	s.drain()
	assert.Regexp(t, `^-{2,3}(Kp*)+x?\.{0,5}(Kp{4})+\.?$`, s.describeDerivedTrack())
	for position, record := range s.records[1:] {
		if entry := &record.Entry; entry.DiscontinuitySequence != s.records[position].Entry.DiscontinuitySequence {
			assert.True(t, entry.Tracks[1].Keyframe, "the source has a keyframe at the discontinuity of entry %d", position+1)
		}
	}
	assert.Equal(t, 160, s.cutter.ListDerivedSizes()[0].Y)
}

func TestLateRenditionOfTheHostDisplacesTheDerivedTrack(t *testing.T) {
	s := newSimulation(t)
	addFakeTranscoder(s)
	s.publish(generateAudio(48000, 0, 8*time.Second), generateVideo(30, 30, 0, 8*time.Second), generateFrames(newVideoConfig(media.VideoTrack(1), 256, 144), 30, 30, 4*time.Second, 8*time.Second))
	s.drain()
	assert.Regexp(t, `^-{2,3}(Kp*)+x?\.?-{1,4}(Kp*)+\.?$`, s.describeDerivedTrack())
	last := s.records[len(s.records)-2].Entry.Tracks
	require.Len(t, last, 4)
	assert.Equal(t, []bool{false, true}, []bool{last[2].IsDerived, last[3].IsDerived})
}

func TestNoTranscoderChangesTheHostsTracks(t *testing.T) {
	property.Check(t, func(r *rapid.T) {
		drawTimes := func(label string, maxCount int) (times []time.Duration) {
			for _, milliseconds := range rapid.SliceOfN(rapid.IntRange(500, 9000), 0, maxCount).Draw(r, label) {
				times = append(times, time.Duration(milliseconds)*time.Millisecond)
			}
			slices.Sort(times)
			return times
		}
		failovers, kills, stalls, gaps := drawTimes("failovers", 2), drawTimes("kills", 3), drawTimes("stalls", 2), drawTimes("gaps", 1)
		frameRate, keyframeEvery := rapid.SampledFrom([]float64{15, 30, 60}).Draw(r, "frame rate"), rapid.SampledFrom([]int{1, 30, 120}).Draw(r, "keyframe interval")
		dataDelay := time.Duration(rapid.IntRange(0, 400).Draw(r, "data delay")) * time.Millisecond
		var results [2]string
		for variant := range results {
			s := newSimulation(t)
			if s.failovers = failovers; variant == 1 {
				fake := addFakeTranscoder(s)
				fake.killTimes, fake.getDelay = kills, func() time.Duration {
					if slices.ContainsFunc(stalls, func(stall time.Duration) bool { return (s.now - stall).Abs() < 300*time.Millisecond }) {
						return time.Second
					}
					return 30 * time.Millisecond
				}
			}
			video := generateVideo(frameRate, keyframeEvery, 0, 10*time.Second)
			for _, gap := range gaps {
				video = removeFrames(video, gap, gap+700*time.Millisecond)
			}
			for _, frame := range video {
				frame.dataDelay = dataDelay
			}
			s.publish(generateAudio(48000, 0, 10*time.Second), video)
			s.drain()
			s.describeDerivedTrack()
			var text bytes.Buffer
			// A failover loses a random part of what is unsaved, which includes derived parts.
			for _, record := range s.records {
				if entry := &record.Entry; len(failovers) == 0 {
					fmt.Fprintln(&text, entry.ListHostTracks(), entry.CutDelay, entry.DiscontinuitySequence, media.HashPayload(s.payloads[media.PartKey{Channel: "ch0", Track: media.TrackVideo0, Index: entry.Index}]))
				}
			}
			results[variant] = text.String()
			for _, frame := range s.allFrames {
				require.True(r, frame.outcome != nil && frame.outcome.Saved, "frame %d of track %s is saved", frame.Number, frame.Track)
			}
		}
		require.Equal(r, results[0], results[1])
	})
}
