package frames

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/asticode/go-astits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/media/bitstream"
	"github.com/sobel-market/livedge/internal/storage/catalog"
	"github.com/sobel-market/livedge/internal/storage/recording"
	"github.com/sobel-market/livedge/internal/storage/replay"
	"github.com/sobel-market/livedge/internal/testbed/synthetic"
)

// archivedSegment is the files of one segment.
type archivedSegment struct {
	streams map[media.Track][]byte
	source  []byte
	events  []recording.Event
}

type segmentKey struct {
	showID string
	number int
}

func (c *cluster) readSlots(ctx context.Context, keys []media.PartKey) []replay.Slot {
	slots := make([]replay.Slot, len(keys))
	for position, key := range keys {
		slots[position].Payload, slots[position].Err = c.ReadPart(ctx, key)
	}
	return slots
}

// archiveLog follows the log as a cataloger does. It writes a segment only when the catalog calls it changed, and continues from a stored copy.
func (c *cluster) archiveLog(t *testing.T) (shows *catalog.Catalog, archived map[segmentKey]archivedSegment) {
	shows, archived = catalog.New(0), map[segmentKey]archivedSegment{}
	archiveChanges := func() {
		for _, show := range shows.Shows {
			for index := range show.CountSettledSegments() {
				if show.Timeline.Segments[index].IsArchived() {
					continue
				}
				plan := show.PlanSegment(show.Timeline.FirstNumber + index)
				input, err := replay.LoadAll(t.Context(), c.readSlots, channelID, plan)
				require.NoError(t, err)
				files := archivedSegment{streams: map[media.Track][]byte{}, events: input.ListEvents()}
				for _, rendition := range plan.ListRenditions() {
					files.streams[rendition], _, err = input.BuildSegment(nil, rendition)
					require.NoError(t, err)
				}
				files.source = input.BuildSourceFile()
				archived[segmentKey{show.ID, plan.Number}] = files
				show.MarkArchived(plan, 0, nil)
			}
		}
		content, err := json.Marshal(shows)
		require.NoError(t, err)
		decoded := &catalog.Catalog{}
		require.NoError(t, json.Unmarshal(content, decoded))
		shows = decoded
	}
	for record, err := range c.ScanIndex(t.Context(), channelID, time.Time{}, time.Time{}) {
		require.NoError(t, err)
		require.NoError(t, shows.AddRecord(record, catalog.Rules{ReconnectWindow: c.reconnectWindow}))
		if record.Entry.Index%10 == 0 {
			archiveChanges()
		}
	}
	if show := shows.GetLatest(); show != nil {
		show.MarkEnded()
	}
	archiveChanges()
	return shows, archived
}

// readStream returns the host's frames in a transport stream, the video first.
func (h *host) readStream(t *testing.T, stream []byte) (tracks [2][]exportedFrame) {
	addFrame := func(slot int, stamp synthetic.Stamp, position time.Duration) {
		frames := h.frames[stamp.Track]
		written := frames[sort.Search(len(frames), func(index int) bool { return frames[index].CaptureTime.UnixMicro() >= stamp.CaptureTime.UnixMicro() })]
		tracks[slot] = append(tracks[slot], exportedFrame{written, position})
	}
	demuxer := astits.NewDemuxer(t.Context(), bytes.NewReader(stream), astits.DemuxerOptPacketSize(188))
	for data, err := demuxer.NextData(); !errors.Is(err, astits.ErrNoMorePackets); data, err = demuxer.NextData() {
		require.NoError(t, err)
		if data.PES != nil && data.PES.Header.StreamID == 0xe0 {
			var units h264.AnnexB
			require.NoError(t, units.Unmarshal(data.PES.Data))
			if stamp, found := synthetic.ReadVideoStamp(bitstream.JoinNALUnits(units)); found {
				addFrame(0, stamp, media.TicksToDuration(data.PES.Header.OptionalHeader.DTS.Base, media.VideoTimescale))
			}
		} else if data.PES != nil && data.PES.Header.StreamID == 0xc0 {
			var packets mpeg4audio.ADTSPackets
			require.NoError(t, packets.Unmarshal(data.PES.Data))
			start := media.TicksToDuration(data.PES.Header.OptionalHeader.PTS.Base, media.VideoTimescale)
			for index, packet := range packets {
				if stamp, found := synthetic.ReadAudioStamp(packet.AU); found {
					addFrame(1, stamp, start+media.TicksToDuration(int64(index*media.AudioFrameSamples), uint32(packet.SampleRate)))
				}
			}
		}
	}
	return tracks
}

