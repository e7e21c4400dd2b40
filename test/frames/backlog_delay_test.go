package frames

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/recording"
)

// An overload lets a minute's backlog through at about a twelfth of its rate, or not at all for 7 minutes.
func TestBacklogThatWaitsForCreditIsSavedAndFoundAtAnyAge(t *testing.T) {
	const outageStart, outage = 5 * time.Second, time.Minute
	for name, test := range map[string]struct {
		showDuration, withheldDuration, failoverTime time.Duration
		// isShed keeps the video in the backlog, and its headers live. Otherwise the uplink is cut.
		isShed bool
		// hasFullDisks makes the followers refuse video for withheldDuration.
		hasFullDisks bool
		// staysLive leaves out the outage, so that the host never asks for credit.
		staysLive bool
		// restartsAll makes the failover one of every replica, which starts a generation.
		restartsAll bool
	}{
		"slow credit after the show":                          {showDuration: 80 * time.Second},
		"slow credit for shed video":                          {showDuration: 8 * time.Minute, isShed: true},
		"full disks":                                          {showDuration: 8 * time.Minute, withheldDuration: 7 * time.Minute, hasFullDisks: true},
		"full disks take live video":                          {showDuration: 10 * time.Minute, withheldDuration: 9 * time.Minute, hasFullDisks: true, staysLive: true},
		"full disks after the show":                           {showDuration: 95 * time.Second, withheldDuration: 9 * time.Minute, hasFullDisks: true, staysLive: true},
		"no credit after the show":                            {showDuration: 80 * time.Second, withheldDuration: 8 * time.Minute},
		"no credit for shed video after the show":             {showDuration: 80 * time.Second, withheldDuration: 8 * time.Minute, isShed: true},
		"no credit after the show, and then a failover":       {showDuration: 80 * time.Second, withheldDuration: 8 * time.Minute, isShed: true, failoverTime: 470 * time.Second},
		"no credit, and then a new generation":                {showDuration: 8 * time.Minute, withheldDuration: 7 * time.Minute, failoverTime: 410 * time.Second, isShed: true, restartsAll: true},
		"no credit after the show, and then a new generation": {showDuration: 80 * time.Second, withheldDuration: 7 * time.Minute, failoverTime: 410 * time.Second, isShed: true, restartsAll: true},
		"no credit, and then a failover":                      {showDuration: 8 * time.Minute, withheldDuration: 7 * time.Minute, failoverTime: 390 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				random := rand.New(rand.NewPCG(1, 0))
				c := newCluster(t, random, streamingOptions{chunkRandom: random, maxChunkFlush: 5 * time.Millisecond})
				h, runs := &host{cluster: c, finishTimeout: time.Hour}, []encoderRun{{Duration: test.showDuration, RenditionCount: 1, FrameRate: 15, KeyframeInterval: time.Second}}
				c.neverSheds, c.reconnectWindow = true, 2*outage
				if c.creditWithheldUntil = c.startTime.Add(test.withheldDuration); test.withheldDuration == 0 {
					c.maxCreditBytesPerSecond = 1500
				}
				c.schedule(outageStart, func() {
					if until := time.Now().Add(outage); test.isShed {
						c.findOrigin().origin.shedsUntil = until
					} else if !test.staysLive {
						c.uplink.cutUntil = until
					}
				})
				c.schedule(outageStart+outage, func() {
					for _, n := range c.nodes {
						if test.hasFullDisks && n != c.findOrigin() {
							n.slowUntil = c.creditWithheldUntil
						}
					}
				})
				if test.failoverTime > 0 {
					c.schedule(test.failoverTime, func() {
						for _, n := range c.nodes {
							if test.restartsAll || n == c.findOrigin() {
								defer n.crash(5 * time.Second)
							}
						}
					})
				}
				h.runShow(t, runs, 5*time.Second)
				require.Greater(t, time.Since(c.startTime), outageStart+outage+media.BacklogReach)
				for _, frame := range slices.Concat(h.frames[:]...) {
					require.True(t, frame.isSaved, "%s is not acknowledged as saved", frame)
				}
				for from := time.Duration(0); from < outageStart+outage; from += 20 * time.Second {
					selection := recording.Range{Channel: channelID, Rendition: media.TrackVideo0, From: c.startTime.Add(from), To: c.startTime.Add(from + 10*time.Second)}
					h.checkRecording(t, runs, selection)
				}
				h.checkArchive(t)
			})
		})
	}
}

func TestReplacedHostIsAcknowledgedAfterALongWaitForTheDisks(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(1, 0))
		c := newCluster(t, random, streamingOptions{chunkRandom: random, maxChunkFlush: 5 * time.Millisecond})
		first := encoderRun{Duration: 10 * time.Second, RenditionCount: 1, FrameRate: 15, KeyframeInterval: time.Second}
		second := encoderRun{Transition: replaceHost, Pause: time.Second, Duration: 9 * time.Minute, RenditionCount: 1, FrameRate: 15, KeyframeInterval: time.Second}
		h := &host{cluster: c, finishTimeout: 15 * time.Minute}
		c.neverSheds = true
		c.schedule(8*time.Second, func() {
			for _, n := range c.nodes {
				if n != c.findOrigin() {
					n.slowUntil = c.startTime.Add(8 * time.Minute)
				}
			}
		})
		h.runShow(t, []encoderRun{first, second}, 5*time.Second)
		for _, frame := range slices.Concat(h.frames[:]...) {
			require.True(t, frame.isSaved, "%s is not acknowledged as saved", frame)
		}
	})
}

