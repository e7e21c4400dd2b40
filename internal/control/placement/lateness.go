package placement

import (
	"math"

	"github.com/sobel-market/livedge/internal/control/plan"
)

// LateCauses counts late viewers by the part of the path on which their media was lost or delayed.
type LateCauses struct {
	// Host is the path up to the origin, Delivery that from there to the edge node, and LastMile the rest.
	Host     int `json:"host"`
	Delivery int `json:"delivery"`
	LastMile int `json:"last_mile"`
}

func (c *LateCauses) add(other LateCauses) {
	c.Host += other.Host
	c.Delivery += other.Delivery
	c.LastMile += other.LastMile
}

// findShortfall returns why site could not offer the feed's audio and video within the
// budget in this round. It uses no measurement that a viewer's last mile affects.
func (f *feedState) findShortfall(site *siteState) plan.Shortfall {
	switch {
	case site.sample.degraded || site.sample.congested || f.Current.RenditionCap == plan.AudioOnly:
		return plan.ShortfallDelivery
	case f.sample.Shortfall == plan.ShortfallNone && f.estimateIdealPlayout().push > f.Channel.Budget:
		return f.findSlowerPath()
	}
	return f.sample.Shortfall
}

// estimateIdealPlayout is estimatePlayout for viewers whose last mile adds no delay and no jitter.
func (f *feedState) estimateIdealPlayout() playout {
	return f.estimatePlayoutOf(&Feed{Channel: f.Channel, HLSShare: f.HLSShare, Current: f.Current})
}

// findSlowerPath reports whether the host's uplink or the delivery has added more to the age of parts at the site.
func (f *feedState) findSlowerPath() plan.Shortfall {
	if uplink := f.channel.uplink.peak.value; uplink > f.readyAge.peak.value-uplink {
		return plan.ShortfallHost
	}
	return plan.ShortfallDelivery
}

// attributeLateViewers divides the late ones of total viewers: deprived lack media, and delayed
// exceed the budget. A viewer who was offered everything in time is late by its last mile.
func (f *feedState) attributeLateViewers(deprived, delayed, total int) LateCauses {
	shortfall, count := f.playback.shortfall, deprived+delayed
	if shortfall == plan.ShortfallNone {
		// Parts can be in time for our players, and too old for stock ones.
		lateShare := f.estimateIdealPlayout().computeLateShare(f.Channel.Budget)
		shortfall, count = f.findSlowerPath(), min(delayed, int(math.Round(float64(total-deprived)*lateShare)))
	}
	causes := LateCauses{LastMile: deprived + delayed - count}
	if shortfall == plan.ShortfallHost {
		causes.Host = count
	} else {
		causes.Delivery = count
	}
	return causes
}
