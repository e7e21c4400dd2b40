package plan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
)

func newTestReport() *Report {
	report := &Report{
		PlanVersion: 7, Interval: time.Second, CPUTime: time.Millisecond, MemoryBytes: 9, CoreCount: 4, Degraded: true,
		Links: []LinkReport{{Peer: "p", RoundTrip: 2 * time.Millisecond, Congested: true, ReceivedBytes: 5}},
	}
	channel := report.Channel("c")
	*channel = ChannelReport{
		Viewers: [media.TrackCount]int{1, 2, 3, 4}, HLSViewers: 5, LastMileRoundTrip: time.Second, PlayerBuffer: 2 * time.Second,
		Upstream: "p", Active: Assignment{Cut: 3, RenditionCap: 1}, Moving: true, BackhaulBytes: 6, MoveBytes: 7,
		Bitrates: [media.TrackCount]int{8, 9}, StageTime: [StageCount]time.Duration{time.Microsecond, time.Second}, MemoryBytes: 10,
	}
	for index, delay := range []*Delay{&channel.Uplink, &channel.SavedAge, &channel.RelayAge, &channel.ReadyAge, &channel.PlaylistAge} {
		delay.Observe(time.Duration(index) * time.Millisecond)
		delay.Observe(time.Second)
	}
	return report
}

func TestReportRoundTrip(t *testing.T) {
	larger, decoded := newTestReport(), &Report{}
	*larger.Channel("other") = ChannelReport{Upstream: "q", MoveBytes: 1}
	for _, report := range []*Report{larger, newTestReport()} {
		require.NoError(t, decoded.Decode(report.Encode()))
		require.EqualExportedValues(t, report, decoded)
	}
}

func TestUpdateAppliesOnlyToItsBase(t *testing.T) {
	base := &Plan{Version: 1, Channels: map[string]ChannelPlan{"kept": {}, "changed": {}, "removed": {}}}
	next := &Plan{Version: 2, Default: &Assignment{Cut: 4}, EntryRules: map[string]EntryRule{"site": {RenditionCap: 1, FeedsPerSecond: 0.5}}, Channels: map[string]ChannelPlan{
		"kept": {}, "changed": {Overrides: map[string]Assignment{"site": {Cut: 1}}}, "added": {Steering: Steering{SteeredSites: []string{"other"}, JoinSites: []string{"site"}}},
	}}
	update, err := DecodeUpdate(Diff(base, next).Encode())
	require.NoError(t, err)
	require.NotContains(t, update.Channels, "kept")
	applied, _ := update.Apply(base)
	require.Equal(t, next, applied)
	_, applies := update.Apply(next)
	require.False(t, applies)
}

func TestCapAllowsTheLowestRendition(t *testing.T) {
	require.False(t, Assignment{RenditionCap: 4}.Allows(media.VideoTrack(0), 2))
	require.True(t, Assignment{RenditionCap: 4}.Allows(media.VideoTrack(1), 2))
	require.False(t, Assignment{RenditionCap: AudioOnly}.Allows(media.VideoTrack(1), 2))
	require.True(t, Assignment{RenditionCap: AudioOnly}.Allows(media.TrackAudio, 2))
}

func TestEntryLimiterStartsABurstAtTheLowestRendition(t *testing.T) {
	var limiter EntryLimiter
	now, rule := time.Unix(1e9, 0), EntryRule{RenditionCap: 1, FeedsPerSecond: 1.5}
	var caps []uint8
	for _, delay := range []time.Duration{0, 0, 0, 0, time.Second, 0} {
		now = now.Add(delay)
		caps = append(caps, limiter.SelectCap(now, rule))
	}
	require.Equal(t, []uint8{1, 1, 1, LowestRendition, 1, LowestRendition}, caps)
}

func FuzzDecode(f *testing.F) {
	for _, message := range [][]byte{newTestReport().Encode(), Update{Plan: Plan{Default: &Assignment{}}}.Encode()} {
		content, err := decompressMessage(message)
		require.NoError(f, err)
		f.Add(content)
	}
	f.Fuzz(func(t *testing.T, content []byte) {
		if report := new(Report); report.Decode(compressMessage(content)) == nil {
			require.NoError(t, report.Decode(report.Encode()))
		}
		if update, err := DecodeUpdate(compressMessage(content)); err == nil {
			require.NoError(t, update.Validate())
		}
	})
}
