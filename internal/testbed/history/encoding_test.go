package history

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/sobel-market/livedge/internal/protocol/wire"
	"github.com/sobel-market/livedge/internal/testbed/property"
	"github.com/sobel-market/livedge/internal/testbed/scenario"
)

var allKinds = []Kind{
	KindJoin, KindLeave, KindResponse, KindListing, KindPart, KindGap, KindState, KindPlayed, KindShowEnd, KindChunk, KindPartEnd,
	KindEntry, KindProbe, KindReadBack, KindHost, KindLag, KindInvalid,
}

// drawEvent draws every field by reflection, so a field that the codec omits fails the test.
func drawEvent(t *rapid.T) Event {
	event := rapid.Make[Event]().Draw(t, "event")
	event.Kind, event.Session, event.Counts = rapid.SampledFrom(allKinds).Draw(t, "kind"), nil, nil
	frames, sent, samples := event.Frames, event.Sent, append([]Sample(nil), event.Samples...)
	event.Frames, event.Sent, event.Samples = Frames{}, Frames{}, nil
	switch event.Kind {
	case KindPart, KindChunk, KindProbe:
		event.Frames, event.Samples = frames, samples
	case KindReadBack:
		event.Frames, event.Sent, event.Samples = frames, sent, samples
	case KindHost:
		event.Counts = new(rapid.Make[HostCounts]().Draw(t, "counts"))
	case KindJoin:
		session := rapid.Make[Session]().Draw(t, "session")
		// An empty list is read as nil.
		session.Reconnects = append([]time.Duration(nil), session.Reconnects...)
		session.Bandwidth = append(session.Bandwidth, scenario.BandwidthStep{Kbps: math.Inf(1)})
		event.Session = &session
	}
	return event
}

func TestEventRoundTrip(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		events := rapid.SliceOfN(rapid.Custom(drawEvent), 1, 8).Draw(t, "events")
		var encoder codec
		for _, event := range events {
			encoder.codeEvent(&event)
		}
		reader := wire.NewReader(encoder.buffer)
		for _, expected := range events {
			var decoded Event
			(&codec{reader: &reader}).codeEvent(&decoded)
			require.Equal(t, expected, decoded)
		}
		require.NoError(t, reader.Err())
		require.Zero(t, reader.Len())
	})
}
