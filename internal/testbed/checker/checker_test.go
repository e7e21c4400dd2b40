package checker

import (
	"maps"
	"math"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/testbed/history"
	"github.com/sobel-market/livedge/internal/testbed/scenario"
)

const (
	audio  = media.TrackAudio
	video  = media.TrackVideo0
	second = time.Second
)

type ruleCase struct {
	name     string
	faults   []scenario.Fault
	change   func(*fixture)
	expected []Rule
}

func runRuleCases(t *testing.T, cases []ruleCase) {
	t.Helper()
	for _, test := range cases {
		t.Run(test.name, func(t *testing.T) {
			f := newFixture(t, test.faults...)
			test.change(f)
			result := f.check()
			assert.ElementsMatch(t, test.expected, slices.Collect(maps.Keys(result.Violations)), "%v", result.Examples)
		})
	}
}

func TestCorrectHistoryHasNoViolation(t *testing.T) {
	result := newFixture(t).check()
	require.Empty(t, result.Examples)
	figures := result.Select(scenario.Filter{})
	assert.Equal(t, Distribution{Count: partCount, P50: 800, P95: 800, P99: 800, Max: 800}, figures.Delay)
	assert.Equal(t, figures.Delay, figures.HealthyDelay)
	assert.EqualValues(t, 800, figures.FirstFrame.Max)
	assert.Zero(t, figures.AudioGap.Count)
	assert.InDelta(t, 1, figures.BitrateShare, 1e-9)
}

func TestSavedParts(t *testing.T) {
	readBack := func(change func(*history.Event)) func(*fixture) {
		return func(f *fixture) {
			event := history.Event{
				Kind: history.KindReadBack, Track: video, Index: digestSampling, Hash: digestSampling + 1, Status: http.StatusOK,
				Requested: 21 * second, Time: 22 * second, Frames: history.Frames{First: 6, Count: 6, Digest: 7},
			}
			event.Sent = event.Frames
			change(&event)
			f.add(event)
		}
	}
	oneLoss := []scenario.Fault{makeFault(scenario.FaultKill, "site/eu-west", 20*second, 0)}
	twoLosses := append(slices.Clone(oneLoss), makeFault(scenario.FaultKill, "site/us-west", 21*second, 0))
	isMissing := readBack(func(event *history.Event) { event.Status = http.StatusNotFound })
	isChanged := readBack(func(event *history.Event) { event.Frames.Digest++ })
	runRuleCases(t, []ruleCase{
		{"identical", nil, readBack(func(*history.Event) {}), nil},
		{"missing after one loss", oneLoss, isMissing, []Rule{RuleReadBack}},
		{"unavailable after two losses", twoLosses, isMissing, nil},
		{"slow", nil, readBack(func(event *history.Event) { event.Time += 10 * second }), []Rule{RuleReadBack}},
		{"other frames", nil, isChanged, []Rule{RuleSavedContent}},
		{"other frames after two losses", twoLosses, isChanged, []Rule{RuleSavedContent}},
		{"other bytes than the edge served", nil, readBack(func(event *history.Event) { event.Hash++ }), []Rule{RuleOneContent}},
	})
}

func addProbe(requestAge time.Duration, status int, flags history.Flags) func(*fixture) {
	return func(f *fixture) {
		f.add(history.Event{Kind: history.KindProbe, Capture: second, Requested: second + requestAge, Time: second + requestAge, Status: status, Size: 1, Flags: flags})
	}
}

