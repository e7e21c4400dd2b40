package audit

import "fmt"

var linkFaults = []fault{
	{name: "partition", run: func(f faultTarget) { f.applyTemporarily("partition site/"+f.first, "heal") }},
	{name: "inbound-partition", run: func(f faultTarget) { f.applyTemporarily("partition site/"+f.first+" --direction inbound", "heal") }},
	{name: "outbound-partition", run: func(f faultTarget) { f.applyTemporarily("partition site/"+f.first+" --direction outbound", "heal") }},
	{name: "link-partition", run: func(f faultTarget) { f.applyTemporarily("partition site/"+f.first+" --peer site/"+f.second, "heal") }},
	{name: "lossy-links", limitsVideo: true, run: func(f faultTarget) {
		f.applyTemporarily("degrade site/"+f.first+" --delay 50ms --jitter 30ms --loss 0.03 --mbps 2", "heal")
	}},
	{name: "edge-partition", run: func(f faultTarget) { f.applyTemporarily("partition site/"+f.first+"-1", "heal") }},
	{name: "edge-inbound-partition", run: func(f faultTarget) { f.applyTemporarily("partition site/"+f.first+"-1 --direction inbound", "heal") }},
	{name: "edge-outbound-partition", run: func(f faultTarget) { f.applyTemporarily("partition site/"+f.first+"-1 --direction outbound", "heal") }},
	{name: "audio-only-links", limitsVideo: true, run: func(f faultTarget) {
		// Twice the audio bitrate of every channel.
		f.applyTemporarily(fmt.Sprintf("degrade site/%s-1 --mbps %f", f.first, f.getAudioOnlyMbps()), "heal")
	}},
	{name: "flapping-links", severity: severityBeyondModel, run: func(f faultTarget) {
		f.runFault(f.t, "partition site/%s --on 500ms --off 300ms", f.first)
		f.applyTemporarily("partition site/"+f.second+" --on 700ms --off 600ms", "heal")
	}},
	{name: "audio-only-region", limitsVideo: true, run: func(f faultTarget) {
		f.applyTemporarily(fmt.Sprintf("degrade region/%s --mbps %f", f.first, f.getAudioOnlyMbps()), "heal")
	}},
	// The region's hosts and edges are cut off with it.
	{name: "region-partition", severity: severityBeyondModel, run: func(f faultTarget) { f.applyTemporarily("partition region/"+f.first, "heal") }},
	{name: "flapping-region", severity: severityBeyondModel, run: func(f faultTarget) {
		f.applyTemporarily(fmt.Sprintf("partition region/%s --on %dms --off 300ms", f.first, 500+f.random.IntN(2500)), "heal")
	}},
	{name: "heavy-loss", run: func(f faultTarget) {
		f.applyTemporarily("degrade site/"+f.first+" --peer role/regional --loss 0.1", "heal")
	}},
	{name: "long-route", run: func(f faultTarget) {
		f.applyTemporarily("degrade site/"+f.first+" --delay 150ms --jitter 50ms", "heal")
	}},
	{name: "deep-queue", limitsVideo: true, run: func(f faultTarget) {
		f.applyTemporarily(fmt.Sprintf("degrade site/%s --peer role/regional --mbps %f --queue 3s", f.first, 2*f.getAudioOnlyMbps()), "heal")
	}},
	{name: "flapping-link", run: func(f faultTarget) {
		f.applyTemporarily("partition site/"+f.first+" --peer site/"+f.second+" --on 450ms --off 350ms", "heal")
	}},
}

// getAudioOnlyMbps returns twice the audio bitrate of every channel.
func (f faultTarget) getAudioOnlyMbps() float64 { return 0.128 * float64(len(f.shows)+*guardedFlag) }