// requireOneTrackPerRun checks the pictures in a file of rendition. Each
// encoder run has those of one track, which is rendition, or a higher one that substitutes for it.
func requireOneTrackPerRun(t *testing.T, rendition media.Track, pictures []exportedFrame) {
	runTracks := map[int]media.Track{}
	for _, picture := range pictures {
		if track, isKnown := runTracks[picture.runIndex]; isKnown && track != picture.Track || picture.Track > rendition {
			t.Fatalf("the archive's %s has %s", rendition, picture)
		}
		runTracks[picture.runIndex] = picture.Track
	}
}

// checkArchive requires every acknowledged frame once in the files of its own track, every bid once, and every slot in the source files.
func (h *host) checkArchive(t *testing.T) {
	shows, archived := h.cluster.archiveLog(t)
	frameCounts, eventCounts := map[*writtenFrame]int{}, map[string]int{}
	for _, show := range shows.Shows {
		var lastFrames [media.TrackCount]*exportedFrame
		for index := range show.Timeline.Segments {
			plan := show.PlanSegment(show.Timeline.FirstNumber + index)
			require.True(t, plan.Start < plan.End && plan.End-plan.Start <= catalog.MaxSegmentDuration, "segment %d lasts from %s to %s", plan.Number, plan.Start, plan.End)
			files := archived[segmentKey{show.ID, plan.Number}]
			require.Len(t, files.events, plan.EventCount)
			for _, event := range files.events {
				eventCounts[event.ID]++
			}
			for rendition, stream := range files.streams {
				tracks := h.readStream(t, stream)
				if rendition != media.TrackVideo0 {
					tracks[1] = nil
				}
				requireOneTrackPerRun(t, rendition, tracks[0])
				for slot, fileTrack := range []media.Track{rendition, media.TrackAudio} {
					for _, frame := range tracks[slot] {
						if frame.Track == fileTrack {
							frameCounts[frame.writtenFrame]++
						}
						if last := lastFrames[fileTrack]; last != nil && (!frame.CaptureTime.After(last.CaptureTime) || frame.position < last.position) {
							t.Fatalf("the archive's %s has %s at %s after %s at %s", fileTrack, frame, frame.position, last, last.position)
						}
						lastFrames[fileTrack] = &frame
					}
				}
				all := slices.Concat(tracks[:]...)
				slices.SortStableFunc(all, func(a, b exportedFrame) int { return a.CaptureTime.Compare(b.CaptureTime) })
				h.checkTiming(t, "the archive", all, &recording.Manifest{})
			}
		}
		h.cluster.checkSourceFiles(t, show, archived)
	}
	for track := range h.frames {
		for _, frame := range h.listExpectedFrames(media.Track(track), recording.Range{}) {
			require.Equal(t, 1, frameCounts[frame], "copies of %s in the archive", frame)
		}
	}
	for id := range h.cluster.savedEvents {
		require.Equal(t, 1, eventCounts[id], "copies of %s in the archive", id)
	}
}

func (c *cluster) checkSourceFiles(t *testing.T, show *catalog.Show, archived map[segmentKey]archivedSegment) {
	for record, err := range c.ScanIndex(t.Context(), channelID, time.Time{}, time.Time{}) {
		require.NoError(t, err)
		if index := record.Entry.Index; index < show.First || index >= show.Next {
			continue
		}
		files := archived[segmentKey{show.ID, show.Timeline.FindSegmentOfEntry(record.Entry.Index)}]
		source, err := replay.DecodeSourceFile(files.source)
		require.NoError(t, err)
		runs, err := catalog.ListRuns(record)
		require.NoError(t, err)
		keys := []media.PartKey{{Channel: channelID, Index: record.Entry.Index}}
		for _, run := range runs {
			keys = append(keys, run.GetSlot(channelID))
		}
		for position, expected := range c.readSlots(t.Context(), keys) {
			key := keys[position]
			payload, err := source.ReadPart(key.Track, key.Index, func() (replay.NALUnits, error) { return replay.IndexNALUnits(files.streams[key.Track]), nil })
			require.True(t, bytes.Equal(expected.Payload, payload) && errors.Is(err, expected.Err), "the archive's copy of %s: %v", key, err)
		}
	}
}
