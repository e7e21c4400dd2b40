package transcoding

import (
	"math"
	"time"
)

const (
	// demandTimeConstant smooths the count of underserved viewers. A mobile link changes about as often.
	demandTimeConstant = 10 * time.Second
	// startWindow is how long after the last underserved viewer a channel still asks for a transcoder.
	startWindow = 3 * time.Second
	// lingerTime is how long after that viewer a transcoder keeps running, unless another channel needs its cores.
	lingerTime = 30 * time.Second
	// reportLifetime is three intervals of the replicas' reports.
	reportLifetime = 3 * time.Second
)

// Audience counts the viewers of a channel.
type Audience struct {
	// Underserved viewers need less than the host's lowest rendition: they have only audio, are about to, or watch a derived one.
	Underserved int `json:"underserved"`
	// Viewers is exact to a factor of two at each hop.
	Viewers int `json:"viewers"`
}

// DemandMeter sums and smooths the audiences that a channel's replicas feed. The zero value has none.
type DemandMeter struct {
	reports map[string]audienceReport
	current Audience
	mean    float64
	// neededAt is when a viewer was last underserved.
	updatedAt, neededAt time.Time
}

type audienceReport struct {
	Audience
	receivedAt time.Time
}

// AddReport replaces the audience of replica.
func (m *DemandMeter) AddReport(replica string, audience Audience, now time.Time) {
	if m.Advance(now); m.reports == nil {
		m.reports = map[string]audienceReport{}
	}
	m.reports[replica] = audienceReport{audience, now}
	m.Advance(now)
}

// AssumeDemand is for a new origin whose predecessor had a transcoder, and which has no reports yet.
func (m *DemandMeter) AssumeDemand(now time.Time) { m.mean, m.updatedAt, m.neededAt = 1, now, now }

// Advance applies the time since the last call.
func (m *DemandMeter) Advance(now time.Time) {
	if elapsed := now.Sub(m.updatedAt); elapsed > 0 {
		m.mean += (float64(m.current.Underserved) - m.mean) * -math.Expm1(-elapsed.Seconds()/demandTimeConstant.Seconds())
	}
	m.updatedAt, m.current = now, Audience{}
	for replica, report := range m.reports {
		if now.Sub(report.receivedAt) > reportLifetime {
			delete(m.reports, replica)
		} else {
			m.current.Underserved, m.current.Viewers = m.current.Underserved+report.Underserved, m.current.Viewers+report.Viewers
		}
	}
	if m.current.Underserved > 0 {
		m.neededAt = now
	}
}

// GetAudience returns the latest sum.
func (m *DemandMeter) GetAudience() Audience { return m.current }

// GetUnderservedViewers returns the smoothed count. A sudden audience counts half at once.
func (m *DemandMeter) GetUnderservedViewers() float64 {
	return max(m.mean, float64(m.current.Underserved)/2)
}

// NeedsTranscoder reports whether a channel with transcode: auto should start a transcoder, or keep the one that it has.
func (m *DemandMeter) NeedsTranscoder(isRunning bool) bool {
	idleTime := m.updatedAt.Sub(m.neededAt)
	return !m.neededAt.IsZero() && (idleTime < startWindow || isRunning && idleTime < lingerTime)
}
