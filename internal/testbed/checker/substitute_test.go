package checker

import (
	"net/http"
	"testing"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/testbed/history"
)

func TestSubstituteMustEqualALowerRendition(t *testing.T) {
	const lower, lowerHash = video + 1, 777
	addProbes := func(track, substitute media.Track, hash uint64) func(*fixture) {
		return func(f *fixture) {
			probe := history.Event{Kind: history.KindProbe, Status: http.StatusOK, Track: lower, Index: 10, Hash: lowerHash, Frames: makeFrames(10)}
			probe.Capture, probe.Time = probe.Frames.Capture, probe.Frames.Capture+second
			f.add(probe)
			probe.Track, probe.Hash, probe.Flags, probe.Frames.Substitute = track, hash, history.FlagFallback, substitute
			f.add(probe)
		}
	}
	runRuleCases(t, []ruleCase{
		{"the lower rendition's bytes", nil, addProbes(video, lower, lowerHash), nil},
		{"other bytes", nil, addProbes(video, lower, lowerHash+1), []Rule{RuleOneContent}},
		{"a higher rendition", nil, addProbes(lower, video, 11), []Rule{RuleOneContent}},
		{"video in place of audio", nil, addProbes(audio, lower, lowerHash), []Rule{RuleOneContent}},
	})
}

func TestSilenceHasOneContentAndNoHostFrame(t *testing.T) {
	const silenceHash = 777
	addProbes := func(secondHash uint64, frames history.Frames) func(*fixture) {
		return func(f *fixture) {
			capture := makeFrames(10).Capture
			for _, hash := range []uint64{silenceHash, secondHash} {
				f.add(history.Event{
					Kind: history.KindProbe, Status: http.StatusOK, Track: audio, Index: 10, Flags: history.FlagFallback,
					Hash: hash, Frames: frames, Capture: capture, Time: capture + second,
				})
			}
		}
	}
	runRuleCases(t, []ruleCase{
		{"equal silence", nil, addProbes(silenceHash, history.Frames{}), nil},
		{"other bytes", nil, addProbes(silenceHash+1, history.Frames{}), []Rule{RuleOneContent}},
		{"the host's frames", nil, addProbes(silenceHash, makeFrames(10)), []Rule{RuleOneContent}},
	})
}