func TestManifests(t *testing.T) {
	failPart := func(flags history.Flags) func(*fixture) {
		return func(f *fixture) {
			f.add(history.Event{Kind: history.KindListing, Track: video, Time: 2 * second, Index: 0, LastIndex: 7, LastCapture: 7 * partLength},
				history.Event{Kind: history.KindResponse, Text: "part", Track: video, Index: 7, Time: 2100 * time.Millisecond, Status: http.StatusNotFound, Flags: flags})
		}
	}
	runRuleCases(t, []ruleCase{
		{"backward", nil, func(f *fixture) {
			f.repeat(selectEvents(history.KindListing, 10, 10), func(event *history.Event) { event.Time += second })
		}, []Rule{RuleForward}},
		{"backward across renditions", nil, func(f *fixture) {
			f.add(history.Event{Kind: history.KindListing, Track: video, Time: 2 * second, LastIndex: 7},
				history.Event{Kind: history.KindListing, Track: video + 1, Time: 3 * second, LastIndex: 6})
		}, []Rule{RuleForward}},
		{"changed push entry", nil, func(f *fixture) {
			f.repeat(selectEvents(history.KindListing, 10, 10), func(event *history.Event) { event.Hash += 100 })
		}, []Rule{RuleEntryChanged}},
		{"changed segment", nil, func(f *fixture) {
			f.add(history.Event{Kind: history.KindEntry, Track: video, Flags: history.FlagSegment, Hash: 1},
				history.Event{Kind: history.KindEntry, Track: video, Flags: history.FlagSegment, Hash: 2})
		}, []Rule{RuleEntryChanged}},
		{"old entry", nil, func(f *fixture) {
			f.change(selectEvents(history.KindListing, 50, 50), func(event *history.Event) { event.Capture = event.Time - 5*second })
		}, []Rule{RuleListedAge}},
		{"old playlist", nil, addProbe(5*second, http.StatusOK, history.FlagPlaylist), []Rule{RuleListedAge}},
		{"listed part is missing", nil, failPart(0), []Rule{RuleFetchable}},
		{"hinted part is missing", nil, failPart(history.FlagHinted), nil},
		{"gone early", nil, addProbe(5400*time.Millisecond, http.StatusGone, 0), []Rule{RuleFetchable}},
		{"gone in time", nil, addProbe(5600*time.Millisecond, http.StatusGone, 0), nil},
		{"no answer", nil, addProbe(second, 0, 0), []Rule{RuleFetchable}},
		{"no answer from a killed node", []scenario.Fault{makeFault(scenario.FaultKill, "node/"+ownNodeName, second, 2*second)}, addProbe(second, 0, 0), nil},
		{"slow failover", nil, func(f *fixture) {
			f.add(history.Event{Kind: history.KindProbe, Requested: second, Time: 3100 * time.Millisecond, Status: http.StatusOK, Flags: history.FlagFailover})
		}, []Rule{RuleFetchable}},
		{"second content", nil, func(f *fixture) {
			f.repeat(selectEvents(history.KindPart, 10, 10, video), func(event *history.Event) {
				event.Kind, event.Status, event.Capture, event.Hash = history.KindProbe, http.StatusOK, event.Frames.Capture, 999
			})
		}, []Rule{RuleOneContent}},
		{"another channel's frames", nil, func(f *fixture) {
			f.change(selectEvents(history.KindPart, 10, 10, video), func(event *history.Event) { event.Frames.Defect = "holds frame 60 of ch1/v0" })
		}, []Rule{RuleOneContent}},
	})
}

