package legacy_test

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/ingest/timeline"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/publish"
	"github.com/sobel-market/livedge/internal/storage/recording"
	"github.com/sobel-market/livedge/internal/testbed/synthetic"
)

// upgradedLog is one session that origins of both formats have written in turn. It is a timeline.Log.
type upgradedLog struct {
	storedLog
	t *testing.T
	// original has the whole session as release 65ef63e has written it, and frames the host's frames in it.
	original *storedLog
	frames   []publish.Frame
	configs  []media.TrackConfig
	session  uint64
	// hidesPictureNumbers makes frame_num unreadable, so that only times and indexes show which pictures are consecutive.
	hidesPictureNumbers bool
	// isSaved has the frames of Parts, by track and number.
	isSaved map[[2]uint64]bool
}

func (l *upgradedLog) Append(part media.Part) {
	l.Parts = append(l.Parts, storedPart{Track: part.Track, Index: part.Index, Payload: hex.EncodeToString(part.Payload)})
}

func (l *upgradedLog) ReadPart(ctx context.Context, key media.PartKey) ([]byte, error) {
	payload, err := l.storedLog.ReadPart(ctx, key)
	if l.hidesPictureNumbers && key.Track == media.TrackVideo0 {
		// The first bytes of the synthetic sequence parameter set become those of filler data.
		payload = bytes.ReplaceAll(payload, []byte{0x67, 0x42, 0xc0}, []byte{0x0c, 0x42, 0xc0})
	}
	return payload, err
}

func (*upgradedLog) FindSaved(media.Track, uint64) (media.SaveNotice, bool) {
	return media.SaveNotice{}, false
}

func readStamp(track media.Track, data []byte) (synthetic.Stamp, bool) {
	if track.IsVideo() {
		return synthetic.ReadVideoStamp(data)
	}
	return synthetic.ReadAudioStamp(data)
}

// decodePart returns the record, if part is one, and the host's frames in part.
func (l *upgradedLog) decodePart(part storedPart) (record *media.IndexRecord, frames []publish.Frame) {
	payload, err := hex.DecodeString(part.Payload)
	require.NoError(l.t, err)
	if part.Track == media.TrackIndex {
		record, err = media.DecodeIndexRecord(payload)
		require.NoError(l.t, err)
		payload, l.session = record.Audio, record.FindSession()
	}
	stored, err := media.DecodeFrames(nil, payload)
	require.NoError(l.t, err)
	for _, frame := range stored {
		if stamp, isStamped := readStamp(part.Track, frame.Data); isStamped {
			decodeTime := stamp.CaptureTime.Sub(media.GetSessionStart(l.session))
			frames = append(frames, publish.Frame{Track: stamp.Track, Number: stamp.Index, Keyframe: frame.Keyframe, DecodeTime: decodeTime, Size: len(frame.Data), Data: frame.Data})
		}
	}
	return record, frames
}

func newUpgradedLog(t *testing.T, original *storedLog) *upgradedLog {
	log := &upgradedLog{t: t, original: original, isSaved: map[[2]uint64]bool{}}
	for _, part := range original.Parts {
		record, frames := log.decodePart(part)
		if log.frames = append(log.frames, frames...); log.configs == nil {
			log.configs = record.Entry.Configs
		}
	}
	slices.SortStableFunc(log.frames, func(a, b publish.Frame) int { return cmp.Compare(a.DecodeTime, b.DecodeTime) })
	return log
}

// copyOldEntries adds the original entries from first to before end to generation, and those of their parts that isKept selects.
func (l *upgradedLog) copyOldEntries(generation uint32, first, end uint64, isKept func() bool) (tail []*media.IndexRecord) {
	for _, part := range l.original.Parts {
		if part.Index < first || part.Index >= end || part.Track != media.TrackIndex && !isKept() {
			continue
		}
		record, frames := l.decodePart(part)
		if part.Index += media.FirstIndex(generation) - first; record != nil {
			record.Entry.Index = part.Index
			part.Payload, tail = hex.EncodeToString(record.Encode()), append(tail, record)
		}
		l.Parts = append(l.Parts, part)
		// Some saved parts are not acknowledged, so the host sends their frames again.
		for isAcknowledged := isKept(); isAcknowledged && len(frames) > 0; frames = frames[1:] {
			l.isSaved[[2]uint64{uint64(frames[0].Track), frames[0].Number}] = true
		}
	}
	return tail
}

