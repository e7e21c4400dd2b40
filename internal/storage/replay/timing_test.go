package replay

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/asticode/go-astits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/media/bitstream"
	"github.com/sobel-market/livedge/internal/protocol/mpegts"
	"github.com/sobel-market/livedge/internal/storage/catalog"
	"github.com/sobel-market/livedge/internal/storage/recording"
	"github.com/sobel-market/livedge/internal/testbed/property"
	"github.com/sobel-market/livedge/internal/testbed/savedshow"
	"github.com/sobel-market/livedge/internal/testbed/synthetic"
)

const (
	entriesPerSecond = int(time.Second / savedshow.PartDuration)
	// timingTolerance is a little over one picture.
	timingTolerance = 50 * time.Millisecond
)

// scriptedLog is a log of several sessions, whose changed segments are built after each step, as the uploader does.
type scriptedLog struct {
	memoryLog
	t             require.TestingT
	videoBitrates []int
	// session numbers the hosts from 1, and is the channel in their stamps. end is the capture time at which its last entry ends.
	session        int
	generator      *savedshow.Generator
	startedAt, end time.Time
	// pause is added to the times of the session's next frames.
	pause time.Duration
	// pictureCount and soundCount count the saved frames. bidSessions has the session that was live at each bid, or "".
	pictureCount, soundCount int
	bidSessions              map[string]string
	segments                 map[string]builtSegment
}

type builtSegment struct {
	stream []byte
	events []recording.Event
}

func newScriptedLog(t require.TestingT) *scriptedLog {
	return &scriptedLog{memoryLog: memoryLog{map[media.PartKey]Slot{}, catalog.New(0)}, t: t, videoBitrates: []int{20_000}, bidSessions: map[string]string{}, segments: map[string]builtSegment{}}
}

func (l *scriptedLog) startSession(start time.Time) {
	l.session++
	generator, err := savedshow.New(synthetic.Options{Channel: fmt.Sprint(l.session), VideoBitrates: l.videoBitrates, AudioBitrate: 12_000, StartTime: start})
	require.NoError(l.t, err)
	l.generator, l.startedAt, l.end = generator, start, start
}

// saveRecord gives every third entry a bid.
func (l *scriptedLog) saveRecord(record *media.IndexRecord, parts []media.Part, session string) {
	entry := &record.Entry
	if entry.Index = l.shows.NextIndex; entry.Index%3 == 1 {
		id := fmt.Sprint("bid ", entry.Index)
		entry.Events, l.bidSessions[id] = []media.Event{{ID: id, Type: "bid", Time: entry.Start + entry.Duration/2, Data: []byte("1")}}, session
	}
	l.slots[media.PartKey{Channel: "ch0", Index: entry.Index}] = Slot{Payload: record.Encode()}
	sounds, err := media.DecodeFrames(nil, record.Audio)
	require.NoError(l.t, err)
	l.soundCount += len(sounds)
	for _, part := range parts {
		frames, err := media.DecodeFrames(nil, part.Payload)
		require.NoError(l.t, err)
		l.pictureCount += len(frames)
		l.slots[media.PartKey{Channel: "ch0", Track: part.Track, Index: entry.Index}] = Slot{Payload: part.Payload}
	}
	require.NoError(l.t, l.shows.AddRecord(record, catalog.Rules{}))
}

func (l *scriptedLog) saveEntries(count int) {
	for range count {
		record, parts := l.generateEntry()
		l.saveRecord(record, parts, fmt.Sprint(l.session))
		l.end = l.end.Add(savedshow.PartDuration)
	}
	l.buildChangedSegments()
}

func (l *scriptedLog) skipEntries(count int) {
	for range count {
		l.generator.Next()
		l.end = l.end.Add(savedshow.PartDuration)
	}
}

// saveHold saves count entries without frames after the end of the session. The last one can end the show.
func (l *scriptedLog) saveHold(count int, endsShow bool) {
	for index := range count {
		start := l.end.Add(time.Duration(index) * savedshow.PartDuration)
		l.saveRecord(&media.IndexRecord{Entry: media.IndexEntry{Duration: savedshow.PartDuration, CaptureTime: start, Hold: true, EndOfShow: endsShow && index == count-1}}, nil, "")
	}
	l.buildChangedSegments()
}