func TestSequence(t *testing.T) {
	shiftFrames := func(offset int) func(*fixture) {
		return func(f *fixture) {
			f.change(selectEvents(history.KindPart, 10, partCount, video), func(event *history.Event) {
				event.Frames.First, event.Frames.Last = event.Frames.First+uint64(offset), event.Frames.Last+uint64(offset)
			})
		}
	}
	derivedTrack := media.VideoTrack(3)
	omitWithCause := func(cause string) func(*fixture) {
		return func(f *fixture) { f.omit(4, video); f.signalGap(video, 4, 4, cause) }
	}
	runRuleCases(t, []ruleCase{
		{"duplicate part", nil, func(f *fixture) {
			f.repeat(selectEvents(history.KindPart, 10, 10, audio), func(event *history.Event) { event.Time += second })
		}, []Rule{RuleDuplicate}},
		{"duplicate frame", nil, shiftFrames(-1), []Rule{RuleDuplicate}},
		{"skipped frame", nil, shiftFrames(1), []Rule{RuleSkip}},
		{"skipped part", nil, func(f *fixture) { f.omit(4, video) }, []Rule{RuleSkip}},
		{"signal for another part", nil, func(f *fixture) { f.omit(4, video); f.signalGap(video, 3, 3, "ladder-step") }, []Rule{RuleSkip}},
		{"signal for the other lane", nil, func(f *fixture) { f.omit(4, video); f.signalGap(audio, 4, 4, "ladder-step") }, []Rule{RuleSkip}},
		{"open signal does not cover a later hole", nil, func(f *fixture) {
			f.omit(4, video)
			f.signalGap(video, 1, math.MaxUint64, "ladder-step")
		}, []Rule{RuleSkip}},
		{"a long gap, signalled part by part", []scenario.Fault{makeFault(scenario.FaultPause, "site/us-east", 0, 4*second)}, func(f *fixture) {
			for index := uint64(10); index < 35; index++ {
				f.remove(selectEvents(history.KindPart, index, index, video), selectEvents(history.KindPlayed, index, index, video))
				f.signalGap(video, index, index, "upstream")
			}
		}, nil},
		{"a gap that is signalled part by part outlasts its fault", []scenario.Fault{makeFault(scenario.FaultPause, "site/us-east", 0, second)}, func(f *fixture) {
			for index := uint64(50); index < 70; index++ {
				f.signalGap(video, index, index, "catch-up")
			}
		}, []Rule{RuleGapCause}},
		{"ladder step", nil, omitWithCause("ladder-step"), nil},
		{"placement as the cause", nil, omitWithCause("placement"), []Rule{RuleGapCause}},
		{"upstream without a fault", nil, omitWithCause("upstream"), []Rule{RuleGapCause}},
		{"slow reader without a fault", nil, omitWithCause("slow_reader"), []Rule{RuleGapCause}},
		{"slow reader on a lossy last mile", nil, func(f *fixture) { f.scenario.Viewers[0].Network.Loss = 0.01; omitWithCause("slow_reader")(f) }, nil},
		{"slow reader of a lossy host", nil, func(f *fixture) {
			f.scenario.Channels[0].Network.Loss = 0.01
			omitWithCause("slow_reader")(f)
		}, []Rule{RuleGapCause}},
		{"host outage on a lossy last mile", nil, func(f *fixture) { f.scenario.Viewers[0].Network.Loss = 0.01; omitWithCause("host")(f) }, []Rule{RuleGapCause}},
		{"end of a derived rendition on a clean last mile", nil, func(f *fixture) { f.signalGap(derivedTrack, 50, 50, "host") }, []Rule{RuleGapCause}},
		{"end of a derived rendition on a lossy last mile", nil, func(f *fixture) {
			f.scenario.Viewers[0].Network.Loss = 0.01
			f.signalGap(derivedTrack, 50, 50, "host")
		}, nil},
		{"new generation of a derived rendition", nil, func(f *fixture) {
			f.scenario.Viewers[0].Network.Loss = 0.01
			f.signalGap(derivedTrack, 50, 50, "new_generation")
		}, []Rule{RuleGapCause}},
		{"catch-up without a fault", nil, omitWithCause("catch-up"), []Rule{RuleGapCause}},
		{"catch-up after a fault", []scenario.Fault{makeFault(scenario.FaultPause, "site/eu-west", 0, second)}, omitWithCause("catch-up"), nil},
		{"reordered parts", nil, func(f *fixture) {
			f.change(selectEvents(history.KindPart, 30, 30, video), func(event *history.Event) { event.Time += 250 * time.Millisecond })
		}, nil},
		{"rendition switch", nil, func(f *fixture) {
			for _, kind := range []history.Kind{history.KindPart, history.KindPlayed} {
				f.change(selectEvents(kind, 30, partCount, video), func(event *history.Event) { event.Track++ })
			}
		}, nil},
	})
}

