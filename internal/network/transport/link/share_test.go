package link

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// contender is one of several links behind a cap.
type contender struct {
	roundTrip, startAt time.Duration
	channelCount       int
	renditions         []float64
	hasBulk            bool
	// minRankMbps is the least video of each rank once the shares have converged: 90% of what fits by priority.
	minRankMbps [3]float64
	minBulkMbps float64
}

const convergenceTime = 8 * time.Second

var shareCases = []struct {
	name       string
	mbps       float64
	contenders []contender
}{
	{"lowest renditions beside a ladder", 30, []contender{
		{roundTrip: 80 * ms, channelCount: 20, renditions: ladder[:1], minRankMbps: [3]float64{9}},
		{roundTrip: 80 * ms, channelCount: 20, renditions: ladder, minRankMbps: [3]float64{9}},
	}},
	{"far lowest renditions beside a near ladder", 30, []contender{
		{roundTrip: 250 * ms, channelCount: 20, renditions: ladder[:1], minRankMbps: [3]float64{9}},
		{roundTrip: 16 * ms, channelCount: 20, renditions: ladder, minRankMbps: [3]float64{9}},
	}},
	{"near lowest renditions beside a far ladder", 30, []contender{
		{roundTrip: 16 * ms, channelCount: 20, renditions: ladder[:1], minRankMbps: [3]float64{9}},
		{roundTrip: 250 * ms, channelCount: 20, renditions: ladder, minRankMbps: [3]float64{9}},
	}},
	{"unequal ladders", 45, []contender{
		{roundTrip: 30 * ms, channelCount: 4, renditions: ladder, minRankMbps: [3]float64{1.8}},
		{roundTrip: 200 * ms, channelCount: 30, renditions: ladder, minRankMbps: [3]float64{13.5}},
		{roundTrip: 100 * ms, channelCount: 10, renditions: ladder, minRankMbps: [3]float64{4.5}},
		{roundTrip: 200 * ms, channelCount: 1, renditions: ladder, minRankMbps: [3]float64{0.45}},
	}},
	{"small links just above their lowest renditions", 23, []contender{
		{roundTrip: 130 * ms, channelCount: 7, renditions: ladder, minRankMbps: [3]float64{3.3}},
		{roundTrip: 130 * ms, channelCount: 5, renditions: ladder, minRankMbps: [3]float64{2.35}},
		{roundTrip: 185 * ms, channelCount: 3, renditions: ladder, minRankMbps: [3]float64{1.4}},
		{roundTrip: 185 * ms, channelCount: 3, renditions: ladder, minRankMbps: [3]float64{1.4}},
		{roundTrip: 200 * ms, channelCount: 6, renditions: ladder, minRankMbps: [3]float64{2.8}},
	}},
	{"audio alone beside a ladder", 10, []contender{
		{roundTrip: 200 * ms, channelCount: 60},
		{roundTrip: 20 * ms, channelCount: 10, renditions: ladder, minRankMbps: [3]float64{3}},
	}},
	{"new link", 30, []contender{
		{roundTrip: 80 * ms, channelCount: 20, renditions: ladder, minRankMbps: [3]float64{9}},
		{roundTrip: 80 * ms, startAt: 9 * time.Second, channelCount: 20, renditions: ladder, minRankMbps: [3]float64{9}},
	}},
	{"bulk beside live media", 60, []contender{
		{roundTrip: 100 * ms, channelCount: 10, renditions: ladder, minRankMbps: [3]float64{4.8, 11.6, 22.5}},
		{roundTrip: 30 * ms, hasBulk: true, minBulkMbps: 5},
	}},
	{"bulk on the same link", 60, []contender{
		{roundTrip: 100 * ms, channelCount: 10, renditions: ladder, minRankMbps: [3]float64{4.8, 11.6, 22.5}, hasBulk: true, minBulkMbps: 5},
	}},
	{"bulk alone", 60, []contender{{roundTrip: 100 * ms, hasBulk: true, minBulkMbps: 48}}},
	{"bulk beside a link that sheds", 20, []contender{
		{roundTrip: 100 * ms, channelCount: 10, renditions: ladder, minRankMbps: [3]float64{4.8, 9}},
		{roundTrip: 30 * ms, hasBulk: true, minBulkMbps: 0.01},
	}},
}

func TestSharesConvergeByPriority(t *testing.T) {
	const end = 34 * time.Second
	for _, share := range shareCases {
		for seed := range *seedCount {
			t.Run(fmt.Sprintf("%s/%d", share.name, seed), func(t *testing.T) {
				t.Parallel()
				n, loads, from := newNetwork(t, seed), make([]*workload, len(share.contenders)), faultStart+convergenceTime
				n.during(faultStart, Never, conditions{mbps: share.mbps})
				for index, link := range share.contenders {
					from = max(from, link.startAt+convergenceTime)
					n.schedule(link.startAt, func() {
						loads[index] = n.startWorkload(link.roundTrip)
						if loads[index].addChannels(link.channelCount, link.renditions); link.hasBulk {
							loads[index].addBulk()
						}
						n.trace(loads[index])
					})
				}
				n.runUntil(end + 2*time.Second)
				audio, report := summarize(loads, Audio, 0, end), ""
				for index, link := range share.contenders {
					video, bulk := summarize(loads[index:index+1], Video, from, end), summarize(loads[index:index+1], Bulk, from, end)
					report += fmt.Sprintf("; video %.1f, %d stops, bulk %.1f", video.rankMbps, loads[index].countStops(from, end), bulk.mbps)
					for rank, expected := range link.minRankMbps {
						assert.GreaterOrEqual(t, video.rankMbps[rank], expected, "link %d, rank %d, in Mbit/s", index, rank)
					}
					assert.GreaterOrEqual(t, bulk.mbps, link.minBulkMbps, "link %d, bulk in Mbit/s", index)
				}
				t.Logf("%s: audio %d ms%s", share.name, audio.getPercentile(100)/ms, report)
				assert.Zero(t, audio.missingCount, "audio parts missing")
				assert.LessOrEqual(t, audio.getPercentile(100), maxAudioDelay, "worst audio delay")
			})
		}
	}
}
