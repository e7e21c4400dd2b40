package distribution

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/plan"
)

func FuzzDecodeItem(f *testing.F) {
	seed := item{
		PartKey: media.PartKey{Channel: testChannel, Index: media.FirstIndex(3)}, itemType: itemNotice, flags: flagSaved,
		cut: plan.CutAfterPackage, hash: 1 << 63, epoch: 7, sentAt: 9, oldest: 0, newest: media.FirstIndex(3) + 1, shed: allTracks,
	}
	decoded, err := decodeItem(seed.encode())
	require.NoError(f, err)
	require.Equal(f, seed, decoded)
	f.Add(seed.encode())
	f.Fuzz(func(t *testing.T, header []byte) {
		if first, err := decodeItem(header); err == nil {
			second, err := decodeItem(first.encode())
			require.NoError(t, err)
			require.Equal(t, first, second)
		}
	})
}

func FuzzDecodeBatch(f *testing.F) {
	reencode := func(batch []byte) ([]byte, error) {
		result := []byte{formatVersion}
		err := decodeBatch(batch, func(r *request) { result = r.appendTo(result) }, func(f *fetch) { result = f.appendTo(result) })
		return result, err
	}
	subscribe := request{channel: testChannel, id: 5, sequence: 6, viewerCount: 7, interest: interest{
		mode: modeFull, depth: 1, cut: 1, nextCut: 2, moveIndex: 8, demanded: newTrackSet(topTrack), optional: newTrackSet(lowTrack),
	}}
	subscribe.ranges[topTrack] = trackRange{from: 9, skip: 6}
	seed := (&fetch{PartKey: media.PartKey{Channel: testChannel, Track: lowTrack, Index: 3}, heldHash: 4}).appendTo(subscribe.appendTo([]byte{formatVersion}))
	actual, err := reencode(seed)
	require.NoError(f, err)
	require.Equal(f, seed, actual)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, batch []byte) {
		first, _ := reencode(batch)
		second, err := reencode(first)
		require.NoError(t, err)
		require.Equal(t, first, second)
	})
}
