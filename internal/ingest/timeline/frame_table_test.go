package timeline

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/sobel-market/livedge/internal/protocol/publish"
	"github.com/sobel-market/livedge/internal/testbed/property"
)

func TestFrameTableBehavesAsAMap(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		var table frameTable
		expected := map[uint64]*frame{}
		for range 200 {
			// Few residues make the numbers collide.
			number := rapid.Uint64Range(0, 2).Draw(t, "residue") + recentFrameCount*rapid.Uint64Range(0, 4).Draw(t, "multiple")
			require.True(t, table.find(number) == expected[number])
			if rapid.Bool().Draw(t, "isAdded") {
				expected[number] = &frame{Frame: publish.Frame{Number: number}}
				table.put(expected[number])
			} else {
				require.True(t, table.remove(number) == expected[number])
				delete(expected, number)
			}
			require.Equal(t, len(expected), table.count)
		}
		require.ElementsMatch(t, slices.Collect(maps.Values(expected)), slices.Collect(table.listFrames()))
	})
}
