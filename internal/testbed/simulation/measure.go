package simulation

import (
	"time"

	"github.com/sobel-market/livedge/internal/network/transport/link"
)

// getSecond returns the record of the present second, or of the first during the warm-up.
func (w *world) getSecond() *Second {
	return &w.result.Seconds[max(w.scheduler.now-w.scenario.Warmup, 0)/time.Second]
}

func (w *world) scheduleMeasurements() {
	w.scheduler.repeat(w.scenario.Warmup+partDuration/2, partDuration, func() {
		for _, n := range w.nodes {
			if n.edge == nil {
				continue
			}
			for _, a := range n.edge.audiences {
				if a != nil {
					a.samplePlayout(w.scheduler.now, w.getSecond())
				}
			}
		}
	})
	var previous Second
	previousUse := make([]time.Duration, len(w.nodes))
	w.scheduler.repeat(w.scenario.Warmup-2*resolution, time.Second, func() {
		second, totals := w.getSecond(), Second{}
		if w.scheduler.now < w.scenario.Warmup {
			second = &Second{}
		}
		for index, n := range w.nodes {
			n.measureLinks(second, &totals)
			if !n.isStopped {
				second.MaxLag = max(second.MaxLag, n.lag)
				second.MaxUtilization = max(second.MaxUtilization, (n.used-previousUse[index]).Seconds()/n.cores)
			}
			previousUse[index] = n.used
		}
		for _, h := range w.hosts {
			second.UnsavedPartCount += len(h.unsaved)
		}
		for class := range second.SentBytes {
			second.SentBytes[class] = totals.SentBytes[class] - previous.SentBytes[class]
		}
		second.OtherBytes, previous = totals.OtherBytes-previous.OtherBytes, totals
	})
}

// measureLinks adds the state of the node's links to second, and their counters to totals.
func (n *node) measureLinks(second, totals *Second) {
	for _, p := range n.peers {
		counters := p.link.Counters()
		for class, byteCount := range counters[:link.ClassCount] {
			totals.SentBytes[class] += byteCount
		}
		totals.OtherBytes += counters[link.ProtocolBytes] + counters[link.PaddingBytes]
		if second.LinkCount++; n.isStopped || p.remote.node.isStopped {
			continue
		}
		switch status := p.link.Status(n.scheduler.now); {
		case status.Silent:
			second.SilentLinkCount++
		case status.Cutoff != link.NoCutoff:
			second.SheddingLinkCount++
		default:
			continue
		}
		second.impairedLink = n.Name + " to " + p.remote.node.Name
	}
}
