package transcoding

import (
	"fmt"
	"image"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/testbed/property"
)

func newSource(width, height, bitrate int) media.VideoSource {
	return media.VideoSource{Session: 1, Track: media.TrackVideo0, Width: width, Height: height, FrameRate: 30, Bitrate: bitrate}
}

func TestLaddersOfCommonSources(t *testing.T) {
	assert.Equal(t, []Rendition{{640, 360, 400_000}, {320, 180, 120_000}}, PlanLadder(newSource(1280, 720, 2_500_000), false).Renditions)
	assert.Equal(t, []Rendition{{480, 854, 900_000}, {360, 640, 400_000}, {180, 320, 120_000}}, PlanLadder(newSource(720, 1280, 1_500_000), true).Renditions)
	assert.Empty(t, PlanLadder(newSource(16, 16, 1_500_000), true).Renditions)
}

func TestEveryLadderIsBelowItsSourceAndFitsTheFreeTracks(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		source := newSource(rapid.IntRange(2, 8192).Draw(t, "width"), rapid.IntRange(2, 8192).Draw(t, "height"), rapid.IntRange(0, 150_000_000).Draw(t, "bitrate"))
		source.Track = media.VideoTrack(rapid.IntRange(0, media.MaxRenditions-1).Draw(t, "rendition"))
		ladder := PlanLadder(source, rapid.Bool().Draw(t, "is full"))
		require.Less(t, int(source.Track)+len(ladder.Renditions), media.TrackCount)
		higher := Rendition{source.Width, source.Height, max(source.Bitrate, minBitrate)}
		for _, rendition := range ladder.Renditions {
			require.True(t, rendition.Width < higher.Width && rendition.Height < higher.Height && rendition.Bitrate <= higher.Bitrate, "%v below %v", rendition, higher)
			require.Zero(t, rendition.Width%2+rendition.Height%2)
			require.True(t, hasSameShape(rendition.Width, rendition.Height, source.Width, source.Height), "shape of %v", rendition)
			higher = rendition
		}
		require.True(t, len(ladder.Renditions) == 0 || ladder.CanReplace(ladder) && !ladder.HasDrifted(ladder))
	})
}

func TestOnlyARotationOrALargeChangeReplacesATranscoder(t *testing.T) {
	current := PlanLadder(newSource(1280, 720, 2_500_000), false)
	smaller := PlanLadder(newSource(800, 450, 1_000_000), false)
	assert.True(t, current.CanReplace(smaller) && !current.HasDrifted(smaller))
	assert.True(t, current.HasDrifted(PlanLadder(newSource(1280, 720, 500_000), false)))
	assert.False(t, current.CanReplace(PlanLadder(newSource(720, 1280, 2_500_000), false)))
	smaller.KeepSizes([]image.Point{{640, 360}, {320, 180}})
	assert.Equal(t, 360, smaller.Renditions[0].Height)
	smaller.KeepSizes([]image.Point{{360, 640}, {180, 320}})
	assert.Equal(t, 360, smaller.Renditions[0].Height)
}

func TestCoresGoWhereTheyGainMost(t *testing.T) {
	popular := Candidate{Claim: Claim{Channel: "popular", Cores: 0.2, UnderservedViewers: 2, Viewers: 1000}}
	mobile := Candidate{Claim: Claim{Channel: "mobile", Cores: 0.2, UnderservedViewers: 20, Viewers: 50}}
	large := Candidate{Claim: Claim{Channel: "large", Cores: 0.4, UnderservedViewers: 30, Viewers: 500}}
	required := Candidate{Claim: Claim{Channel: "required", Cores: 0.3, IsRequired: true}}
	preferred := Candidate{Claim: Claim{Channel: "preferred", Cores: 0.2, UnderservedViewers: 3, Priority: 3}}
	started, settled := popular, large
	started.IsRunning, settled.IsRunning, settled.RunTime = true, true, minRunTime
	assert.Equal(t, map[string]bool{"mobile": true, "popular": true}, Allocate(0.4, []Candidate{popular, mobile, large}, RateByGain))
	assert.Equal(t, map[string]bool{"popular": true}, Allocate(0.3, []Candidate{popular, mobile, large}, RateByPopularity))
	assert.Equal(t, map[string]bool{"required": true}, Allocate(0.4, []Candidate{started, mobile, required}, RateByGain))
	assert.Equal(t, map[string]bool{"preferred": true}, Allocate(0.3, []Candidate{mobile, preferred}, RateByGain))
	assert.Equal(t, map[string]bool{"popular": true}, Allocate(0.3, []Candidate{started, mobile}, RateByGain))
	assert.Equal(t, map[string]bool{"large": true}, Allocate(0.4, []Candidate{settled, mobile}, RateByGain))
}

