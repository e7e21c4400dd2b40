package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestShuffledPopularityFollowsTheSeedAndShifts(t *testing.T) {
	listTopChannels := func(seed uint64, cohortIndex int) (numbers []int) {
		cohort := Cohort{Count: 1, End: time.Minute, Popularity: Popularity{Distribution: "zipf", Exponent: 30, Shuffle: true, ShiftEvery: time.Second, ShiftBy: 7}}
		s := &Scenario{Seed: seed, Duration: time.Minute, Channels: []ChannelGroup{{Count: 100, Regions: []string{"a"}}}, Viewers: []Cohort{cohort, cohort}}
		audience := s.NewAudience(cohortIndex)
		for second := range 3 {
			viewer := &Viewer{Random: s.NewRandom(streamCohorts, 0), audience: audience, next: time.Duration(second) * time.Second}
			channel, _, _ := viewer.drawChannel()
			require.Equal(t, audience.channels[7*second].Number, channel.Number)
			numbers = append(numbers, channel.Number)
		}
		return numbers
	}
	require.Equal(t, listTopChannels(1, 0), listTopChannels(1, 1))
	require.False(t, slices.Equal(listTopChannels(1, 0), listTopChannels(2, 0)))
}