// newShowWithFullFollowers returns a host whose origin's followers refuse media from the show time from until the show time until.
func newShowWithFullFollowers(t *testing.T, from, until, showDuration time.Duration) (*host, []encoderRun) {
	random := rand.New(rand.NewPCG(1, 0))
	c := newCluster(t, random, streamingOptions{chunkRandom: random, maxChunkFlush: 5 * time.Millisecond})
	c.neverSheds, c.reconnectWindow = true, 10*time.Minute
	c.schedule(from, func() {
		for _, n := range c.nodes {
			if n != c.findOrigin() {
				n.slowUntil = c.startTime.Add(until)
			}
		}
	})
	return &host{cluster: c, finishTimeout: time.Minute}, []encoderRun{{Duration: showDuration, RenditionCount: 1, FrameRate: 15, KeyframeInterval: time.Second}}
}

func TestEntriesStateADelayThatCoversAnOldBacklogOnFullDisks(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const outageStart, outageEnd, fullUntil = 5 * time.Second, 285 * time.Second, 400 * time.Second
		h, runs := newShowWithFullFollowers(t, outageEnd-5*time.Second, fullUntil, fullUntil+20*time.Second)
		c := h.cluster
		c.schedule(outageStart, func() { c.uplink.cutUntil = c.startTime.Add(outageEnd) })
		for showTime := outageEnd; showTime <= fullUntil; showTime += time.Second {
			c.schedule(showTime, func() {
				// The archive looks for a segment's parts for that long.
				assert.Less(t, showTime-outageStart, media.BacklogReach+c.findOrigin().origin.lastSaved.BacklogDelay)
			})
		}
		h.runShow(t, runs, 5*time.Second)
		for _, frame := range slices.Concat(h.frames[:]...) {
			require.True(t, frame.isSaved, "%s is not acknowledged as saved", frame)
		}
	})
}

func TestVideoThatWaitedForFullDisksIsAcknowledgedAfterAnOutageOfAllReplicas(t *testing.T) {
	for _, test := range []struct{ fullUntil, outage time.Duration }{{70 * time.Second, 280 * time.Second}, {205 * time.Second, 150 * time.Second}, {400 * time.Second, 150 * time.Second}} {
		t.Run(test.fullUntil.String(), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				h, runs := newShowWithFullFollowers(t, 5*time.Second, test.fullUntil+time.Second, test.fullUntil+test.outage+30*time.Second)
				h.cluster.schedule(test.fullUntil, func() {
					for _, n := range h.cluster.nodes {
						n.crash(test.outage)
					}
				})
				h.runShow(t, runs, 5*time.Second)
				for _, frame := range slices.Concat(h.frames[:]...) {
					require.True(t, frame.isSaved && !frame.isDiscarded, "%s is not acknowledged as saved", frame)
				}
			})
		})
	}
}

func TestVideoThatExpiresUnsavedIsReportedAsDiscarded(t *testing.T) {
	const retention, fullFrom, fullUntil = 20 * time.Second, 5 * time.Second, 55 * time.Second
	// holderCount replicas, from the origin on, hold their parts for the archive.
	for name, test := range map[string]struct {
		holderCount    int
		expectsDiscard bool
	}{
		"every replica expires":  {expectsDiscard: true},
		"the followers expire":   {holderCount: 1, expectsDiscard: true},
		"only one follower does": {holderCount: 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				h, runs := newShowWithFullFollowers(t, fullFrom, fullUntil, fullUntil+10*time.Second)
				c := h.cluster
				for showTime := fullFrom; showTime < fullUntil; showTime += time.Second {
					c.schedule(showTime, func() {
						origin := c.findOrigin()
						followers := slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return n == origin })
						for _, n := range slices.Concat([]*node{origin}, followers)[test.holderCount:] {
							n.machine.Expire(time.Now().Add(-retention).UnixMilli())
						}
					})
				}
				h.runShow(t, runs, 5*time.Second)
				for _, frame := range slices.Concat(h.frames[:]...) {
					require.NotEqual(t, frame.isSaved, frame.isDiscarded, "%s needs one outcome", frame)
					mayBeDiscarded := test.expectsDiscard && frame.Track.IsVideo() && frame.Time > fullFrom-time.Second && frame.Time < fullUntil-retention
					require.True(t, frame.isSaved || mayBeDiscarded, "%s is discarded", frame)
				}
				require.Equal(t, test.expectsDiscard, slices.ContainsFunc(h.frames[media.TrackVideo0], func(frame *writtenFrame) bool { return frame.isDiscarded }))
			})
		})
	}
}
