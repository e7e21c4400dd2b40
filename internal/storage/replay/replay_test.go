package replay

import (
	"context"
	"encoding/json"
	"flag"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/media/bitstream"
	"github.com/sobel-market/livedge/internal/node/replica"
	"github.com/sobel-market/livedge/internal/protocol/mpegts"
	"github.com/sobel-market/livedge/internal/storage/catalog"
	"github.com/sobel-market/livedge/internal/storage/recording"
	"github.com/sobel-market/livedge/internal/testbed/property"
	"github.com/sobel-market/livedge/internal/testbed/savedshow"
	"github.com/sobel-market/livedge/internal/testbed/synthetic"
)

var writesTestData = flag.Bool("write-testdata", false, "write the files of the current format version")

var showStart = time.Date(2027, 1, 2, 12, 0, 0, 0, time.UTC)

// memoryLog is a show of 10 s with two renditions and a bid at 5.1 s.
type memoryLog struct {
	slots map[media.PartKey]Slot
	shows *catalog.Catalog
}

func newMemoryLog(t *testing.T) *memoryLog {
	generator, err := savedshow.New(synthetic.Options{Channel: "ch0", VideoBitrates: []int{30_000, 20_000}, AudioBitrate: 12_000, StartTime: showStart})
	require.NoError(t, err)
	log := &memoryLog{map[media.PartKey]Slot{}, catalog.New(0)}
	for index := range 50 {
		record, parts := generator.Next()
		if record.Entry.EndOfShow = index == 49; index == 25 {
			record.Entry.Events = []media.Event{{ID: "b1", Type: "bid", Time: 5100 * time.Millisecond, Data: []byte(`"\n#EXT-X-ENDLIST"`)}}
		}
		for _, part := range append(parts, media.Part{PartKey: media.PartKey{Channel: "ch0", Index: record.Entry.Index}, Payload: record.Encode()}) {
			log.slots[part.PartKey] = Slot{Payload: part.Payload}
		}
		require.NoError(t, log.shows.AddRecord(record, catalog.Rules{}))
	}
	return log
}

func (l *memoryLog) readSlots(_ context.Context, keys []media.PartKey) (slots []Slot) {
	for _, key := range keys {
		slots = append(slots, l.slots[key])
	}
	return slots
}

func (l *memoryLog) load(t *testing.T, number int) (*Input, error) {
	return LoadAll(t.Context(), l.readSlots, "ch0", l.shows.GetLatest().PlanSegment(number))
}

func TestPlaylistListsSegmentsAtKeyframes(t *testing.T) {
	log := newMemoryLog(t)
	listing := Listing{Show: log.shows.GetLatest(), SegmentCount: 3}
	require.Equal(t, "20270102T120000Z-0", listing.Show.ID)
	_, segments, _ := strings.Cut(string(listing.BuildPlaylist(media.VideoTrack(1))), "EVENT\n")
	require.Regexp(t, `^#EXT-X-PROGRAM-DATE-TIME:2027-01-02T12:00:00.000Z
#EXTINF:4.00000,
v1/100.ts
#EXT-X-PROGRAM-DATE-TIME:2027-01-02T12:00:04.000Z
#EXTINF:4.00000,
v1/101.ts
#EXT-X-PROGRAM-DATE-TIME:2027-01-02T12:00:08.000Z
#EXTINF:2.00\d+,
v1/102.ts
#EXT-X-ENDLIST
$`, segments)
	input, err := log.load(t, 101)
	require.NoError(t, err)
	require.InDelta(t, 5.1, input.ListEvents()[0].Offset, 0.001)

	log.shows.Expire(showStart.Add(time.Second))
	require.Contains(t, string(Listing{Show: listing.Show, SegmentCount: 2, MayExpire: true}.BuildPlaylist(media.TrackVideo0)), "#EXT-X-MEDIA-SEQUENCE:101\n")
}

func TestGapsHaveTheirCause(t *testing.T) {
	for slotErr, expectedCause := range map[error]string{replica.ErrAbsent: recording.CauseNotSaved, replica.ErrRemoved: CauseExpired, replica.ErrUnknown: ""} {
		log := newMemoryLog(t)
		log.slots[media.PartKey{Channel: "ch0", Track: media.TrackVideo0, Index: 27}] = Slot{Err: slotErr}
		input, err := log.load(t, 101)
		if expectedCause == "" {
			require.ErrorIs(t, err, replica.ErrUnknown)
			continue
		}
		require.NoError(t, err)
		require.Equal(t, 1, input.CountMissingSlots())
		segment, gaps, err := input.BuildSegment(nil, media.TrackVideo0)
		require.NoError(t, err)
		require.Len(t, gaps, 1)
		require.Equal(t, expectedCause, gaps[0].Cause)
		require.InDelta(t, 5.4, gaps[0].Offset, 0.001)
		require.WithinDuration(t, showStart.Add(6*time.Second), gaps[0].To, time.Millisecond, "the gap lasts until the next keyframe")
		stampCount := 0
		for _, unit := range mpegts.ListNALUnits(segment) {
			if _, found := synthetic.ReadVideoStamp(bitstream.AppendNALUnit(nil, unit)); found {
				stampCount++
			}
		}
		require.Equal(t, 120-18, stampCount)
	}
}