func TestAudioAndVideo(t *testing.T) {
	// The failover excuses the delay from 4 s to 9 s, and nothing else.
	failover := []scenario.Fault{makeFault(scenario.FaultKill, "site/eu-west", 4*second, 0)}
	cutOff := []scenario.Fault{makeFault(scenario.FaultPartition, "region/us-east", 4*second, 2*second)}
	audioOnly := []scenario.Fault{{Kind: scenario.FaultDegrade, Target: "region/us-east", At: 4 * second, For: 6 * second, AudioMultiple: 2}}
	stall := func(first, last uint64, tracks ...media.Track) func(*fixture) {
		return func(f *fixture) { f.remove(selectEvents(history.KindPlayed, first, last, tracks...)) }
	}
	runRuleCases(t, []ruleCase{
		{"2 s of silence in a failover", failover, stall(20, 29), nil},
		{"2.2 s of silence in a failover", failover, stall(20, 30), []Rule{RuleSilence}},
		{"silence without a path", cutOff, stall(20, 35), nil},
		{"silence long after the path returns", cutOff, stall(20, 36), []Rule{RuleSilence}},
		{"silence with room for audio", audioOnly, stall(20, 30), []Rule{RuleSilence}},
		{"filler is silence", failover, func(f *fixture) {
			f.change(selectEvents(history.KindPart, 20, 30, audio), func(event *history.Event) { event.Frames = history.Frames{} })
		}, []Rule{RuleSilence}},
		{"silence until the end", nil, stall(80, partCount), []Rule{RuleSilence, RuleDelay}},
		{"old audio", nil, func(f *fixture) { f.delayPlayout(1300 * time.Millisecond) }, []Rule{RuleAudioAge, RuleDelay}},
		{"video within a frame", nil, func(f *fixture) { f.delayPlayout(30*time.Millisecond, video) }, nil},
		{"video out of sync", nil, func(f *fixture) { f.delayPlayout(40*time.Millisecond, video) }, []Rule{RuleAlignment}},
		{"video returns", audioOnly, stall(20, 70, video), nil},
		{"video returns late", audioOnly, stall(20, 76, video), []Rule{RuleVideoReturn, RuleDelay}},
	})
}

