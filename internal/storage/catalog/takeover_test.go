package catalog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/testbed/property"
)

func convertToSession(start time.Duration) uint64 { return uint64(firstStart.Add(start).UnixMicro()) }

func addEntryOfSession(t require.TestingT, shows *Catalog, session uint64, entry media.IndexEntry) {
	entry.Index, entry.Duration = shows.NextIndex, 200*time.Millisecond
	require.NoError(t, shows.AddRecord(&media.IndexRecord{Entry: entry, OriginState: (&media.OriginState{Session: session}).Encode()}, Rules{}))
}

func TestReplacementTimeIsThatOfTheFirstSuccessorAtAnyAge(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		shows, now := New(0), time.Duration(0)
		var takeovers []Takeover
		drawDuration := rapid.SampledFrom([]time.Duration{time.Second, time.Minute, 7 * time.Minute, 40 * time.Minute, 2 * time.Hour})
		for range rapid.IntRange(1, 8).Draw(t, "session count") {
			session := convertToSession(now + time.Millisecond)
			now += drawDuration.Draw(t, "delay of the first entry")
			entry := media.IndexEntry{CaptureTime: firstStart.Add(now)}
			if entry.Hold = rapid.Bool().Draw(t, "covers a failover"); entry.Hold {
				entry.CaptureTime, entry.CutDelay = entry.CaptureTime.Add(-10200*time.Millisecond), 10*time.Second
			}
			addEntryOfSession(t, shows, session, entry)
			takeovers = append(takeovers, Takeover{session, firstStart.Add(now)})
			now += drawDuration.Draw(t, "length")
			addEntryOfSession(t, shows, session, media.IndexEntry{CaptureTime: firstStart.Add(now)})
			// An origin that has no tail takes the session of a replaced host.
			addEntryOfSession(t, shows, takeovers[0].Session, media.IndexEntry{CaptureTime: firstStart.Add(now), Hold: true, EndOfShow: true})
		}
		oldestFrame := firstStart.Add(now - takeoverLifetime)
		for _, successor := range takeovers {
			if replacedAt := shows.FindReplacementTime(successor.Session - 1); successor.Time.Before(oldestFrame) {
				require.WithinRange(t, replacedAt, successor.Time, oldestFrame)
			} else {
				require.Equal(t, successor.Time, replacedAt)
			}
		}
		require.Zero(t, shows.FindReplacementTime(takeovers[len(takeovers)-1].Session))
	})
}

func TestTakeoversExpire(t *testing.T) {
	shows := New(0)
	for start := range 500 {
		addEntryOfSession(t, shows, convertToSession(time.Duration(start)*time.Minute), media.IndexEntry{CaptureTime: firstStart.Add(time.Duration(start) * time.Minute)})
	}
	require.Len(t, shows.Takeovers, int(takeoverLifetime/time.Minute)+2)
}

func TestSessionFromAWrongClockReplacesNoLaterOne(t *testing.T) {
	shows := New(0)
	for index, start := range []time.Duration{24 * time.Hour, time.Minute, 2 * time.Minute} {
		addEntryOfSession(t, shows, convertToSession(start), media.IndexEntry{CaptureTime: firstStart.Add(time.Duration(index) * time.Minute)})
	}
	require.Equal(t, firstStart.Add(2*time.Minute), shows.FindReplacementTime(convertToSession(time.Minute)))
}

func TestCatalogOfAnEarlierReleaseGivesTheStartOfTheSuccessor(t *testing.T) {
	shows := New(0)
	session{length: 2 * time.Second}.addTo(t, shows, Rules{})
	session{firstIndex: 10, start: 5 * time.Second, length: 2 * time.Second}.addTo(t, shows, Rules{})
	shows.Takeovers = nil
	require.Equal(t, firstStart.Add(5*time.Second), shows.FindReplacementTime(convertToSession(0)))
	addEntryOfSession(t, shows, convertToSession(5*time.Second), media.IndexEntry{CaptureTime: firstStart.Add(time.Minute)})
	require.Equal(t, firstStart.Add(5*time.Second), shows.FindReplacementTime(convertToSession(0)))
}