func TestSourceFileRoundTrip(t *testing.T) {
	property.Check(t, func(r *rapid.T) {
		slots, writtenFrames, writer := map[media.PartKey]Slot{}, map[*byte]bool{}, mpegts.NewWriter(nil, 0)
		// A start code in a unit does not survive a transport stream.
		units := rapid.SliceOfN(rapid.SliceOfN(rapid.SampledFrom([]byte{0, 0, 1, 7, 255}), 1, 60), 1, 4)
		for range rapid.IntRange(0, 8).Draw(r, "slotCount") {
			key := media.PartKey{Track: media.Track(rapid.IntRange(0, media.TrackCount-1).Draw(r, "track")), Index: rapid.Uint64().Draw(r, "index")}
			accessUnit := bitstream.JoinNALUnits(units.Draw(r, "units"))
			payload := rapid.SampledFrom([][]byte{media.Frame{Duration: 1, Data: accessUnit}.AppendTo(nil), accessUnit}).Draw(r, "payload")
			if frames, _ := media.DecodeFrames(nil, payload); len(frames) == 1 && len(frames[0].Data) > 0 && rapid.Bool().Draw(r, "isInSegment") {
				writer.WriteVideo(0, 0, false, frames[0].Data)
				writtenFrames[&frames[0].Data[0]] = true
			}
			slots[key] = Slot{payload, rapid.SampledFrom([]error{nil, replica.ErrUnsaved}).Draw(r, "error")}
		}
		file, err := DecodeSourceFile(encodeSourceFile(slots, writtenFrames))
		require.NoError(r, err)
		for key, expected := range slots {
			payload, err := file.ReadPart(key.Track, key.Index, func() (NALUnits, error) { return IndexNALUnits(writer.Bytes()), nil })
			require.Equal(r, expected, Slot{payload, err})
		}
	})
}

func TestVersion1FilesOpen(t *testing.T) {
	log := newMemoryLog(t)
	input, err := log.load(t, 102)
	require.NoError(t, err)
	segment, _, err := input.BuildSegment(nil, media.TrackVideo0)
	require.NoError(t, err)
	_, _, err = input.BuildSegment(nil, media.VideoTrack(1))
	require.NoError(t, err)
	require.Less(t, len(input.BuildSourceFile()), 10_000, "it has little more than the audio")
	encoded, err := json.MarshalIndent(log.shows, "", " ")
	require.NoError(t, err)
	files := map[string][]byte{"102.ts": segment, "102.bin": input.BuildSourceFile(), "catalog.v1.json": encoded}
	for name, content := range files {
		if *writesTestData {
			require.NoError(t, os.WriteFile("testdata/v1/"+name, content, 0o644))
		}
		files[name], err = os.ReadFile("testdata/v1/" + name)
		require.NoError(t, err)
	}
	var stored catalog.Catalog
	require.NoError(t, json.Unmarshal(files["catalog.v1.json"], &stored))
	require.NoError(t, stored.Validate())
	expectedPlan := log.shows.GetLatest().PlanSegment(102)
	expectedPlan.VideoVersion = 0 // The stored show has rule version 0.
	require.Equal(t, expectedPlan, stored.GetLatest().PlanSegment(102))
	file, err := DecodeSourceFile(files["102.bin"])
	require.NoError(t, err)
	require.Len(t, file.Indexes, 10)
	key := media.PartKey{Channel: "ch0", Track: media.TrackVideo0, Index: 41}
	payload, err := file.ReadPart(key.Track, key.Index, func() (NALUnits, error) { return IndexNALUnits(files["102.ts"]), nil })
	require.NoError(t, err)
	require.Equal(t, log.slots[key].Payload, payload)
	_, err = file.ReadPart(key.Track, key.Index, func() (NALUnits, error) { return nil, nil })
	require.ErrorIs(t, err, ErrDamaged)
}

func TestParseNameAcceptsOnlyFilesForViewers(t *testing.T) {
	file, isValid := ParseName("v2/123.ts")
	require.True(t, isValid)
	require.Equal(t, File{KindSegment, media.VideoTrack(2), 123}, file)
	for _, name := range []string{"", TimelineName, FormatSourceName(100), "v0/../source/100.bin", "v5.m3u8", "v0/0100.ts", "v0/100.ts\n", "events/-1.json"} {
		_, isValid := ParseName(name)
		require.False(t, isValid, name)
	}
}

func TestEventThatALaterGenerationSavedAgainIsListedOnce(t *testing.T) {
	for delay, expectedSequences := range map[time.Duration][]uint64{12 * time.Second: {2}, 2 * time.Minute: {2}, 306 * time.Second: {0, 2}} {
		log := newMemoryLog(t)
		first := log.shows.GetLatest()
		first.MarkArchived(first.PlanSegment(101), 0, nil)
		// Another replica continues from a copy.
		encoded, err := json.Marshal(log.shows)
		require.NoError(t, err)
		log.shows = &catalog.Catalog{}
		require.NoError(t, json.Unmarshal(encoded, log.shows))

		generator, err := savedshow.New(synthetic.Options{Channel: "ch0", AudioBitrate: 12_000, StartTime: showStart.Add(delay)})
		require.NoError(t, err)
		record, _ := generator.Next()
		record.Entry.Index, record.Entry.Events = media.FirstIndex(1), []media.Event{{ID: "b1", Type: "bid", Sequence: 2}}
		log.slots[media.PartKey{Channel: "ch0", Index: record.Entry.Index}] = Slot{Payload: record.Encode()}
		require.NoError(t, log.shows.AddRecord(record, catalog.Rules{}))

		var sequences []uint64
		for _, show := range log.shows.Shows {
			for index := range show.Timeline.Segments {
				plan := show.PlanSegment(show.Timeline.FirstNumber + index)
				input, err := LoadAll(t.Context(), log.readSlots, "ch0", plan)
				require.NoError(t, err)
				require.Len(t, input.ListEvents(), plan.EventCount)
				for _, event := range input.ListEvents() {
					sequences = append(sequences, event.Sequence)
				}
			}
		}
		require.Equal(t, expectedSequences, sequences, "after %s", delay)
		require.Equal(t, len(sequences) == 2, log.shows.Shows[0].PlanSegment(101).IsArchived(), "after %s", delay)
	}
}
