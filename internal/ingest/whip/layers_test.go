package whip

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/sobel-market/livedge/internal/ingest/source"
	"github.com/sobel-market/livedge/internal/media/bitstream"
	"github.com/sobel-market/livedge/internal/testbed/property"
)

const layerPictureInterval = 40 * time.Millisecond

// testLayer sends every step-th picture, except from stopIndex until resumeIndex. Each arrives lag after its decode time.
type testLayer struct {
	width, step, stopIndex, resumeIndex int
	lag                                 time.Duration
}

type layerPicture struct {
	layer, index int
	isKeyframe   bool
	decodeTime   time.Duration
}

// sendLayers returns the pictures of each track. A layer sends a keyframe only at its start and when one is needed.
func sendLayers(layers []testLayer, endIndex int) [][]layerPicture {
	tracks := make([][]layerPicture, len(layers))
	var current layerPicture
	set := layerSet{write: func(packet source.Packet) {
		current.decodeTime = packet.DecodeTime
		tracks[packet.TrackID] = append(tracks[packet.TrackID], current)
	}}
	var pictures []layerPicture
	for number, sender := range layers {
		for index := 0; index < endIndex; index += sender.step {
			if index < sender.stopIndex || index >= sender.resumeIndex {
				pictures = append(pictures, layerPicture{layer: number, index: index, decodeTime: time.Duration(index) * layerPictureInterval})
			}
		}
	}
	slices.SortStableFunc(pictures, func(a, b layerPicture) int {
		return cmp.Compare(a.decodeTime+layers[a.layer].lag, b.decodeTime+layers[b.layer].lag)
	})
	for _, current = range pictures {
		trackID, data := uint8(current.layer), []byte{0, 0, 0, 1, 0x41, 1}
		set.observePayload(trackID)
		_, needsKeyframe := set.getState(trackID)
		if current.isKeyframe = current.index == 0 || needsKeyframe; current.isKeyframe {
			sequenceSets, _, _ := bitstream.ParseAVCConfig(bitstream.NewVideoWriter(layers[trackID].width, 160).EncodeConfig())
			data = slices.Concat([]byte{0, 0, 0, 1}, sequenceSets[0], []byte{0, 0, 0, 1, 0x65, 1})
		}
		set.addPicture(source.Packet{IsVideo: true, TrackID: trackID, DecodeTime: current.decodeTime, ArrivedAt: testStart.Add(current.decodeTime + layers[trackID].lag), Data: data})
	}
	return tracks
}

func listCarriedLayers(pictures []layerPicture) (layers []int) {
	for _, picture := range pictures {
		layers = append(layers, picture.layer)
	}
	return slices.Compact(layers)
}

func TestTrackOfAStoppedLayerCarriesTheNearestOther(t *testing.T) {
	tracks := sendLayers([]testLayer{
		{width: 320, step: 1, stopIndex: 250, resumeIndex: 300},
		{width: 1280, step: 1, stopIndex: 50, resumeIndex: 200},
		{width: 640, step: 1, stopIndex: 100, resumeIndex: 150},
	}, 350)
	require.Equal(t, []int{0, 2, 0}, listCarriedLayers(tracks[0]))
	require.Equal(t, []int{1, 2, 0, 2, 1}, listCarriedLayers(tracks[1]))
	require.Equal(t, []int{2, 0, 2}, listCarriedLayers(tracks[2]))
}

func TestLayerWithALowFrameRateKeepsItsTrack(t *testing.T) {
	tracks := sendLayers([]testLayer{{width: 320, step: 1}, {width: 1280, step: 50, lag: 300 * time.Millisecond}}, 500)
	require.Equal(t, []int{1}, listCarriedLayers(tracks[1]))
	require.Len(t, tracks[1], 10)
}

func TestLayerThatIsReadLastAfterAPauseOfTheNodeHasNotStopped(t *testing.T) {
	set := layerSet{write: func(source.Packet) {}}
	addPicture := func(trackID uint8, index, arrivalIndex int) {
		set.observePayload(trackID)
		set.addPicture(source.Packet{
			TrackID: trackID, DecodeTime: time.Duration(index) * layerPictureInterval,
			ArrivedAt: testStart.Add(time.Duration(arrivalIndex) * layerPictureInterval), Data: encodeTestPicture(index, 1000, 10),
		})
	}
	for index := range 10 {
		addPicture(0, index, index)
		addPicture(1, index, index)
	}
	for index := 10; index < 60; index++ {
		addPicture(0, index, 60)
	}
	isStopped, _ := set.getState(1)
	require.False(t, isStopped)
}

func TestTracksStayDecodableWhileLayersStop(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		const endIndex, maxPause = 400, 1500 * time.Millisecond
		layers := []testLayer{{width: 160, step: 1}}
		for _, width := range []int{320, 640, 1280} {
			stopIndex := rapid.IntRange(2, 200).Draw(t, "stop index")
			layers = append(layers, testLayer{
				width: width, step: 1, stopIndex: stopIndex, resumeIndex: stopIndex + rapid.IntRange(0, 150).Draw(t, "pause"),
				lag: time.Duration(rapid.IntRange(0, 300).Draw(t, "lag")) * time.Millisecond,
			})
		}
		for number, pictures := range sendLayers(layers, endIndex) {
			for position, picture := range pictures[1:] {
				previous := pictures[position]
				require.True(t, picture.isKeyframe || picture.layer == previous.layer, "%+v follows %+v", picture, previous)
				require.Greater(t, picture.decodeTime, previous.decodeTime)
				require.Less(t, picture.decodeTime-previous.decodeTime, maxPause)
			}
			last := pictures[len(pictures)-1]
			require.Equal(t, layerPicture{layer: number, index: endIndex - 1, decodeTime: (endIndex - 1) * layerPictureInterval}, last)
		}
	})
}