func (l *scriptedLog) buildChangedSegments() {
	for _, show := range l.shows.Shows {
		for index := range show.CountSettledSegments() {
			if show.Timeline.Segments[index].IsArchived() {
				continue
			}
			plan := show.PlanSegment(show.Timeline.FirstNumber + index)
			input, err := LoadAll(context.Background(), l.readSlots, "ch0", plan)
			require.NoError(l.t, err)
			stream, gaps, err := input.BuildSegment(nil, media.TrackVideo0)
			require.NoError(l.t, err)
			l.segments[fmt.Sprint(show.ID, plan.Number)] = builtSegment{stream, input.ListEvents()}
			show.MarkArchived(plan, 0, gaps)
		}
	}
}

// replayPicture has no session if it is of a slate.
type replayPicture struct {
	session     string
	captureTime time.Time
	offset      time.Duration
	isKeyframe  bool
}

// readReplay returns what the built segments of the ended show have.
func (l *scriptedLog) readReplay(show *catalog.Show) (pictures []replayPicture, events []recording.Event) {
	for index := range show.Timeline.Segments {
		segment := l.segments[fmt.Sprint(show.ID, show.Timeline.FirstNumber+index)]
		events = append(events, segment.events...)
		demuxer := astits.NewDemuxer(context.Background(), bytes.NewReader(segment.stream), astits.DemuxerOptPacketSize(188))
		for data, err := demuxer.NextData(); !errors.Is(err, astits.ErrNoMorePackets); data, err = demuxer.NextData() {
			if require.NoError(l.t, err); data.PES == nil || data.PES.Header.StreamID != 0xe0 {
				continue
			}
			var units h264.AnnexB
			require.NoError(l.t, units.Unmarshal(data.PES.Data))
			stamp, _ := synthetic.ReadVideoStamp(bitstream.JoinNALUnits(units))
			offset := media.TicksToDuration(data.PES.Header.OptionalHeader.PTS.Base, media.VideoTimescale) - show.Timeline.Segments[0].Start
			pictures = append(pictures, replayPicture{string(stamp.Channel), stamp.CaptureTime, offset, h264.IsRandomAccess(units)})
		}
	}
	return pictures, events
}

// requireBidsAtTheirPictures requires each bid at a picture of its time, if its session has one, or during a hold any session.
func (l *scriptedLog) requireBidsAtTheirPictures(pictures []replayPicture, events []recording.Event) {
	for _, event := range events {
		offset, session := time.Duration(event.Offset*float64(time.Second)), l.bidSessions[event.ID]
		candidates := slices.DeleteFunc(slices.Clone(pictures), func(picture replayPicture) bool {
			return picture.session == "" || session != "" && picture.session != session || picture.captureTime.Sub(event.Time).Abs() > timingTolerance/2
		})
		if len(candidates) > 0 {
			require.True(l.t, slices.ContainsFunc(candidates, func(picture replayPicture) bool { return (picture.offset - offset).Abs() < timingTolerance }),
				"%s is at %s, and its picture at %s", event.ID, offset, candidates[0].offset)
		}
	}
}

// requireTrueGaps requires a gap of the video wherever two pictures are over 2.5 s apart, and no picture within one.
func (l *scriptedLog) requireTrueGaps(show *catalog.Show, pictures []replayPicture) {
	gaps := slices.DeleteFunc(Listing{Show: show, SegmentCount: len(show.Timeline.Segments)}.ListGaps(), func(gap recording.Gap) bool { return gap.Track != media.TrackVideo0 })
	for index, picture := range pictures {
		for _, gap := range gaps {
			require.False(l.t, picture.captureTime.Sub(gap.From) > timingTolerance && gap.To.Sub(picture.captureTime) > timingTolerance, "the gap %v has the picture of %s", gap, picture.captureTime)
		}
		if from, to := pictures[max(index-1, 0)].captureTime, picture.captureTime; to.Sub(from) > 2500*time.Millisecond {
			unlisted := to.Sub(from)
			for _, gap := range gaps {
				unlisted -= max(min(gap.To.Sub(from), to.Sub(from))-max(gap.From.Sub(from), 0), 0)
			}
			// A picture may last for a second at the end of one segment, and at the start of another.
			require.Less(l.t, unlisted, 2*minStillDuration+timingTolerance, "the unlisted time from %s to %s, with the gaps %v", from, to, gaps)
		}
	}
}

func listHostPictures(pictures []replayPicture) []replayPicture {
	return slices.DeleteFunc(slices.Clone(pictures), func(picture replayPicture) bool { return picture.session == "" })
}

