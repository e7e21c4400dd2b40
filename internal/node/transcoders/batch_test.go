package transcoders

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/sobel-market/livedge/internal/control/transcoding"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/testbed/property"
)

func TestEveryBatchRoundTrips(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		drawTime := func() time.Duration { return time.Duration(rapid.Int64().Draw(t, "time")) }
		drawData := func() []byte { return rapid.SliceOfN(rapid.Byte(), 1, 300).Draw(t, "data") }
		drawFlag := func() bool { return rapid.Bool().Draw(t, "flag") }
		batch := pictureBatch{ID: rapid.Uint64().Draw(t, "ID"), IsLast: drawFlag(), IsPreempted: drawFlag(), Claim: transcoding.Claim{
			IsRequired: drawFlag(), Priority: rapid.IntRange(0, 100).Draw(t, "priority"),
			UnderservedViewers: rapid.Float64Range(0, 1e9).Draw(t, "underserved"), Viewers: rapid.IntRange(0, math.MaxInt32).Draw(t, "viewers"),
		}}
		for range rapid.IntRange(0, 20).Draw(t, "source count") {
			action := media.PictureAction(rapid.IntRange(0, int(media.ActionDecode)).Draw(t, "action"))
			batch.Sources = append(batch.Sources, media.SourcePicture{DecodeTime: drawTime(), PresentationTime: drawTime(), Action: action, Keyframe: drawFlag(), Data: drawData()})
		}
		for range rapid.IntRange(0, 20).Draw(t, "derived count") {
			rendition := rapid.IntRange(0, media.MaxRenditions-1).Draw(t, "rendition")
			batch.Derived = append(batch.Derived, media.DerivedPicture{Rendition: rendition, PresentationTime: drawTime(), Config: drawData(), Data: drawData()})
		}
		encoded := batch.encode()
		decoded, err := decodeBatch(encoded)
		require.NoError(t, err)
		require.Equal(t, batch, decoded)
		_, err = decodeBatch(encoded[:rapid.IntRange(0, len(encoded)-1).Draw(t, "length")])
		require.Error(t, err)
	})
}
