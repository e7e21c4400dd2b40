package checker

import (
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
	firstChunkedPart = 3
	chunkAge         = 250 * time.Millisecond
)

func getFrameTime(frame uint64) time.Duration {
	return time.Duration(frame) * partLength / framesPerPart
}

func makeSamples(first, count uint64) (samples []history.Sample) {
	for frame := first; frame < first+count; frame++ {
		samples = append(samples, history.Sample{Capture: getFrameTime(frame), Hash: frame + 1})
	}
	return samples
}

// useChunks replaces the parts after a join's backlog with one chunk for each
// frame. The first chunk of a part has the previous index, as a lower bound may.
func (f *fixture) useChunks() {
	f.change(selectEvents(history.KindPart, firstChunkedPart, partCount), func(event *history.Event) {
		event.Kind, event.Frames, event.Hash = history.KindPartEnd, history.Frames{}, 0
	})
	for frame := uint64(firstChunkedPart * framesPerPart); frame < partCount*framesPerPart; frame++ {
		start := getFrameTime(frame)
		for _, track := range []media.Track{audio, video} {
			f.add(history.Event{
				Kind: history.KindChunk, Time: max(start+chunkAge, firstChunkedPart*partLength+arrivalAge-partLength), Track: track, Index: (frame - 1) / framesPerPart,
				Frames:  history.Frames{First: frame, Last: frame, Count: 1, Capture: start, MediaStart: start, MediaEnd: getFrameTime(frame + 1)},
				Samples: makeSamples(frame, 1),
			})
		}
	}
}

func selectChunks(first, last uint64, track media.Track) selection {
	return func(event *history.Event) bool {
		return event.Kind == history.KindChunk && event.Track == track && first <= event.Frames.First && event.Frames.First <= last
	}
}

func withChunks(change func(*fixture)) func(*fixture) {
	return func(f *fixture) {
		f.useChunks()
		change(f)
	}
}

func TestChunksGiveTheFiguresOfParts(t *testing.T) {
	f := newFixture(t)
	expected := f.check().Select(scenario.Filter{})
	f.useChunks()
	result := f.check()
	require.Empty(t, result.Examples)
	assert.Equal(t, expected, result.Select(scenario.Filter{}))
}

func TestDelayOfChunksCountsFromTheStamp(t *testing.T) {
	f := newFixture(t)
	f.useChunks()
	for _, track := range []media.Track{audio, video} {
		f.change(selectChunks(0, math.MaxUint64, track), func(event *history.Event) { event.Frames.Capture -= 20 * time.Millisecond })
	}
	assert.EqualValues(t, 820, f.check().Select(scenario.Filter{}).Delay.P50)
}

func TestPlayoutOfMissingChunksIsNoDelaySample(t *testing.T) {
	f := newFixture(t)
	f.useChunks()
	f.remove(selectChunks(301, 303, audio))
	assert.EqualValues(t, Infinite, f.replay().Select(scenario.Filter{}).Delay.Max)
}

