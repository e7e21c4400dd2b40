package push

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/testbed/property"
)

func TestEventSequencesOfAnEntryRoundTrip(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		eventCount := rapid.Uint64Range(0, 300).Draw(t, "event count")
		entry := &media.IndexEntry{NextEventSequence: rapid.OneOf(rapid.Just(uint64(0)), rapid.Uint64Range(eventCount+1, maxIndex)).Draw(t, "next sequence")}
		entry.IsHandoverDue, entry.Session = rapid.Bool().Draw(t, "handover"), indexes.Draw(t, "session")
		entry.ShowStartIndex = indexes.Draw(t, "show start")
		for position := range eventCount {
			entry.Events = append(entry.Events, media.Event{Data: []byte("0")})
			if entry.NextEventSequence > 0 {
				entry.Events[position].Sequence = entry.NextEventSequence - eventCount + position
			}
		}
		message, err := NewReader(bytes.NewReader(Entry{entry}.AppendTo(nil))).ReadMessage()
		require.NoError(t, err)
		require.Equal(t, entry.Events, message.(Entry).Events)
		require.Equal(t, entry.IsHandoverDue, message.(Entry).IsHandoverDue)
		require.Equal(t, entry.Session, message.(Entry).Session)
		require.Equal(t, entry.ShowStartIndex, message.(Entry).ShowStartIndex)
		require.Equal(t, entry.NextEventSequence, message.(Entry).NextEventSequence)
	})
}

func TestEntryOfAnEarlierReleaseHasNoSequences(t *testing.T) {
	entry := &media.IndexEntry{Events: []media.Event{{ID: "bid", Data: []byte("0")}}}
	message, err := DecodeMessage(TypeEntry, entry.AppendTo(nil))
	require.NoError(t, err)
	require.Equal(t, entry.Events, message.(Entry).Events)
	require.Zero(t, message.(Entry).NextEventSequence)
}
