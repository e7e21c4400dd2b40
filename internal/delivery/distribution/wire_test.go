package distribution

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/plan"
	"github.com/sobel-market/livedge/internal/media"
)

// fuzzRoundTrip checks that reencode preserves seed, and that its result is a fixed point for any input.
func fuzzRoundTrip(f *testing.F, seed []byte, reencode func([]byte) ([]byte, error)) {
	actual, err := reencode(seed)
	require.NoError(f, err)
	require.Equal(f, seed, actual)
	_, err = reencode(append([]byte{formatVersion - 1}, seed[1:]...))
	require.ErrorContains(f, err, "format version 3 is not supported")
	f.Add(seed)
	f.Fuzz(func(t *testing.T, batch []byte) {
		first, _ := reencode(batch)
		second, err := reencode(first)
		require.NoError(t, err)
		require.Equal(t, first, second)
	})
}

func FuzzDecodeItems(f *testing.F) {
	now := time.Unix(1e9, 0)
	record := item{
		channel: []byte(testChannel), index: media.FirstIndex(3), itemType: itemPart, flags: flagSaved, payload: []byte("record"),
		cut: plan.CutAfterPackage, hash: 1 << 63, epoch: 7, newest: media.FirstIndex(3) + 1, shed: allTracks,
	}
	notice := item{channel: []byte("other"), track: lowTrack, index: 4, itemType: itemNotice, hash: 5}
	fuzzRoundTrip(f, notice.appendTo(record.appendTo(newItemHeader(now, 0))), func(batch []byte) ([]byte, error) {
		result := newItemHeader(now, 0)
		err := decodeItems(batch, nil, now, func(decoded item) { result = decoded.appendTo(result) })
		return result, err
	})
}

func FuzzDecodeRequests(f *testing.F) {
	subscribe := request{channel: testChannel, viewerCount: 7, interest: interest{
		mode: modeFull, isDetour: true, depth: 1, cut: 1, nextCut: 2, moveIndex: 8, demanded: newTrackSet(topTrack), optional: newTrackSet(lowTrack),
	}}
	subscribe.ranges[topTrack] = trackRange{from: 9, skip: 6}
	repeat := fetch{PartKey: media.PartKey{Channel: testChannel, Track: lowTrack, Index: 3}, heldHash: 4}
	fuzzRoundTrip(f, repeat.appendTo(subscribe.appendTo(leasePosition{id: 5, sequence: 6}.appendTo(nil))), func(batch []byte) ([]byte, error) {
		result := leasePosition{}.appendTo(nil)
		err := decodeRequests(batch, func(position leasePosition) bool {
			result = position.appendTo(nil)
			return true
		}, func(r *request) { result = r.appendTo(result) }, func(f *fetch) { result = f.appendTo(result) })
		return result, err
	})
}