func TestDelayAndAdmission(t *testing.T) {
	loseVideo := func(f *fixture) { f.remove(selectEvents(history.KindPlayed, 25, 35, video)) }
	ownSiteSlow := []scenario.Fault{{Kind: scenario.FaultDegrade, Target: "site/new-york", Delay: 10 * time.Millisecond}}
	redirect := func(count int, elapsed time.Duration, flags history.Flags) func(*fixture) {
		return func(f *fixture) {
			for range count {
				f.addRedirect(100*time.Millisecond-elapsed, 100*time.Millisecond, flags)
			}
			f.addAnswerFrom("miami-edge-0", 200*time.Millisecond)
		}
	}
	cutLink := func(target, peer scenario.Target) []scenario.Fault {
		return []scenario.Fault{{Kind: scenario.FaultPartition, Target: target, Peer: peer}}
	}
	loseAtStart := func(target scenario.Target) []scenario.Fault {
		return []scenario.Fault{makeFault(scenario.FaultKill, target, 0, 0)}
	}
	isolation := []scenario.Fault{makeFault(scenario.FaultPartition, "site/new-york", 4*second, 0)}
	stopListing := func(f *fixture) { f.remove(selectEvents(history.KindListing, 20, partCount)) }
	runRuleCases(t, []ruleCase{
		{"over budget", nil, func(f *fixture) { f.delayPlayout(700 * time.Millisecond) }, []Rule{RuleDelay}},
		{"audio-only without a fault", nil, loseVideo, []Rule{RuleDelay}},
		{"audio-only with a fault on the path", ownSiteSlow, loseVideo, nil},
		{"a lost controller excuses nothing", []scenario.Fault{makeFault(scenario.FaultKill, "role/controller", 4*second, 0)}, loseVideo, []Rule{RuleDelay}},
		{"a fault off the path excuses nothing", []scenario.Fault{makeFault(scenario.FaultKill, "site/seattle", 4*second, 0)}, loseVideo, []Rule{RuleDelay}},
		{"a link on the path", cutLink("site/eu-west", "site/us-east"), loseVideo, nil},
		{"a link on the path, named from its other end", cutLink("site/us-west", "site/eu-west"), loseVideo, nil},
		{"a link off the path", cutLink("site/eu-west", "site/london"), loseVideo, []Rule{RuleDelay}},
		{"a failover excuses only 5 s", []scenario.Fault{makeFault(scenario.FaultKill, "site/eu-west", 0, 0)}, loseVideo, []Rule{RuleDelay}},
		{"a lost regional site excuses its edges for only 5 s", loseAtStart("site/us-east"), loseVideo, []Rule{RuleDelay}},
		{"a lost edge site excuses its viewers for only 5 s", loseAtStart("site/new-york"), loseVideo, []Rule{RuleDelay}},
		{"a lost edge site excuses viewers that cannot leave", loseAtStart("site/new-york"), func(f *fixture) { f.confineToSite(true); loseVideo(f) }, nil},
		{"redirect long after the loss of the regional site", loseAtStart("site/us-east"), func(f *fixture) {
			f.remove(selectEvents(history.KindListing, 0, 40))
			f.addRedirect(6*second, 6*second, history.FlagRefusal)
			f.addAnswerFrom("miami-edge-0", 6100*time.Millisecond)
		}, []Rule{RuleAdmission}},
		{"redirect by a healthy site", nil, redirect(1, 0, history.FlagRefusal), []Rule{RuleAdmission}},
		{"redirect within a healthy site", nil, func(f *fixture) {
			f.scenario.Topology.Sites[0].Nodes = 2
			f.addRedirect(0, 100*time.Millisecond, history.FlagRefusal)
			f.addAnswerFrom("new-york-edge-1", 200*time.Millisecond)
		}, nil},
		{"steering that the viewer did not allow", nil, redirect(1, 0, history.FlagRefusal|history.FlagSteered), []Rule{RuleAdmission}},
		{"two redirects by an unhealthy site", ownSiteSlow, redirect(2, 0, history.FlagRefusal), nil},
		{"three redirects", ownSiteSlow, redirect(3, 0, history.FlagRefusal), []Rule{RuleAdmission}},
		{"slow redirect", ownSiteSlow, redirect(1, 1100*time.Millisecond, history.FlagRefusal), []Rule{RuleAdmission}},
		{"redirect without a reason", ownSiteSlow, redirect(1, 0, 0), []Rule{RuleAdmission}},
		{"redirected reconnect", ownSiteSlow, redirect(1, 0, history.FlagRefusal|history.FlagReconnect), []Rule{RuleAdmission}},
		{"old part", nil, func(f *fixture) {
			f.repeat(selectEvents(history.KindPart, 10, 10, video), func(event *history.Event) { event.Track, event.Time = video+1, event.Time+6*second })
		}, []Rule{RuleContentAge}},
		{"old URI", nil, addProbe(6100*time.Millisecond, http.StatusOK, 0), []Rule{RuleContentAge}},
		{"no degraded signal", isolation, stopListing, []Rule{RuleDegradedSignal}},
		{"degraded signal", isolation, func(f *fixture) {
			stopListing(f)
			f.add(history.Event{Kind: history.KindState, Time: 6 * second, Flags: history.FlagDegraded})
		}, nil},
	})
}

func TestSameRegionFilter(t *testing.T) {
	f := newFixture(t)
	for site, described := range f.scenario.Topology.Sites {
		f.session.Site = site
		sampleCount := f.check().Select(scenario.Filter{SameRegion: true}).Delay.Count
		assert.Equal(t, described.Region == "eu-west", sampleCount > 0, "site %s", described.Name)
	}
}

