package timeline

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
)

// A host skips to its live point after a Start. Viewers learn of the skipped frames only from an entry that lacks the track.
func TestFramesThatTheHostSkipsAreSignalledByAnEntry(t *testing.T) {
	for _, frameRate := range []int{15, 30, 60} {
		for skipDuration := 25 * time.Millisecond; skipDuration < 500*time.Millisecond; skipDuration += 45 * time.Millisecond {
			for skipStart := 1500 * time.Millisecond; skipStart < 2100*time.Millisecond; skipStart += 35 * time.Millisecond {
				frames := slices.Concat(generateAudio(48000, 0, 4*time.Second), generateVideo(float64(frameRate), frameRate, 0, 4*time.Second))
				slices.SortStableFunc(frames, func(a, b *hostFrame) int { return cmp.Compare(a.sendAt, b.sendAt) })
				first := slices.IndexFunc(frames, func(frame *hostFrame) bool { return frame.capturedAt >= skipStart })
				end := slices.IndexFunc(frames, func(frame *hostFrame) bool { return frame.capturedAt >= skipStart+skipDuration })
				s := newSimulation(t)
				s.publish(frames[:1], frames[1:first])
				s.skipsFrames = true
				s.sendFrames(frames[first:end])
				s.skipsFrames = false
				s.sendFrames(frames[end:])
				s.maxLiveAge = time.Nanosecond
				s.resumeSession()
				require.Equal(t, noFrames, s.finish(true).discardedCount)
				require.Empty(t, s.listUnsignalledSkips(), "%d frames a second, skip of %s from %s", frameRate, skipDuration, skipStart)
			}
		}
	}
}

// listUnsignalledSkips returns the present parts whose frames do not follow those of a present part before them.
func (s *simulation) listUnsignalledSkips() (skips []media.PartKey) {
	nextNumbers := map[media.Track]uint64{}
	for _, record := range s.records {
		state, err := record.DecodeOriginState()
		require.NoError(s.t, err)
		for _, named := range state.Parts {
			if trackEntry, _ := record.Entry.FindTrack(named.Track); !trackEntry.Present || named.IsRepeat {
				delete(nextNumbers, named.Track)
				continue
			}
			if expected, found := nextNumbers[named.Track]; found && named.First != expected {
				skips = append(skips, media.PartKey{Track: named.Track, Index: record.Entry.Index})
			}
			nextNumbers[named.Track] = named.End()
		}
	}
	return skips
}

// chunkEnd is a Streamer that keeps the end of the latest chunk.
type chunkEnd struct{ position time.Duration }

func (*chunkEnd) ListStreamedTracks() media.TrackSet {
	return media.TrackSet(0).With(media.TrackAudio).With(media.TrackVideo0)
}

func (e *chunkEnd) AppendChunks(chunks []*media.SourceChunk) {
	for _, chunk := range chunks {
		e.position = max(e.position, media.TicksToDuration(chunk.StartTicks+chunk.DurationTicks, chunk.Timescale))
	}
}

// A viewer gets no filler for a position that chunks have covered, and would play those beside the frames after the jump.
func TestJumpAfterAFailoverFollowsAHoldThatNoChunkCovers(t *testing.T) {
	const outage = 4500 * time.Millisecond
	for failedAt := 2 * time.Second; failedAt < 2500*time.Millisecond; failedAt += 45 * time.Millisecond {
		frames := slices.Concat(generateAudio(48000, 0, 9*time.Second), generateVideo(30, 30, 0, 9*time.Second))
		slices.SortStableFunc(frames, func(a, b *hostFrame) int { return cmp.Compare(a.sendAt, b.sendAt) })
		first := slices.IndexFunc(frames, func(frame *hostFrame) bool { return frame.capturedAt >= failedAt })
		end := slices.IndexFunc(frames, func(frame *hostFrame) bool { return frame.capturedAt >= failedAt+outage })
		s, streamed := newSimulation(t), &chunkEnd{}
		s.cutter.options.Streamer = streamed
		s.publish(frames[:1], frames[1:first])
		// The next origin starts only at the end of the outage.
		s.resumesAtNextFrame, s.skipsFrames = true, true
		s.failOver()
		s.isResumePending, s.now = false, frames[end-1].sendAt
		s.sendFrames(frames[first:end])
		s.startCutter()
		s.skipsFrames, s.maxLiveAge = false, 300*time.Millisecond
		s.resumeSession()
		s.sendFrames(frames[end:])
		require.Equal(t, noFrames, s.finish(true).discardedCount)

		jump := slices.IndexFunc(s.records, func(record *media.IndexRecord) bool {
			return record.Entry.DiscontinuitySequence != s.records[0].Entry.DiscontinuitySequence
		})
		hold := s.records[jump-1].Entry
		require.True(t, hold.Hold, "failover at %s", failedAt)
		require.GreaterOrEqual(t, hold.Start, streamed.position, "failover at %s", failedAt)
	}
}
