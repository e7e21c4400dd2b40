package timeline

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/testbed/knownbug"
)

// restoreAudio gives the cutter one audio frame that was captured at capturedAt, and lets it save that.
func (s *simulation) restoreAudio(session, number uint64, capturedAt time.Time) {
	frames := []media.SourceFrame{{Number: number, DecodeTime: capturedAt.Sub(media.GetSessionStart(session)), CaptureTime: capturedAt, Keyframe: true, Data: []byte{1, 2}}}
	require.NoError(s.t, s.cutter.RestoreFrames(media.BacklogRun{Session: session, Config: *newAudioConfig(48000), Frames: frames}, s.getTime()))
	s.advance(s.now + time.Second)
}

// findCarrier returns the entry whose backlog record has the audio frame with number.
func (s *simulation) findCarrier(session, number uint64) *media.IndexEntry {
	for _, record := range s.records {
		state, err := record.DecodeOriginState()
		require.NoError(s.t, err)
		for _, run := range state.Backlog {
			if run.Session == session && run.First == number {
				return &record.Entry
			}
		}
	}
	require.FailNow(s.t, "no backlog record has the frame")
	return nil
}

func TestAdoptedSessionSavesRestoredFramesWithinReachAfterAnyOutage(t *testing.T) {
	for _, outage := range []time.Duration{30 * time.Second, 5 * time.Minute, 10 * time.Minute, 24 * time.Hour} {
		t.Run(fmt.Sprint(outage), func(t *testing.T) {
			s, session, capturedAt := newSimulation(t), uint64(testStart.UnixMicro()), testStart.Add(time.Minute)
			s.now = time.Minute + outage
			s.cutter.AdoptEndedSession(session, s.getTime())
			// The second frame stands for an earlier one from another replica.
			s.restoreAudio(session, 9, capturedAt)
			s.restoreAudio(session, 5, capturedAt.Add(-time.Second))
			for _, number := range []uint64{5, 9} {
				carrier := s.findCarrier(session, number)
				require.WithinRange(t, carrier.CaptureTime, capturedAt.Add(-time.Second), capturedAt.Add(media.BacklogReach-time.Second))
				require.Equal(t, FramesSettled, s.cutter.FindFrameState(session, media.TrackAudio, media.FrameRange{First: number, End: number + 1}))
			}
			for _, record := range s.records {
				require.True(t, record.Entry.EndOfShow && record.Entry.Session == session, "entry %+v", record.Entry)
			}
		})
	}
}

func TestRestoredFrameIsSavedWhenAHostContinuesAfterALongOutage(t *testing.T) {
	for _, outage := range []time.Duration{LongOutage, 10 * time.Minute, 24 * time.Hour} {
		for _, hasEntries := range []bool{true, false} {
			t.Run(fmt.Sprint(outage, hasEntries), func(t *testing.T) {
				s := newSimulation(t)
				if s.session = uint64(testStart.UnixMicro()); hasEntries {
					s.publish(generateAudio(48000, 0, 2*time.Second))
					s.failOver()
				}
				capturedAt := s.getTime()
				s.now += outage
				s.startCutter()
				frames := []media.SourceFrame{{Number: 9000, DecodeTime: capturedAt.Sub(media.GetSessionStart(s.session)), CaptureTime: capturedAt, Keyframe: true, Data: []byte{1, 2}}}
				runs := []media.BacklogRun{{Session: s.session, Config: *newAudioConfig(48000), Frames: frames}}
				require.NoError(t, s.cutter.RestoreAfterOutage(runs, s.session, s.getTime()))
				resumedAt := s.getTime()
				s.publish(generateAudio(48000, s.now, s.now+2*time.Second))
				s.cutter.Finish(true, s.getTime())
				carrier := s.findCarrier(runs[0].Session, 9000)
				require.WithinRange(t, carrier.CaptureTime, capturedAt.Add(-time.Second), capturedAt.Add(media.BacklogReach-time.Second))
				require.Equal(t, !hasEntries, carrier.EndOfShow)
				require.WithinDuration(t, resumedAt.Add(2*time.Second), s.records[len(s.records)-1].Entry.CaptureTime, time.Second)
			})
		}
	}
}

func TestEntryCarriesNoFramesFromLongAfterItsCaptureTime(t *testing.T) {
	s := newSimulation(t)
	s.publish(generateAudio(48000, 0, 2*time.Second))
	// No origin runs for a minute, so the next one first writes entries for the time before that.
	s.failOver()
	s.now += time.Minute
	s.startCutter()
	capturedAt := s.getTime().Add(-5 * time.Second)
	s.restoreAudio(s.session, 9000, capturedAt)
	s.advance(s.now + 3*time.Second)
	require.WithinDuration(t, capturedAt, s.findCarrier(s.session, 9000).CaptureTime, 10*time.Second)
}

// An origin continues without the chunks of a replica that does not answer in time. That replica offers them later.
func TestRestoredFrameIsSavedAfterTheLogHasContinuedPastALongOutage(t *testing.T) {
	s, session := newSimulation(t), uint64(testStart.Add(-time.Hour).UnixMicro())
	s.publish(generateAudio(48000, 0, 2*time.Second))
	s.restoreAudio(session, 9, testStart.Add(-10*time.Minute))
	s.cutter.Finish(true, s.getTime())
	s.advance(s.now + time.Second)
	s.checkEntries()
	s.findCarrier(session, 9)
	require.Equal(t, FramesSettled, s.cutter.FindFrameState(session, media.TrackAudio, media.FrameRange{First: 9, End: 10}))
}

func TestShownFrameIsSavedAtAnyAgeAfterAnotherOriginHasRun(t *testing.T) {
	knownbug.ExpectFailure(t, "LOSS-35", func(t *testing.T) {
		s, session, capturedAt := newSimulation(t), uint64(testStart.Add(-time.Hour).UnixMicro()), testStart.Add(-10*time.Minute)
		s.publish(generateAudio(48000, 0, 2*time.Second))
		frames := []media.SourceFrame{{Number: 9, DecodeTime: capturedAt.Sub(media.GetSessionStart(session)), CaptureTime: capturedAt, Keyframe: true, Data: []byte{1, 2}}}
		require.NoError(t, s.cutter.RestoreRecentFrames(media.BacklogRun{Session: session, Config: *newAudioConfig(48000), Frames: frames}, s.getTime()))
		require.True(t, s.cutter.backlog.hasFrames(), "the frame is discarded")
	})
}

func TestRecentRestoreDiscardsAFrameBeyondTheBacklogReach(t *testing.T) {
	s, session, capturedAt := newSimulation(t), uint64(testStart.Add(-time.Hour).UnixMicro()), testStart.Add(-10*time.Minute)
	s.publish(generateAudio(48000, 0, 2*time.Second))
	frames := []media.SourceFrame{{Number: 9, DecodeTime: capturedAt.Sub(media.GetSessionStart(session)), CaptureTime: capturedAt, Keyframe: true, Data: []byte{1, 2}}}
	require.NoError(t, s.cutter.RestoreRecentFrames(media.BacklogRun{Session: session, Config: *newAudioConfig(48000), Frames: frames}, s.getTime()))
	require.Equal(t, FramesSettled, s.cutter.FindFrameState(session, media.TrackAudio, media.FrameRange{First: 9, End: 10}))
	require.False(t, s.cutter.backlog.hasFrames())
}
