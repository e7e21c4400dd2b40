package cluster

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/sobel-market/livedge/internal/testbed/property"
)

func TestChangesSinceHasTheNewestRecordOfEachChangedChannel(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		directory, newest := NewDirectory(Membership{}), map[string]*Channel{}
		generateChannel := rapid.Custom(func(t *rapid.T) *Channel {
			return &Channel{ID: fmt.Sprint(rapid.IntRange(0, 6).Draw(t, "id")), Revision: rapid.Int64Range(1, 40).Draw(t, "revision")}
		})
		for _, channels := range rapid.SliceOf(rapid.SliceOf(generateChannel)).Draw(t, "updates") {
			directory.Apply(Update{Channels: channels})
			for _, channel := range channels {
				if newest[channel.ID] == nil || channel.Revision > newest[channel.ID].Revision {
					newest[channel.ID] = channel
				}
			}
			revision := rapid.Int64Range(0, 40).Draw(t, "since")
			expected := slices.DeleteFunc(slices.Collect(maps.Values(newest)), func(channel *Channel) bool { return channel.Revision <= revision })
			require.ElementsMatch(t, expected, directory.ChangesSince(revision).Channels)
		}
	})
}

func BenchmarkChange(b *testing.B) {
	for _, channelCount := range []int{1, 500_000} {
		b.Run(fmt.Sprintf("channels=%d", channelCount), func(b *testing.B) {
			directory, revision := NewDirectory(Membership{}), int64(0)
			changeChannel := func() {
				revision++
				directory.Apply(Update{Revision: revision, Channels: []*Channel{{ID: fmt.Sprint(revision % int64(channelCount)), Revision: revision}}})
			}
			for range channelCount {
				changeChannel()
			}
			for b.Loop() {
				changeChannel()
				require.Len(b, directory.ChangesSince(revision-1).Channels, 1)
			}
		})
	}
}
