package placement

import "math"

// Hop is one step of a waterfall.
type Hop struct {
	Name  string  `json:"name"`
	Delay float64 `json:"delay_ms"`
	// Includes names the earlier hops whose delay is part of Delay, because their ends were not measured.
	Includes []string `json:"includes,omitempty"`
}

// waterfall is a list of hops under construction. Ages are in milliseconds from the capture of a part's end.
type waterfall struct {
	hops []Hop
	// reached is the age at the end of hops, and arrival that at the site without the time of stages.
	reached, arrival float64
	unmeasured       []string
}

func (w *waterfall) addHop(name string, delay float64) {
	w.hops = append(w.hops, Hop{Name: name, Delay: math.Round(delay*1000) / 1000})
}

// addLink adds the hop that ends at age. Without a sample in this round, or with an age that
// contradicts those before and after it, the hop becomes part of the next one.
func (w *waterfall) addLink(name string, age float64, isMeasured bool) {
	if !isMeasured || age < w.reached || age > w.arrival {
		w.unmeasured = append(w.unmeasured, name)
		return
	}
	w.addHop(name, age-w.reached)
	w.hops[len(w.hops)-1].Includes, w.unmeasured, w.reached = w.unmeasured, nil, age
}

// buildWaterfall divides the played delay into hops. Each hop is the increase in the age
// of a round's slowest part, which is smoothed over rounds. The player's hop has the rest of the p99.
func (f *feedState) buildWaterfall(stages []StageStatus, played *float64) []Hop {
	ready := f.readyAge.peak.value
	if f.sample.ReadyAge.Count == 0 {
		// The watched video does not arrive, so the hops are those of the audio.
		if ready = f.entryAge.peak.value; f.sample.EntryAge.Count == 0 {
			return []Hop{}
		}
	}
	// A chunk is as old at each hop as a part's end, or younger if it needs no save or passes the hop sooner.
	fillTime, lead := float64(partDuration), 0.0
	if f.sample.ChunkAge.Count > 0 && f.sample.ReadyAge.Count > 0 {
		fillTime, lead = max(f.chunkAge.peak.value-ready, 0), max(ready-f.chunkAge.peak.value, 0)
		ready -= lead
	}
	w, stageDelays := waterfall{}, map[string]float64{}
	for _, stage := range stages {
		stageDelays[stage.Tier] += stage.Delay
	}
	w.arrival = max(ready-stageDelays["regional"]-stageDelays["edge"], 0)
	addStages := func(tier string) {
		for _, stage := range stages {
			if stage.Tier == tier {
				w.addHop(stage.Name, stage.Delay)
			}
		}
	}
	channel := f.channel
	w.addHop("part", fillTime)
	w.addLink("host_uplink", channel.uplink.peak.value, channel.sample.Uplink.Count > 0)
	// A save needs a round trip, so equal ages mean that both estimates are at their limit.
	w.addLink("save", channel.savedAge.peak.value-lead, channel.sample.SavedAge.Count > 0 && channel.savedAge.peak.value-lead > w.reached)
	w.addLink("link_to_region", channel.relayAge.peak.value-lead, channel.sample.RelayAge.Count > 0)
	addStages("regional")
	w.addLink("link_to_site", w.arrival, true)
	addStages("edge")
	lastMile := f.LastMileRoundTrip / 2
	if w.addHop("last_mile", lastMile); played != nil && *played >= fillTime+ready+lastMile {
		w.addHop("player", *played-fillTime-ready-lastMile)
	}
	return w.hops
}