func TestSamples(t *testing.T) {
	t.Run("a late first frame counts from 2 s after the join", func(t *testing.T) {
		f := newFixture(t)
		f.remove(selectEvents(history.KindPlayed, 0, 10))
		figures := f.check().Select(scenario.Filter{})
		assert.InDelta(t, 1, figures.HoldSeconds, 1e-9)
		assert.EqualValues(t, Infinite, figures.Delay.P99)
	})
	t.Run("a skip is infinite", func(t *testing.T) {
		f := newFixture(t)
		f.remove(selectEvents(history.KindPlayed, 50, 50))
		f.change(selectEvents(history.KindPlayed, 51, partCount), func(event *history.Event) { event.Time, event.End = event.Time-partLength, event.Time })
		assert.EqualValues(t, 1, f.check().Select(scenario.Filter{}).Skips)
	})
	t.Run("video that resumes after audio-only is no skip", func(t *testing.T) {
		f := newFixture(t)
		f.remove(selectEvents(history.KindPlayed, 50, 54, video))
		figures := f.check().Select(scenario.Filter{})
		assert.InDelta(t, 1, figures.AudioOnlySeconds, 1e-9)
		assert.Zero(t, figures.Skips)
	})
	t.Run("missing frames on both sides of a sample boundary are a skip", func(t *testing.T) {
		const missing = 30 * time.Millisecond
		f := newFixture(t)
		f.change(selectEvents(history.KindPlayed, 50, 50, video), func(event *history.Event) { event.End, event.MediaEnd = event.End-missing, event.MediaEnd-missing })
		f.change(selectEvents(history.KindPlayed, 51, 51, video), func(event *history.Event) {
			event.Time, event.MediaStart = event.Time+missing, event.MediaStart+missing
		})
		assert.EqualValues(t, 1, f.check().Select(scenario.Filter{}).Skips)
	})
	t.Run("time without a path and 2 s after it are left out", func(t *testing.T) {
		f := newFixture(t)
		f.session.Bandwidth = append(f.session.Bandwidth, scenario.BandwidthStep{At: 5100 * time.Millisecond, Kbps: 200}, scenario.BandwidthStep{At: 8 * second, Kbps: 1300})
		figures := f.check().Select(scenario.Filter{})
		assert.InDelta(t, 5, figures.ExcludedSeconds, 1e-9)
		assert.EqualValues(t, partCount-25, figures.Delay.Count)
	})
	t.Run("bitrate share", func(t *testing.T) {
		f := newFixture(t)
		for _, kind := range []history.Kind{history.KindPart, history.KindPlayed} {
			f.change(selectEvents(kind, 0, partCount, video), func(event *history.Event) { event.Track += 2 })
		}
		assert.InDelta(t, 564.0/2564, f.check().Select(scenario.Filter{}).BitrateShare, 1e-9)
	})
}

func TestShardsMerge(t *testing.T) {
	fast, slow := newFixture(t), newFixture(t)
	slow.delayPlayout(100 * time.Millisecond)
	slow.change(selectEvents(history.KindPart, digestSampling, digestSampling, video), func(event *history.Event) { event.Hash++ })
	merged := Conclude(fast.scenario, fast.replay(), slow.replay())
	assert.Equal(t, Distribution{Count: 2*partCount - 1, P50: 800, P95: 900, P99: 900, Max: 900}, merged.Select(scenario.Filter{Region: "us-east"}).Delay)
	assert.Zero(t, merged.Select(scenario.Filter{Region: "eu-west"}).Delay.Count)
	assert.Equal(t, map[Rule]int64{RuleOneContent: 1}, merged.Violations)
}

func TestHistogramNeverUnderstates(t *testing.T) {
	for value := int64(0); value < 100_000; value += 1 + value/50 {
		var histogram Histogram
		histogram.Add(value)
		histogram.Add(Infinite)
		median := histogram.Summarize().P50
		require.GreaterOrEqual(t, median, value)
		require.LessOrEqual(t, float64(median), 1.05*float64(value))
	}
}

