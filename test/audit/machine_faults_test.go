package audit

import (
	"fmt"
	"regexp"
	"slices"
	"time"

	"github.com/stretchr/testify/require"
)

var cpuTimePattern = regexp.MustCompile(`(?m)^process_cpu_seconds_total (.*)$`)

var clockFaults = []fault{
	{name: "clock-step", run: func(f faultTarget) { f.stepClocks(f.waitForRandomDuration, f.findRegional(f.first)) }},
	{name: "region-clocks", severity: severityHealthy, run: func(f faultTarget) { f.stepClocks(f.waitForRandomDuration, f.listInRegion(f.first)...) }},
	// The nodes of the second region then hear only the wrong clocks.
	{name: "region-clocks-and-partition", run: func(f faultTarget) {
		f.stepClocks(func() {
			f.runFault(f.t, "partition region/%s --peer region/%s", f.second, f.third)
			// A reference's measurement votes for 8 s.
			time.Sleep(10 * time.Second)
			f.runFault(f.t, "heal")
		}, f.listInRegion(f.first)...)
	}},
	{name: "clock-drift", run: func(f faultTarget) {
		f.setAdminFault("clock", fmt.Sprintf(`{"drift_ppm": %d}`, 20_000*(2*f.random.IntN(2)-1)), f.listInRegion(f.first)...)
		f.waitForRandomDuration()
		f.setAdminFault("clock", `{}`, f.listInRegion(f.first)...)
	}},
}

var speedFaults = []fault{
	{name: "slow-disk", run: func(f faultTarget) {
		f.setAdminFault("disk", `{"flush_delay_ms": 900}`)
		f.waitForRandomDuration()
		f.setAdminFault("disk", `{}`)
	}},
	{name: "slow-disks", limitsVideo: true, run: func(f faultTarget) {
		// A native host's renditions have 1 and 0.5 times -bitrate. The disks have room for 0.8 times, the audio and the padding to blocks.
		const audioBytes, paddingBytes = 12_000, 200_000
		bytesPerSecond := *channelsFlag*(*bitrateFlag/10) + (len(f.shows)+*guardedFlag)*audioBytes + paddingBytes
		f.setAdminFault("disk", fmt.Sprintf(`{"write_bytes_per_second": %d}`, bytesPerSecond), f.listNodes("regional")...)
		f.waitForRandomDuration()
		f.setAdminFault("disk", `{}`, f.listNodes("regional")...)
	}},
	{name: "slow-regional", run: func(f faultTarget) { f.slowDown(f.findRegional(f.first)) }},
	{name: "slow-edge", run: func(f faultTarget) {
		f.slowDown(f.Nodes[slices.IndexFunc(f.Nodes, func(member node) bool { return member.Site == f.first+"-1" })])
	}},
}

func (f faultTarget) listInRegion(region string) []node {
	return slices.DeleteFunc(slices.Clone(f.Nodes), func(member node) bool { return member.Region != region })
}

// stepClocks sets the wall clocks of nodes wrong by 3 s to 3 h in either direction, while during runs.
func (f faultTarget) stepClocks(during func(), nodes ...node) {
	step := []int{3000, 60_000, 10_800_000}[f.random.IntN(3)] * (2*f.random.IntN(2) - 1)
	f.record.logEvent("the clocks step by %d ms", step)
	f.setAdminFault("clock", fmt.Sprintf(`{"step_ms": %d}`, step), nodes...)
	during()
	f.setAdminFault("clock", fmt.Sprintf(`{"step_ms": %d}`, -step), nodes...)
}

// slowDown leaves member a third of the CPU time that it uses.
func (f faultTarget) slowDown(member node) {
	const measurementTime = 2 * time.Second
	readCPUSeconds := func() float64 {
		match := cpuTimePattern.FindSubmatch(f.fetchURL(f.t.Context(), member.MetricsURL).body)
		require.NotNil(f.t, match, "%s reports no CPU time", member.Name)
		return parseDecimal(string(match[1]))
	}
	before := readCPUSeconds()
	time.Sleep(measurementTime)
	cores := (readCPUSeconds() - before) / measurementTime.Seconds() / 3
	f.applyTemporarily(fmt.Sprintf("limit-cpu node/%s --cores %f", member.Name, max(cores, 0.01)), "limit-cpu node/"+member.Name+" --cores 0")
}