func TestChunkSequence(t *testing.T) {
	repeatLater := func(first, last uint64) func(*fixture) {
		return func(f *fixture) {
			f.repeat(selectChunks(first, last, video), func(event *history.Event) { event.Time += second })
		}
	}
	// omitFrames keeps the playout, which then has no sample for the frames.
	omitFrames := func(first, last uint64) func(*fixture) {
		return func(f *fixture) { f.remove(selectChunks(first, last, video)) }
	}
	// fill replaces the frames from first to last with one chunk of filler.
	fill := func(f *fixture, first, last uint64) {
		f.remove(selectChunks(first+1, last, video))
		f.change(selectChunks(first, first, video), func(event *history.Event) {
			event.Frames, event.Samples, event.MediaStart, event.MediaEnd = history.Frames{}, nil, getFrameTime(first), getFrameTime(last+1)
		})
	}
	wholePart := func(index uint64) history.Event {
		return history.Event{
			Kind: history.KindPart, Time: time.Duration(index)*partLength + arrivalAge, Track: video, Index: index, Hash: index + 1,
			Frames: makeFrames(index), Samples: makeSamples(index*framesPerPart, framesPerPart),
		}
	}
	runRuleCases(t, []ruleCase{
		{"repeated chunk", nil, withChunks(repeatLater(300, 300)), []Rule{RuleDuplicate}},
		{"chunk that repeats a whole part", nil, withChunks(func(f *fixture) {
			f.repeat(selectChunks(18, 18, video), func(event *history.Event) {
				event.Frames, event.Samples = history.Frames{First: 17, Last: 17, Count: 1, Capture: getFrameTime(17), MediaStart: getFrameTime(17), MediaEnd: getFrameTime(18)}, nil
			})
		}), []Rule{RuleDuplicate}},
		{"frame repeated at a later position", nil, withChunks(func(f *fixture) {
			f.change(selectChunks(599, 599, video), func(event *history.Event) { event.Frames.First, event.Frames.Last = 598, 598 })
		}), []Rule{RuleDuplicate}},
		{"whole part after its chunks", nil, withChunks(func(f *fixture) {
			f.remove(selectEvents(history.KindPartEnd, 50, 50, video))
			f.add(wholePart(50))
		}), []Rule{RuleDuplicate}},
		{"whole part between chunks", nil, withChunks(func(f *fixture) {
			f.remove(selectChunks(300, 305, video), selectEvents(history.KindPartEnd, 50, 50, video))
			f.add(wholePart(50))
		}), nil},
		{"repeated end of a part", nil, withChunks(func(f *fixture) {
			f.repeat(selectEvents(history.KindPartEnd, 50, 50, audio), func(*history.Event) {})
		}), []Rule{RuleDuplicate}},
		{"chunks that the viewer abandoned and requested again", nil, withChunks(func(f *fixture) {
			repeatLater(300, 302)(f)
			f.add(history.Event{Kind: history.KindGap, Time: 11 * second, Track: video, Index: 50, LastIndex: 50, Text: "ladder-step"})
		}), nil},
		{"skipped frame", nil, withChunks(omitFrames(302, 302)), []Rule{RuleSkip}},
		{"skipped frame between a part and a chunk", nil, withChunks(omitFrames(18, 18)), []Rule{RuleSkip}},
		{"part that ends without its frames", nil, withChunks(omitFrames(300, 305)), []Rule{RuleSkip}},
		{"part without an end", nil, withChunks(func(f *fixture) { f.remove(selectEvents(history.KindPartEnd, 50, 50, video)) }), []Rule{RuleSkip}},
		{"skipped frame inside a chunk", nil, withChunks(func(f *fixture) {
			f.remove(selectChunks(302, 303, video))
			f.change(selectChunks(301, 301, video), func(event *history.Event) { event.Frames.Last, event.Frames.Count = 303, 2 })
		}), []Rule{RuleSkip}},
		{"skipped frames with a signal", nil, withChunks(func(f *fixture) {
			omitFrames(302, 305)(f)
			f.signalGap(video, 50, 50, "ladder-step")
		}), nil},
		{"skipped frames with filler for the rest of their part", nil, withChunks(func(f *fixture) {
			fill(f, 302, 305)
		}), nil},
		{"skipped frame before filler", nil, withChunks(func(f *fixture) {
			omitFrames(302, 302)(f)
			fill(f, 303, 305)
		}), []Rule{RuleSkip}},
		{"skipped frame after filler", nil, withChunks(func(f *fixture) {
			omitFrames(306, 306)(f)
			fill(f, 303, 305)
		}), []Rule{RuleSkip}},
		{"filler that continues in the next part", nil, withChunks(func(f *fixture) {
			omitFrames(306, 306)(f)
			f.change(selectChunks(307, 307, video), func(event *history.Event) {
				event.MediaStart, event.MediaEnd = getFrameTime(306), getFrameTime(307)
			})
			fill(f, 303, 305)
		}), nil},
		{"skipped frames beyond the part that has filler", nil, withChunks(func(f *fixture) {
			omitFrames(306, 320)(f)
			fill(f, 302, 305)
		}), []Rule{RuleSkip, RuleDelay}},
		{"skipped frame long after filler", nil, withChunks(func(f *fixture) {
			omitFrames(400, 400)(f)
			fill(f, 302, 302)
		}), []Rule{RuleSkip}},
		{"frames between the end of a show and the next join", nil, withChunks(func(f *fixture) {
			omitFrames(300, 305)(f)
			f.remove(selectEvents(history.KindPlayed, 48, 50))
			f.add(history.Event{Kind: history.KindShowEnd, Time: getFrameTime(303) + chunkAge})
		}), []Rule{RuleFalseEnd, RuleDelay}},
		{"skipped frame just before the end of a show", nil, withChunks(func(f *fixture) {
			omitFrames(297, 297)(f)
			omitFrames(300, 305)(f)
			f.remove(selectEvents(history.KindPlayed, 48, 50))
			f.add(history.Event{Kind: history.KindShowEnd, Time: getFrameTime(303) + chunkAge})
		}), []Rule{RuleSkip, RuleFalseEnd, RuleDelay}},
		{"skipped frames with a signal for other parts", nil, withChunks(func(f *fixture) {
			omitFrames(302, 305)(f)
			f.signalGap(video, 47, 48, "ladder-step")
		}), []Rule{RuleSkip}},
	})
}

func TestChunkContent(t *testing.T) {
	addPart := func(kind history.Kind, at time.Duration, hashOffset uint64) func(*fixture) {
		return withChunks(func(f *fixture) {
			// One event has every frame, so that the sample for a late read-back includes some.
			samples := makeSamples(0, partCount*framesPerPart)
			if kind == history.KindProbe {
				samples = samples[300:306]
			}
			for index := range samples {
				samples[index].Hash += hashOffset
			}
			f.add(history.Event{Kind: kind, Track: video, Index: 50, Hash: 1, Capture: at, Requested: at, Time: at, Status: http.StatusOK, Samples: slices.Clip(samples)})
		})
	}
	runRuleCases(t, []ruleCase{
		{"the part has the frames of the chunks", nil, addPart(history.KindProbe, 11*second, 0), nil},
		{"the part has other frames than the chunks", nil, addPart(history.KindProbe, 11*second, 1), []Rule{RuleOneContent}},
		{"the saved frames are those of the chunks", nil, addPart(history.KindReadBack, 29*second, 0), nil},
		{"the saved frames differ", nil, addPart(history.KindReadBack, 29*second, 1), []Rule{RuleOneContent}},
		{"frame of another channel", nil, withChunks(func(f *fixture) {
			f.change(selectChunks(300, 300, video), func(event *history.Event) { event.Frames.Defect = "holds frame 300 of ch1/v0" })
		}), []Rule{RuleOneContent}},
		{"old chunk", nil, withChunks(func(f *fixture) {
			f.change(selectChunks(599, 599, video), func(event *history.Event) { event.Frames.Capture -= 7 * second })
			f.remove(selectEvents(history.KindPlayed, 99, 99, video))
		}), []Rule{RuleContentAge}},
		{"video beside other audio", nil, withChunks(func(f *fixture) {
			f.change(selectChunks(300, 599, video), func(event *history.Event) { event.Frames.Capture -= 50 * time.Millisecond })
		}), []Rule{RuleAlignment}},
	})
}
