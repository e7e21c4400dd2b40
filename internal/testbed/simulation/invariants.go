package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/network/transport/link"
	"github.com/sobel-market/livedge/internal/testbed/scenario"
)

const (
	// maxAudioGap is the limit of P4.
	maxAudioGap = 2 * time.Second
	// recoveryTime runs from the end of a fault until every state is normal.
	recoveryTime = 5 * time.Second
	// From capDetectionTime after a cap starts, links offer it at most maxOfferedShare of its rate.
	capDetectionTime = 2 * time.Second
	maxOfferedShare  = 1.2
	// maxLiveTrafficGrowth limits the cluster's traffic above Bulk in any second, relative to that before the first fault.
	maxLiveTrafficGrowth = 1.5
	// maxOutOfBudgetShare applies from recoveryTime after a node has become slow.
	maxOutOfBudgetShare = 0.01
	// From streamingRecoveryTime after recoveryTime, minStreamedShare of the samples come in chunks, unless a node is busier than maxStreamingUtilization.
	streamingRecoveryTime                     = 10 * time.Second
	minStreamedShare, maxStreamingUtilization = 0.95, 0.6
)

func (w *world) addViolation(format string, arguments ...any) {
	w.result.Violations = append(w.result.Violations, fmt.Sprintf(format, arguments...))
}

// checkInvariants reports the first second that breaks each rule.
func (w *world) checkInvariants() {
	seconds := w.result.Seconds
	if !slices.ContainsFunc(seconds, func(s Second) bool { return s.SampleCount > 0 }) {
		w.addViolation("no viewer was sampled")
	}
	checkSeconds := func(rule string, describeViolation func(at time.Duration, s *Second) string) {
		for index := range seconds {
			if text := describeViolation(time.Duration(index)*time.Second, &seconds[index]); text != "" {
				w.addViolation("%s: in second %d, %s", rule, index, text)
				return
			}
		}
	}
	checkSeconds("audio", func(_ time.Duration, s *Second) string {
		return describeIf(s.MaxAudioGap > maxAudioGap, "%v has been silent for %s", s.silentAudience, s.MaxAudioGap)
	})
	checkSeconds("recovery of video", func(at time.Duration, s *Second) string {
		return describeIf(!w.isImpaired(at, true) && s.ReducedCount > 0, "%d samples lack the top rendition, such as %v", s.ReducedCount, s.reducedAudience)
	})
	checkSeconds("recovery of links", func(at time.Duration, s *Second) string {
		return describeIf(!w.isImpaired(at, true) && s.impairedLink != "", "%d links shed and %d are silent, such as %s", s.SheddingLinkCount, s.SilentLinkCount, s.impairedLink)
	})
	checkSeconds("streaming", func(at time.Duration, s *Second) string {
		isExpected := w.hasPushViewers && s.SampleCount > 0 && s.MaxUtilization < maxStreamingUtilization && !w.isImpaired(at, true) && !w.isImpaired(at-streamingRecoveryTime, true) &&
			!w.isImpaired(at-streamingRecoveryTime/2, true)
		return describeIf(isExpected && s.GetStreamedShare() < minStreamedShare, "only %.0f%% of samples come in chunks", 100*s.GetStreamedShare())
	})
	checkSeconds("admission", func(at time.Duration, s *Second) string {
		return describeIf(!w.isImpaired(at, true) && s.RefusalCount > 0, "%d joins are refused", s.RefusalCount)
	})
	checkSeconds("slow node", func(at time.Duration, s *Second) string {
		return describeIf(!w.isImpaired(at, false) && s.GetOutOfBudgetShare() >= maxOutOfBudgetShare, "%.1f%% of samples are out of budget", 100*s.GetOutOfBudgetShare())
	})
	if faults := w.scenario.Faults; len(faults) > 0 && faults[0].At >= time.Second {
		baseline := seconds[faults[0].At/time.Second-1].sumLiveBytes()
		checkSeconds("added load", func(at time.Duration, s *Second) string {
			growth := s.sumLiveBytes() / baseline
			return describeIf(at+time.Second > faults[0].At && growth > maxLiveTrafficGrowth, "links send %.2f times as much as before the first fault", growth)
		})
	}
	for _, record := range w.caps {
		if share := float64(record.byteCount) * 8 / 1e6 / (record.to - record.from).Seconds() / record.fault.Mbps; share > maxOfferedShare {
			w.addViolation("added load: the %s cap of %s is offered %.2f times its rate", record.direction, record.fault.Target, share)
		}
	}
}

func describeIf(isViolated bool, format string, arguments ...any) string {
	if !isViolated {
		return ""
	}
	return fmt.Sprintf(format, arguments...)
}

// isImpaired reports whether the second from at overlaps a fault or its recoveryTime. The
// cluster recovers from a lost node while the fault lasts, and unless includesSlowNodes also from a slow one.
func (w *world) isImpaired(at time.Duration, includesSlowNodes bool) bool {
	return slices.ContainsFunc(w.scenario.Faults, func(fault scenario.Fault) bool {
		end := fault.End()
		if fault.Kind == scenario.FaultKill || fault.SlowsNodes() && !includesSlowNodes {
			end = fault.At
		}
		return fault.At < at+time.Second && at < end+recoveryTime
	})
}

func (s *Second) sumLiveBytes() float64 {
	byteCount := s.OtherBytes
	for _, classBytes := range s.SentBytes[:link.Bulk] {
		byteCount += classBytes
	}
	return float64(byteCount)
}
