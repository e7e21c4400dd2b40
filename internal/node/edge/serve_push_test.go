package edge

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/plan"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/service/servicetest"
	"github.com/sobel-market/livedge/internal/protocol/push"
)

func TestPushJoinStartsAtAKeyframe(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	early := f.openPush("push?tracks=audio")
	f.putParts(1)
	early.expect("entry 0", "init audio", "audio 0")
	f.putParts(11)

	client := f.openPush("push?tracks=audio,v1")
	client.expect("entry 10", "init audio", "audio 10", "entry 11", "audio 11", "init v1", "v1 10", "v1 11")
	f.openPush("push?tracks=v0&delay=800").expect("entry 5", "entry 6")

	entry := f.putEntry(f.timeline.Next())
	client.expect("entry 12", "audio 12")
	f.putVideo(entry)
	client.expect("v1 12")
}

func TestAudioWaitsForVideoOnlyWhileThatPaysOff(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	f.service.coalescingTimeout = coalescingTimeout
	f.putParts(1)
	f.openPush("push?tracks=v0").expect("entry 0", "init v0", "v0 0")
	isPublished := func(entry *media.IndexEntry) bool { return f.openChannel().view.Load().newest().entry == entry }

	entry := f.putEntry(f.timeline.Next())
	assert.False(t, isPublished(entry))
	f.putVideo(entry)
	assert.True(t, isPublished(entry))

	entry = f.putEntry(f.timeline.Next())
	f.advanceClock(coalescingTimeout)
	assert.True(t, isPublished(entry), "the wait is bounded")
	entry = f.putEntry(f.timeline.Next())
	assert.True(t, isPublished(entry), "the last wait was in vain")
	f.putVideo(entry)
	assert.False(t, isPublished(f.putEntry(f.timeline.Next())), "the last video came in time")
}

func TestPushResume(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	first := media.FirstIndex(1)
	f.putParts(41)
	f.openPush("push?tracks=audio,v0&from=%d", first+39).expect("entry 39", "init audio", "audio 39", "entry 40", "audio 40", "init v0", "v0 39", "v0 40")
	f.openPush("push?tracks=v0&from=%d&align=keyframe", first+39).expect("entry 39", "entry 40", "gap v0 39-40 keyframe", "init v0", "v0 40")
	f.openPush("push?tracks=v0&from=%d&video_from=%d", first+41, first+39).expect("init v0", "v0 39", "v0 40")
	f.openPush("push?tracks=&from=%d", first+2).expect("gap index 2-20 expired", "entry 20")
	f.openPush("push?tracks=&from=2").expect("gap index 2-20 new_generation", "entry 20")
	f.openPush("push?tracks=audio&from=%d", first+29).expect("entry 29", "gap audio 29-30 expired", "entry 30", "init audio", "audio 30")
	f.openPush("push?tracks=audio&from=%d&max_backlog=300", first+38).expect("entry 38", "gap audio 38-39 expired", "entry 39", "init audio", "audio 39")

	ahead := f.openPush("push?tracks=v0&from=%d", first+43)
	f.putParts(3)
	ahead.expect("entry 43", "init v0", "v0 43")
}

func TestMaxBacklogAppliesToAColdChannel(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	client := f.openPush("push?tracks=audio&from=%d&max_backlog=100", media.FirstIndex(1))
	var backlog []*media.IndexEntry
	for range 15 {
		backlog = append(backlog, f.timeline.Next())
	}
	f.clock.Store(backlog[14].CaptureTime.Add(backlog[14].Duration + pipelineDelay).UnixNano())
	for _, entry := range backlog {
		f.putEntry(entry)
	}
	client.expect("entry 0", "gap audio 0-1 expired", "entry 1", "gap audio 1-2 expired")
}

func TestPushGapsHaveCauses(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	f.putParts(3)
	client := f.openPush("push?tracks=v0&from=%d", media.FirstIndex(1)+2)
	client.expect("entry 2", "init v0", "v0 2")

	absent := f.timeline.Next()
	absent.Tracks[1].Present = false
	f.putEntry(absent)
	client.expect("entry 3", "gap v0 3-4 host")
	f.putParts(1)
	client.expect("entry 4", "gap v0 4-5 host")

	f.putEntry(f.timeline.Next())
	client.expect("entry 5")
	f.advanceClock(maxVideoBacklog)
	client.expect("gap v0 5-6 upstream")

	for range 4 {
		f.timeline.Next()
	}
	f.putParts(1)
	client.expect("gap index 6-10 upstream", "entry 10", "v0 10")

	last := f.timeline.Next()
	last.EndOfShow = true
	f.putVideo(f.putEntry(last))
	client.expect("entry 11", "v0 11", "end end_of_show")
}

func TestSlowReaderLosesVideoAndKeepsAudio(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	f.partPadding = 2 << 20
	f.putParts(1)
	client := f.openPush("push?tracks=audio,v0")
	last := f.putParts(11)

	nextAudio, nextVideo, gapCount := media.FirstIndex(1), media.FirstIndex(1), 0
	for isInGap := false; nextVideo <= last.Index; {
		switch message := client.readMessage().(type) {
		case push.Part:
			if message.Track == media.TrackAudio {
				require.Equal(t, nextAudio, message.Index)
				nextAudio++
				continue
			}
			require.Equal(t, nextVideo, message.Index)
			require.True(t, !isInGap || uint32(message.Index)%5 == 0, "video must resume at a keyframe")
			nextVideo, isInGap = nextVideo+1, false
		case push.Gap:
			require.Equal(t, push.Gap{Track: topTrack, From: nextVideo, To: message.To, Cause: push.CauseSlowReader}, message)
			nextVideo, isInGap, gapCount = message.To, true, gapCount+1
		}
	}
	assert.Equal(t, last.Index+1, nextAudio)
	assert.Positive(t, gapCount)

	f.partPadding = 0
	for index := 12; index < 15; index++ {
		f.putParts(1)
		client.expect(fmt.Sprint("entry ", index), fmt.Sprint("audio ", index), fmt.Sprintf("gap v0 %d-%d slow_reader", index, index+1))
	}
	f.putParts(1)
	client.expect("entry 15", "audio 15", "v0 15")
}