func TestReplayHasEachPictureWithItsBidsAndGaps(t *testing.T) {
	property.Check(t, func(r *rapid.T) {
		log := newScriptedLog(r)
		log.startSession(showStart)
		drawEntryCount := func(label string, maxSeconds int) int {
			return entriesPerSecond * rapid.IntRange(1, maxSeconds).Draw(r, label)
		}
		log.saveEntries(drawEntryCount("seconds", 6))
		for range rapid.IntRange(1, 3).Draw(r, "stepCount") {
			switch rapid.SampledFrom([]string{"replace", "hold", "pause"}).Draw(r, "step") {
			case "replace":
				log.startSession(log.end.Add(-time.Duration(rapid.IntRange(1, 900).Draw(r, "overlapMilliseconds")) * time.Millisecond))
			case "hold":
				// The next host can start with media from the time of the hold.
				count := drawEntryCount("holdSeconds", 20)
				log.saveHold(count, false)
				log.startSession(log.end.Add(time.Duration(rapid.IntRange(0, count).Draw(r, "silentEntries")) * savedshow.PartDuration))
				log.saveEntries(count)
			case "pause":
				log.skipEntries(drawEntryCount("pauseSeconds", 30))
			}
			log.saveEntries(drawEntryCount("seconds", 6))
		}
		log.saveHold(1, true)
		require.Len(r, log.shows.Shows, 1)
		pictures, events := log.readReplay(log.shows.GetLatest())
		pictures = listHostPictures(pictures)
		require.Equal(r, log.pictureCount, len(pictures))
		require.Len(r, events, len(log.bidSessions))
		log.requireBidsAtTheirPictures(pictures, events)
		log.requireTrueGaps(log.shows.GetLatest(), pictures)
	})
}

func TestFirstFramesAfterAPauseOfOverSevenMinutesAreInTheReplay(t *testing.T) {
	log := newScriptedLog(t)
	log.videoBitrates = nil
	log.startSession(showStart)
	log.saveEntries(entriesPerSecond)
	log.skipEntries(440 * entriesPerSecond)
	log.saveEntries(entriesPerSecond)
	log.saveHold(1, true)
	soundCount := 0
	for _, segment := range log.segments {
		for _, frame := range mpegts.ListAudioFrames(segment.stream) {
			if _, isOfHost := synthetic.ReadAudioStamp(frame); isOfHost {
				soundCount++
			}
		}
	}
	require.Equal(t, log.soundCount, soundCount)
}

func TestBidsStayAtTheirPicturesWhenLateFramesMoveTheStart(t *testing.T) {
	log := newScriptedLog(t)
	log.startSession(showStart)
	early, parts := log.generator.Next()
	log.skipEntries(20*entriesPerSecond - 1)
	log.saveEntries(15 * entriesPerSecond)
	log.saveRecord(early, parts, "1")
	log.saveHold(1, true)
	log.requireBidsAtTheirPictures(log.readReplay(log.shows.GetLatest()))
}

func TestShowAfterAnOutageOfItsHostStartsAtAKeyframe(t *testing.T) {
	for phase := range entriesPerSecond {
		log := newScriptedLog(t)
		log.startSession(showStart)
		log.saveEntries(5 * entriesPerSecond)
		log.saveHold(30*entriesPerSecond, true)
		log.skipEntries(36*entriesPerSecond + phase)
		log.saveEntries(5 * entriesPerSecond)
		log.saveHold(1, true)
		require.Len(t, log.shows.Shows, 2)
		pictures, _ := log.readReplay(log.shows.GetLatest())
		require.True(t, listHostPictures(pictures)[0].isKeyframe, "phase %d", phase)
	}
}

func TestSegmentStartsAtAChangeOfTheVideoFormat(t *testing.T) {
	log := newScriptedLog(t)
	log.startSession(showStart)
	log.saveEntries(7 * entriesPerSecond)
	for range 3 * entriesPerSecond {
		record, parts := log.generator.Next()
		for index := range record.Entry.Tracks {
			if track := &record.Entry.Tracks[index]; track.Track.IsVideo() {
				track.InitVersion++
			}
		}
		log.saveRecord(record, parts, "1")
	}
	log.saveHold(1, true)
	playlist := Listing{Show: log.shows.GetLatest(), SegmentCount: len(log.shows.GetLatest().Timeline.Segments)}.BuildPlaylist(media.TrackVideo0)
	require.Contains(t, string(playlist), "#EXT-X-DISCONTINUITY\n#EXT-X-PROGRAM-DATE-TIME:2027-01-02T12:00:07.000Z")
}