// runNewOrigin sends it the unacknowledged frames before end, none earlier than start.
func (l *upgradedLog) runNewOrigin(nextIndex uint64, tail []*media.IndexRecord, start, end time.Duration) {
	getTime := media.GetSessionStart(l.session).Add
	cutter, err := timeline.NewCutter(timeline.Options{Log: l, NextIndex: nextIndex, Tail: tail, ReconnectWindow: time.Minute, Acknowledge: func(publish.Acknowledgement) {}}, getTime(start))
	require.NoError(l.t, err)
	unacknowledged := slices.DeleteFunc(slices.Clone(l.frames), func(frame publish.Frame) bool { return l.isSaved[[2]uint64{uint64(frame.Track), frame.Number}] })
	hello := publish.Start{Session: l.session, Version: publish.Version}
	for _, frame := range slices.Backward(unacknowledged) {
		hello.FirstUnacknowledged[frame.Track] = frame.Number
	}
	cutter.Start(hello, getTime(start))
	for _, config := range l.configs {
		require.NoError(l.t, cutter.Configure(config))
	}
	for _, frame := range unacknowledged {
		if frame.DecodeTime < end {
			require.NoError(l.t, cutter.AddFrame(frame, getTime(max(start, frame.DecodeTime))))
		}
	}
	cutter.Finish(false, getTime(max(start, end)))
	for elapsed := time.Duration(0); elapsed < time.Second; elapsed += 50 * time.Millisecond {
		cutter.Tick(getTime(max(start, end) + elapsed))
	}
}

// requireEveryFrame requires the export of [from, to) to have each frame once, in order and at its time, without a gap.
func (l *upgradedLog) requireEveryFrame(from, to time.Duration) {
	getTime := media.GetSessionStart(l.session).Add
	export, err := recording.Plan(l.t.Context(), l, recording.Range{Rendition: media.TrackVideo0, From: getTime(from), To: getTime(to)})
	require.NoError(l.t, err)
	var file bytes.Buffer
	manifest, err := export.Write(l.t.Context(), &file)
	require.NoError(l.t, err)
	var parts fmp4.Parts
	require.NoError(l.t, parts.Unmarshal(file.Bytes()))
	counts := map[media.Track]uint64{}
	for _, part := range parts {
		fragment := part.Tracks[0]
		track, timescale, ticks := []media.Track{media.TrackVideo0, media.TrackAudio}[fragment.ID-1], []uint32{media.VideoTimescale, 48000}[fragment.ID-1], int64(fragment.BaseTime)
		for _, sample := range fragment.Samples {
			stamp, _ := readStamp(track, sample.Payload)
			if _, hasFrames := counts[track]; !hasFrames {
				counts[track] = stamp.Index
				require.True(l.t, stamp.CaptureTime.Before(getTime(from+25*time.Millisecond)), "track %s starts at frame %d", track, stamp.Index)
			}
			require.Equal(l.t, counts[track], stamp.Index, "track %s with the gaps %+v", track, manifest.Gaps)
			require.WithinDuration(l.t, stamp.CaptureTime, manifest.From.Add(media.TicksToDuration(ticks+int64(sample.PTSOffset), timescale)), 25*time.Millisecond)
			counts[track], ticks = counts[track]+1, ticks+int64(sample.Duration)
		}
	}
	for _, frame := range l.frames {
		require.True(l.t, frame.DecodeTime >= to-25*time.Millisecond || frame.Number < counts[frame.Track], "the export ends before frame %d of track %s", frame.Number, frame.Track)
	}
	require.Empty(l.t, manifest.Gaps)
}

func TestSessionThatSpansAnUpgradeHasEachFrameOnce(t *testing.T) {
	// These logs have 10 s of one session, with the late parts of an outage from 2.2 s until 7 s to 8 s.
	originals := readLogs(t, "KeyframeAtTheEndOfABacklogLeavesNoGap")
	const duration = 10 * time.Second
	for seed := range uint64(120) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			log := newUpgradedLog(t, originals[random.IntN(len(originals))])
			log.hidesPictureNumbers = seed%2 == 0
			var tail []*media.IndexRecord
			var start time.Duration
			var nextIndex uint64
			if startsOld := seed%3 != 0; startsOld {
				nextIndex = 5 + random.Uint64N(30)
				tail = log.copyOldEntries(0, 0, nextIndex, func() bool { return random.IntN(5) > 0 })
				start = time.Duration(nextIndex)*200*time.Millisecond + time.Duration(random.Int64N(int64(2*time.Second)))
			}
			if startsGeneration := random.IntN(3) == 0; startsGeneration {
				nextIndex, tail = media.FirstIndex(1), nil
			}
			if endsNew := seed%3 == 1; endsNew {
				log.runNewOrigin(nextIndex, tail, start, duration)
			} else {
				// The old origin gets the last second of the new one's frames again.
				end := start + time.Second + time.Duration(random.Int64N(int64(duration-start-time.Second)))
				log.runNewOrigin(nextIndex, tail, start, end)
				log.copyOldEntries(2, uint64((end-time.Second)/(200*time.Millisecond)), 1000, func() bool { return true })
			}
			log.requireEveryFrame(0, duration)
			from := time.Duration(random.Int64N(int64(duration - time.Second)))
			log.requireEveryFrame(from, from+time.Second)
		})
	}
}