func TestChannelsOfEqualDemandRarelyExchangeCores(t *testing.T) {
	const channelCount, duration = 8, 10 * time.Minute
	random, now := rand.New(rand.NewPCG(1, 2)), time.Unix(1, 0)
	var meters [channelCount]DemandMeter
	startedAt, startCount := map[string]time.Time{}, 0
	for end := now.Add(duration); now.Before(end); now = now.Add(time.Second) {
		var candidates []Candidate
		for index := range meters {
			meters[index].AddReport("replica", Audience{Underserved: 5 + random.IntN(11)}, now)
			since, isRunning := startedAt[fmt.Sprint(index)]
			candidates = append(candidates, Candidate{Claim{Channel: fmt.Sprint(index), Cores: 0.25, UnderservedViewers: meters[index].GetUnderservedViewers()}, isRunning, now.Sub(since)})
		}
		selected := Allocate(1, candidates, RateByGain)
		require.Len(t, selected, 4)
		for _, candidate := range candidates {
			if !selected[candidate.Channel] {
				delete(startedAt, candidate.Channel)
			} else if !candidate.IsRunning {
				startedAt[candidate.Channel], startCount = now, startCount+1
			}
		}
	}
	assert.LessOrEqual(t, startCount, 6)
}

func TestDemandOutlastsItsLastViewerOnlyForARunningTranscoder(t *testing.T) {
	var meter DemandMeter
	now := time.Unix(1, 0)
	meter.Advance(now)
	assert.False(t, meter.NeedsTranscoder(true))
	meter.AddReport("east", Audience{Underserved: 1}, now)
	meter.AddReport("west", Audience{Underserved: 2}, now)
	assert.Equal(t, 3, meter.GetAudience().Underserved)
	assert.True(t, meter.NeedsTranscoder(false))
	meter.Advance(now.Add(lingerTime / 2))
	assert.Equal(t, []bool{false, true}, []bool{meter.NeedsTranscoder(false), meter.NeedsTranscoder(true)})
	meter.Advance(now.Add(lingerTime))
	assert.False(t, meter.NeedsTranscoder(true))
}

func TestEstimatesAreThoseOfTheDocumentation(t *testing.T) {
	smooth := newSource(1280, 720, 1_500_000)
	smooth.FrameRate = 60
	for source, expected := range map[media.VideoSource][2]float64{newSource(1280, 720, 1_500_000): {0.17, 0.29}, smooth: {0.32, 0.55}, newSource(1920, 1080, 1_500_000): {0.26, 0.40}} {
		assert.InDeltaSlice(t, expected[:], []float64{PlanLadder(source, false).EstimateCores(), PlanLadder(source, true).EstimateCores()}, 0.006, "%+v", source)
	}
}

func TestSourceWithALowMeanBitrateAndLargeKeyframesDoesNotFitASlowLink(t *testing.T) {
	assert.True(t, FitsSlowLink(media.VideoSource{Bitrate: 500_000, KeyframeSize: 20_000}))
	assert.False(t, FitsSlowLink(media.VideoSource{Bitrate: 700_000, KeyframeSize: 20_000}))
	assert.False(t, FitsSlowLink(media.VideoSource{Bitrate: 430_000, KeyframeSize: 206_000}))
}
