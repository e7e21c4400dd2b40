package fmp4

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/testbed/property"
)

func TestEveryFragmentRoundTrips(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		decodeTime := rapid.Int64Range(0, 1<<60).Draw(t, "decode time")
		var frames []media.Frame
		for range rapid.IntRange(0, 20).Draw(t, "count") {
			frame := media.Frame{
				DecodeTime: decodeTime, Duration: rapid.OneOf(rapid.Just(int64(1024)), rapid.Int64Range(1, math.MaxUint32)).Draw(t, "duration"),
				CompositionOffset: int64(rapid.Int32().Draw(t, "offset")), Keyframe: rapid.Bool().Draw(t, "keyframe"),
				Data: rapid.SliceOfN(rapid.Byte(), 1, 100).Draw(t, "data"),
			}
			frames, decodeTime = append(frames, frame), decodeTime+frame.Duration
		}
		decoded, err := DecodeFragment(AppendPart(nil, 1, frames))
		require.NoError(t, err)
		require.Equal(t, frames, decoded)
	})
}
