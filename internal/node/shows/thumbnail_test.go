package shows

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/config"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/media/bitstream"
	"github.com/sobel-market/livedge/internal/node/service"
)

// localPayloads is a Log that has only its parts.
type localPayloads struct {
	Log
	payloads map[media.PartKey][]byte
}

func (l localPayloads) ReadLocal(key media.PartKey) []byte { return l.payloads[key] }

type stoppedClock struct {
	peerNetwork
	now time.Time
}

func (c stoppedClock) Now() time.Time { return c.now }

func TestThumbnailOfIntraRefreshStartsAKeyframeEarlier(t *testing.T) {
	const entryCount, keyframeInterval, partDuration = 13, 5, 200 * time.Millisecond
	start, encoder := time.Now(), bitstream.NewVideoWriter(64, 64)
	for _, usesRefresh := range []bool{false, true} {
		log := localPayloads{payloads: map[media.PartKey][]byte{}}
		var pictures [][]byte
		for index := range uint64(entryCount) {
			isKeyframe, unit := index%keyframeInterval == 0, encoder.EncodeDeltaFrame(int(index), nil)
			if index == 0 || isKeyframe && !usesRefresh {
				unit = encoder.EncodeKeyframe(uint8(index), nil)
			}
			pictures = append(pictures, bitstream.AppendNALUnit(nil, unit))
			record := media.IndexRecord{Entry: media.IndexEntry{
				Index: index, Duration: partDuration, CaptureTime: start.Add(time.Duration(index) * partDuration),
				Tracks: []media.TrackEntry{{Track: media.TrackVideo0, Timescale: media.VideoTimescale, Present: true, Keyframe: isKeyframe}},
			}}
			log.payloads[media.PartKey{Index: index}] = record.Encode()
			log.payloads[media.PartKey{Track: media.TrackVideo0, Index: index}] = media.Frame{Duration: 1, Keyframe: isKeyframe, Data: pictures[index]}.AppendTo(nil)
		}
		env := &environment{&service.Environment{Config: config.Default()}, stoppedClock{now: start.Add(entryCount * partDuration)}}
		accessUnits, pictureIndex, _ := (&channel{service: &Service{dependencies: dependencies{log: log}, env: env}}).readLatestPictures(entryCount-1, 0)
		expected := pictures[2*keyframeInterval:][:1]
		if usesRefresh {
			expected = pictures[keyframeInterval:]
		}
		require.Equal(t, expected, accessUnits)
		require.Equal(t, len(expected)-1, pictureIndex)
	}
}

func TestThumbnailOfAPublicChannelIsNotFromItsPrivateTime(t *testing.T) {
	const entryCount, partDuration = 3, 200 * time.Millisecond
	start, encoder := time.Now(), bitstream.NewVideoWriter(64, 64)
	for name, test := range map[string]struct {
		record cluster.Channel
		// The keyframe's entry has version 1, and the later ones have laterVersion.
		laterVersion         uint64
		expectedPictureCount int
	}{
		"public since the keyframe":   {cluster.Channel{AccessVersion: 1}, 1, 1},
		"public after the keyframe":   {cluster.Channel{AccessVersion: 2}, 2, entryCount},
		"public after the last entry": {cluster.Channel{AccessVersion: 2}, 1, 0},
		"record behind the entries":   {cluster.Channel{AccessVersion: 1, Private: true}, 2, entryCount},
		"revoked subject":             {cluster.Channel{AccessVersion: 2, Private: true}, 1, 1},
	} {
		log := localPayloads{payloads: map[media.PartKey][]byte{}}
		var record media.IndexRecord
		for index := range uint64(entryCount) {
			unit, version := encoder.EncodeDeltaFrame(int(index), nil), test.laterVersion
			if index == 0 {
				unit, version = encoder.EncodeKeyframe(0, nil), 1
			}
			record.Entry = media.IndexEntry{
				Index: index, Duration: partDuration, CaptureTime: start.Add(time.Duration(index) * partDuration), AccessVersion: version,
				Tracks: []media.TrackEntry{{Track: media.TrackVideo0, Timescale: media.VideoTimescale, Present: true, Keyframe: index == 0}},
			}
			log.payloads[media.PartKey{Index: index}] = record.Encode()
			log.payloads[media.PartKey{Track: media.TrackVideo0, Index: index}] = media.Frame{Duration: 1, Keyframe: index == 0, Data: bitstream.AppendNALUnit(nil, unit)}.AppendTo(nil)
		}
		env := &environment{&service.Environment{Config: config.Default()}, stoppedClock{now: start.Add(entryCount * partDuration)}}
		c := &channel{service: &Service{dependencies: dependencies{log: log}, env: env}}
		accessUnits, pictureIndex, _ := c.readLatestPictures(entryCount-1, findMinPictureVersion(&test.record, &record.Entry))
		require.Len(t, accessUnits, test.expectedPictureCount, name)
		require.Equal(t, max(test.expectedPictureCount-1, 0), pictureIndex, name)
	}
}
