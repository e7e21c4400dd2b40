package client

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/ingest/timeline"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/media/bitstream"
	"github.com/sobel-market/livedge/internal/protocol/publish"
)

// memoryLog is a timeline.Log that queues a notice for each appended part.
type memoryLog struct{ notices []media.SaveNotice }

func (l *memoryLog) Append(part media.Part) {
	l.notices = append(l.notices, media.SaveNotice{PartKey: part.PartKey, Size: len(part.Payload), Hash: media.HashPayload(part.Payload)})
}

func (*memoryLog) FindSaved(media.Track, uint64) (media.SaveNotice, bool) {
	return media.SaveNotice{}, false
}

// checkAudioBatchesAreSaved writes steady video and one batch of audio in each period, without CaptureTime, and passes the sent frames to a timeline.Cutter.
func checkAudioBatchesAreSaved(t *testing.T, period time.Duration) {
	const tickInterval, keyframeInterval = 10 * time.Millisecond, 30
	frameIntervals := map[Track]time.Duration{TrackAudio: media.AudioFrameSamples * time.Second / 48000, VideoTrack(0): time.Second / 30}
	configs := []TrackConfig{
		{Track: TrackAudio, Data: []byte{0x11, 0x88}}, // Mono AAC-LC at 48 kHz.
		{Track: VideoTrack(0), Data: bitstream.NewVideoWriter(320, 180).EncodeConfig()},
	}
	encodeData := func(isKeyframe bool) []byte {
		if isKeyframe {
			return bitstream.AppendNALUnit(nil, []byte{0x65, 0xff})
		}
		return bitstream.AppendNALUnit(nil, []byte{0x41, 0xff})
	}
	synctest.Test(t, func(t *testing.T) {
		publisher, lanes, log := newOfflinePublisher(t, PublisherOptions{}), &sender{}, &memoryLog{}
		writtenCounts, savedCounts, discardedCounts := map[Track]int{}, map[Track]int{}, map[Track]int{}
		cutter, err := timeline.NewCutter(timeline.Options{
			Channel: "show", Log: log, NextIndex: media.FirstIndex(1), ReconnectWindow: time.Minute, OnEntrySaved: func(*media.IndexEntry) {},
			Acknowledge: func(acknowledgement publish.Acknowledgement) {
				if acknowledgement.Saved {
					savedCounts[acknowledgement.Track] += acknowledgement.FrameCount
				} else {
					discardedCounts[acknowledgement.Track] += acknowledgement.FrameCount
				}
			},
		}, time.Now())
		require.NoError(t, err)
		cutter.Start(publish.Start{Session: uint64(publisher.startTime.UnixMicro())}, time.Now())
		for _, config := range configs {
			require.NoError(t, cutter.Configure(config))
		}
		advanceOneInterval := func() {
			publisher.mutex.Lock()
			reader := publish.NewReader(bytes.NewReader(lanes.takeControlLane(&publisher.backlog, nil)))
			publisher.mutex.Unlock()
			for message, err := reader.Read(); err == nil; message, err = reader.Read() {
				if frame, isFrame := message.(publish.Frame); isFrame {
					if frame.Track.IsVideo() {
						require.NoError(t, cutter.AddVideoData(frame.Track, frame.Number, encodeData(frame.Keyframe)))
					}
					require.NoError(t, cutter.AddFrame(frame, time.Now()))
				}
			}
			for cutter.Tick(time.Now()); len(log.notices) > 0; log.notices = log.notices[1:] {
				cutter.HandleSaved(log.notices[0])
			}
			time.Sleep(tickInterval)
			synctest.Wait()
		}
		for now := time.Duration(0); now <= scheduleLength; now += tickInterval {
			for _, track := range scheduledTracks {
				end := now
				if track == TrackAudio {
					end = now.Truncate(period)
				}
				for ; time.Duration(writtenCounts[track])*frameIntervals[track] < end; writtenCounts[track]++ {
					decodeTime, isKeyframe := time.Duration(writtenCounts[track])*frameIntervals[track], track.IsVideo() && writtenCounts[track]%keyframeInterval == 0
					require.NoError(t, publisher.WriteFrame(HostFrame{Track: track, Keyframe: isKeyframe, DecodeTime: decodeTime, Data: encodeData(isKeyframe)}))
				}
			}
			advanceOneInterval()
		}
		for range 2 * (maxVideoLag + time.Second) / tickInterval {
			advanceOneInterval()
		}
		cutter.Finish(true, time.Now())
		advanceOneInterval()
		require.Empty(t, discardedCounts, "discarded frames with period %s", period)
		require.Equal(t, writtenCounts, savedCounts, "saved frames with period %s", period)
	})
}

func TestAudioInShortBatchesBesideSteadyVideoLosesNoFrame(t *testing.T) {
	checkAudioBatchesAreSaved(t, 2*time.Second)
}

func TestAudioInLongBatchesBesideSteadyVideoLosesNoFrame(t *testing.T) {
	for _, period := range []time.Duration{4100 * time.Millisecond, 7 * time.Second, 13 * time.Second} {
		checkAudioBatchesAreSaved(t, period)
	}
}
