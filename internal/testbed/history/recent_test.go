package history

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRecentKeepsABoundedSuffixOfTheEvents(t *testing.T) {
	var recent Recent
	var expected []string
	for index := range 5000 {
		event := Event{Kind: KindPartEnd, Index: uint64(index), Node: index % 3}
		recent.Add(&event)
		expected = append(expected, event.Format(strconv.Itoa(event.Node)))
	}
	lines := recent.Format(strconv.Itoa)
	require.Greater(t, len(lines), 500)
	require.Less(t, len(lines), 1500)
	require.Equal(t, expected[len(expected)-len(lines):], lines)
}
