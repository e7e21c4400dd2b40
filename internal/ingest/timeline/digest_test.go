package timeline

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
)

func TestNextOriginBuildsNoOtherContentForADeterminedSlot(t *testing.T) {
	const unchanged = "unchanged"
	for name, edit := range map[string]func(*hostFrame){
		unchanged:            func(*hostFrame) {},
		"data":               func(frame *hostFrame) { frame.id += 1000 },
		"decode time":        func(frame *hostFrame) { frame.header.DecodeTime += 5 * time.Millisecond },
		"composition offset": func(frame *hostFrame) { frame.header.CompositionOffset += time.Millisecond },
		"configuration":      func(frame *hostFrame) { frame.config = newVideoConfig(frame.Track, 640, 360) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newSimulation(t)
			s.publish(generateAudio(48000, 0, 2*time.Second), generateVideo(30, 30, 0, 2*time.Second))
			s.advance(s.now + testSaveDelay)
			// Only the lost origin has this part.
			record := s.records[5]
			key, frames := media.PartKey{Channel: "ch0", Track: media.TrackVideo0, Index: record.Entry.Index}, FindPartFrames(record, media.TrackVideo0)
			require.True(t, IsPartDetermined(record, key.Track))
			uncommitted, resent := s.payloads[key], s.sent[key.Track][frames.First:][:frames.Count]
			delete(s.payloads, key)
			delete(s.saved, key)
			for _, frame := range resent {
				frame.outcome = nil
				edit(frame)
			}
			s.sentInOrder = append(resent[:len(resent):len(resent)], s.sentInOrder...)
			s.failOver()
			s.advance(s.now + 2*HoldDelay)
			require.True(t, resent[0].outcome.Saved)
			// The entry has the decode times. Frames that differ otherwise go into the backlog.
			if isSame := name == unchanged || name == "decode time"; isSame {
				require.Equal(t, uncommitted, s.payloads[key])
			} else {
				require.True(t, resent[0].outcome.IsBacklog)
				require.Nil(t, s.payloads[key])
			}
		})
	}
}

func TestPartThatTheHostResendsOnlyPartlyIsSavedInTheBacklog(t *testing.T) {
	s := newSimulation(t)
	s.publish(generateAudio(48000, 0, 2*time.Second), generateVideo(30, 30, 0, 2*time.Second))
	s.advance(s.now + testSaveDelay)
	// Only the lost origin has this part, and the host has an acknowledgement for all its frames but the last.
	record := s.records[5]
	key, frames := media.PartKey{Channel: "ch0", Track: media.TrackVideo0, Index: record.Entry.Index}, FindPartFrames(record, media.TrackVideo0)
	delete(s.payloads, key)
	delete(s.saved, key)
	resent := s.sent[key.Track][frames.First+uint64(frames.Count)-1]
	resent.outcome, s.sentInOrder = nil, append([]*hostFrame{resent}, s.sentInOrder...)
	s.failOver()
	s.advance(s.now + 3*expiryInterval)
	require.NotNil(t, resent.outcome)
	require.True(t, resent.outcome.Saved && resent.outcome.IsBacklog)
}

func TestDataThatContradictsItsChecksumIsNotSaved(t *testing.T) {
	s, video := newSimulation(t), generateVideo(30, 30, 0, time.Second)
	video[0].dataDelay = 1200 * time.Millisecond
	s.publish(generateAudio(48000, 0, time.Second), video)
	video[0].id += 1000
	s.advance(s.now + time.Second)
	require.False(t, video[0].outcome.Saved)
}

func TestPartOfAHostWithoutChecksumsIsSavedAndNotDetermined(t *testing.T) {
	s, video := newSimulation(t), generateVideo(30, 30, 0, time.Second)
	s.omitsChecksums = true
	s.publish(generateAudio(48000, 0, time.Second), video)
	s.finish(true)
	require.True(t, video[0].outcome.Saved)
	require.False(t, IsPartDetermined(s.records[0], media.TrackVideo0))
}
