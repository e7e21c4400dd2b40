package replication

import (
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
)

func TestSlotMapEqualsABuiltInMap(t *testing.T) {
	for seed := range uint64(40) {
		random, expected := rand.New(rand.NewPCG(seed, 0)), map[Slot]int{}
		var actual slotMap[int]
		for step := range 500 {
			slot := Slot{Index: random.Uint64N(1 + seed), Track: media.Track(random.IntN(4))}
			switch operation := random.IntN(100); {
			case operation < 60:
				actual.set(slot, step)
				expected[slot] = step
			case operation < 99:
				actual.delete(slot)
				delete(expected, slot)
			default:
				for slot, value := range actual.all() {
					if value%3 > 0 {
						actual.delete(slot)
					}
				}
				maps.DeleteFunc(expected, func(_ Slot, value int) bool { return value%3 > 0 })
			}
			require.Equal(t, expected[slot], actual.get(slot))
			require.Equal(t, len(expected), actual.len())
			require.True(t, maps.Equal(expected, maps.Collect(actual.all())), "seed %d, step %d", seed, step)
		}
	}
}