func TestPushSignalsDegradedStateWithoutMedia(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	f.putParts(1)
	client := f.openPush("push?tracks=")
	client.expect("entry 0")
	for step := 1; step <= 5; step++ {
		f.advanceClock(heartbeatInterval)
		status := client.readMessage().(push.Status)
		assert.Equal(t, pipelineDelay+time.Duration(step)*heartbeatInterval, status.ContentAge)
		assert.Equal(t, step == 5, status.Degraded)
	}
}

func TestRenditionThatTheHostOmitsIsUnavailable(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	putEntries := func(count int, hasTop, hasLow bool) (isTopAvailable, isLowAvailable bool) {
		for range count {
			entry := f.timeline.Next()
			entry.Tracks[1].Present, entry.Tracks[2].Present = hasTop, hasLow
			f.putEntry(entry)
		}
		status := f.openChannel().view.Load().status
		assert.False(t, status.isDegraded)
		return status.available.Contains(topTrack), status.available.Contains(lowTrack)
	}
	for step, test := range []struct {
		count                                    int
		hasTop, hasLow, expectedTop, expectedLow bool
	}{
		{5, false, false, true, true},
		{absentEntries - 1, false, true, true, true},
		{1, false, true, false, true},
		{presentEntries - 1, true, true, false, true},
		{1, true, true, true, true},
		{absentEntries, false, true, false, true},
		{absentEntries, true, false, true, false},
	} {
		isTopAvailable, isLowAvailable := putEntries(test.count, test.hasTop, test.hasLow)
		assert.Equal(t, [2]bool{test.expectedTop, test.expectedLow}, [2]bool{isTopAvailable, isLowAvailable}, "step %d", step)
	}
}

func TestViewersAreCountedByRung(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	f.isViewerSampleManual.Store(true)
	f.putParts(5)
	var clients []pushClient
	for _, tracks := range []string{"audio,v0", "audio", "v1", "audio"} {
		clients = append(clients, f.openPush("push?tracks=%s", tracks))
	}
	var report plan.Report
	f.service.takeViewerSample(f.service.now())
	f.service.fillReport(&report)
	assert.Equal(t, [media.TrackCount]int{media.TrackAudio: 1, media.TrackVideo0: 1, media.TrackVideo0 + 1: 1}, report.Channel(testChannel).Viewers)
	for _, client := range clients {
		client.close()
	}
	f.waitUntil("the responses end", func() bool { return f.service.pushResponses.Load() == 0 })
}

func TestViewerWhoseVideoIsOmittedCountsAsAudioOnly(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	f.isViewerSampleManual.Store(true)
	waitForRung := func(track media.Track) {
		var expected [media.TrackCount]int
		expected[track] = 1
		// A second viewer sample without an entry in between would count the viewer as on hold.
		f.waitUntil("the response has reached the newest entry", func() bool {
			return f.openChannel().usage.starvedResponses[topTrack].Load() > 0 == (track == media.TrackAudio)
		})
		var report plan.Report
		f.service.takeViewerSample(f.service.now())
		f.service.fillReport(&report)
		assert.Equal(t, expected, report.Channel(testChannel).Viewers)
	}
	f.putParts(3)
	f.openPush("push?tracks=audio,v0&from=%d", media.FirstIndex(1)+2)
	waitForRung(topTrack)

	absent := f.timeline.Next()
	absent.Tracks[1].Present = false
	f.putEntry(absent)
	waitForRung(media.TrackAudio)

	f.putParts(2)
	waitForRung(topTrack)
}

func TestPushThatWaitsForItsPositionHasHeartbeats(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	last := f.putParts(6)
	viewer := f.openPush("push?tracks=audio&from=%d", last.Index+10)
	for range 2 {
		f.putParts(2)
		require.IsType(t, push.Status{}, viewer.readMessage())
	}
}

func TestDrainingNodeRepeatsItsMove(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	f.service.isLeaving.Store(true)
	f.service.updateHealth(f.service.now())
	viewer := f.openPush("push?tracks=&from=%d", f.putParts(1).Index)
	viewer.expect("move ", "entry 0")
	f.advanceClock(time.Second)
	viewer.expect("move ")
}

func TestLateVideoIsSentUntilALaterKeyframeHasArrived(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	f.putParts(3)
	client := f.openPush("push?tracks=v0&from=%d", media.FirstIndex(1)+2)
	client.expect("entry 2", "init v0", "v0 2")

	late := f.putEntry(f.timeline.Next())
	client.expect("entry 3")
	f.advanceClock(backfillTimeout + pushGracePeriod + time.Millisecond)
	f.putParts(1)
	client.expect("entry 4")
	f.putVideo(late)
	client.expect("v0 3", "v0 4")

	f.putEntry(f.timeline.Next())
	client.expect("entry 5")
	f.advanceClock(videoTimeout + pushGracePeriod + time.Millisecond)
	keyframe := f.timeline.Next()
	keyframe.Tracks[1].Keyframe = true
	f.putVideo(f.putEntry(keyframe))
	client.expect("entry 6", "gap v0 5-6 upstream", "v0 6")
}