func TestCapExcusesVideoOnlyWithoutADetour(t *testing.T) {
	capLinks := func(target, peer scenario.Target, direction string) []scenario.Fault {
		return []scenario.Fault{{Kind: scenario.FaultDegrade, Target: target, Peer: peer, Direction: direction, At: 4 * second, For: 16 * second, Mbps: 0.2}}
	}
	loseVideo := func(f *fixture) { f.remove(selectEvents(history.KindPlayed, 20, 90, video)) }
	late := []Rule{RuleVideoReturn}
	runRuleCases(t, []ruleCase{
		{"the viewer's region", capLinks("region/us-east", "", ""), loseVideo, nil},
		{"the host's region", capLinks("region/eu-west", "", ""), loseVideo, nil},
		{"only into the host's region", capLinks("region/eu-west", "", scenario.DirectionInbound), func(f *fixture) {
			f.addChannelIn("us-west")
			loseVideo(f)
		}, late},
		{"the viewer's regional site", capLinks("site/us-east", "", ""), loseVideo, late},
		{"the origin's site", capLinks("site/eu-west", "", ""), loseVideo, late},
		{"one pair of regions", capLinks("region/us-east", "region/eu-west", ""), loseVideo, late},
		{"the viewer's site", capLinks("site/new-york", "", ""), func(f *fixture) { f.confineToSite(false); loseVideo(f) }, late},
		{"the viewer's only site", capLinks("site/new-york", "", ""), func(f *fixture) { f.confineToSite(true); loseVideo(f) }, nil},
	})
}

func TestAlignmentWhenAPublisherIsReplaced(t *testing.T) {
	// From part 50 on, the new publisher's capture times are 300 ms later against the timeline.
	replace := func(audioOverhang time.Duration, shiftedTracks ...media.Track) func(*fixture) {
		return func(f *fixture) {
			f.scenario.Channels[0].Events = []scenario.HostEvent{{At: 10 * second, Action: scenario.HostDuplicate}}
			f.change(selectEvents(history.KindPart, 50, partCount, shiftedTracks...), func(event *history.Event) { event.Frames.Capture += 300 * time.Millisecond })
			f.change(selectEvents(history.KindPart, 49, 49, audio), func(event *history.Event) { event.Frames.MediaEnd += audioOverhang })
			f.change(selectEvents(history.KindPlayed, 49, 49, audio), func(event *history.Event) {
				event.End, event.MediaEnd = event.End+audioOverhang, event.MediaEnd+audioOverhang
			})
		}
	}
	runRuleCases(t, []ruleCase{
		{"the last old audio frame crosses the cut", nil, replace(15*time.Millisecond, audio, video), nil},
		{"old audio goes on beside new video", nil, replace(60*time.Millisecond, audio, video), []Rule{RuleAlignment}},
		{"the new publisher is out of sync", nil, replace(15*time.Millisecond, video), []Rule{RuleAlignment}},
	})
}

func TestSlowDisksLimitTheRenditionButLeaveAPath(t *testing.T) {
	f := newFixture(t, scenario.Fault{Kind: scenario.FaultSlowDisk, Target: "role/regional", WriteShare: 0.5})
	for _, kind := range []history.Kind{history.KindPart, history.KindPlayed} {
		f.change(selectEvents(kind, 0, partCount, video), func(event *history.Event) { event.Track += 2 })
	}
	figures := f.check().Select(scenario.Filter{})
	assert.InDelta(t, 564.0/1264, figures.BitrateShare, 1e-9)
	assert.Zero(t, figures.ExcludedSeconds)
	f.scenario.Viewers[0].MaxKbps = 600
	assert.InDelta(t, 1, f.check().Select(scenario.Filter{}).BitrateShare, 1e-9, "the viewer selects only the lowest rendition")
}
