package checker

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/testbed/history"
)

func TestContentViolationsKeepTheViewersHistory(t *testing.T) {
	f := newFixture(t)
	f.repeat(selectEvents(history.KindPart, 20, 39, video), func(event *history.Event) { event.Time++ })
	examples := f.check().Examples
	require.Len(t, examples, 20)
	for _, example := range examples {
		require.Equal(t, RuleDuplicate, example.Rule)
		repeated := strings.Fields(example.Message)[1] + " from "
		require.Contains(t, example.History[len(example.History)-1], repeated)
		require.Equal(t, 2, strings.Count(strings.Join(example.History, "\n"), repeated))
	}
}
