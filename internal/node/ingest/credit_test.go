package ingest

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/config"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/publish"
	"github.com/sobel-market/livedge/internal/testbed/emulator"
	"github.com/sobel-market/livedge/internal/testbed/host"
)

func TestOriginGrantsTheRequestedCreditAfterItsResume(t *testing.T) {
	const requestedBytes = 3 << 20
	lane := newFixture(t).openControlLane()
	lane.sendMessages(publish.Start{Term: lane.term, Session: uint64(time.Now().UnixMicro()), Version: publish.Version})
	_, err := readMessage[publish.Resume](lane)
	require.NoError(t, err)
	first, err := readMessage[publish.Credit](lane)
	require.NoError(t, err)
	require.Equal(t, publish.Credit{RenditionCount: media.MaxRenditions}, first, "it replaces a Credit from before the Start")
	lane.sendMessages(publish.CreditRequest{Bytes: requestedBytes})
	grantedBytes := 0
	for grantedBytes < requestedBytes {
		credit, err := readMessage[publish.Credit](lane)
		require.NoError(t, err)
		require.Equal(t, media.MaxRenditions, credit.RenditionCount)
		grantedBytes += credit.Bytes
	}
	require.Equal(t, requestedBytes, grantedBytes)
}

func TestLiveAudioIsSavedBeforeTheBacklogOfAnOutage(t *testing.T) {
	f := newFixture(t)
	uplink := emulator.NewLastMile(emulator.Profile{})
	started := f.startHost(func(options *host.Options) { options.Publisher.Dial = uplink.DialContext })
	f.waitForParts(3)
	uplink.SetProfile(emulator.Profile{Conditions: emulator.Conditions{Partition: true}})
	started.publisher.Load().Reconnect()
	time.Sleep(3 * time.Second)
	outageEnd := started.publisher.Load().Stats().WrittenFrames[media.TrackAudio]
	uplink.SetProfile(emulator.Profile{})
	f.waitUntil(func() bool { return started.publisher.Load().Stats().SavedFrames[media.TrackAudio] > outageEnd+100 })
	f.finishHost(started)

	backlogCount, firstLiveIndex := 0, uint64(0)
	for _, acknowledgement := range started.acknowledgements {
		switch {
		case acknowledgement.Track != media.TrackAudio:
		case acknowledgement.IsBacklog:
			backlogCount += acknowledgement.FrameCount
		case firstLiveIndex == 0 && acknowledgement.FirstFrame >= outageEnd:
			firstLiveIndex = acknowledgement.PartIndex
		}
	}
	require.Greater(t, backlogCount, 100)
	require.NotZero(t, firstLiveIndex)
}

func TestAudioBacklogIsSavedWhileEveryDiskRefusesVideo(t *testing.T) {
	f := newConfiguredFixture(t, func(node *config.Node) { node.Testing.FaultInjection = true })
	uplink := emulator.NewLastMile(emulator.Profile{})
	started := f.startHost(func(options *host.Options) { options.Publisher.Dial = uplink.DialContext })
	f.waitForParts(3)
	f.setDiskFaults(`{"full": true}`)
	uplink.SetProfile(emulator.Profile{Conditions: emulator.Conditions{Partition: true}})
	publisher := started.publisher.Load()
	publisher.Reconnect()
	time.Sleep(3 * time.Second)
	outageEnd := publisher.Stats().WrittenFrames[media.TrackAudio]
	uplink.SetProfile(emulator.Profile{})
	f.waitUntil(func() bool {
		started.mutex.Lock()
		defer started.mutex.Unlock()
		savedCount := uint64(0)
		for _, saved := range started.acknowledgements {
			if saved.Track == media.TrackAudio && saved.Saved && saved.FirstFrame < outageEnd {
				savedCount += min(uint64(saved.FrameCount), outageEnd-saved.FirstFrame)
			}
		}
		return savedCount >= outageEnd
	})
	f.setDiskFaults(`{}`)
	f.finishHost(started)
}

func (f *fixture) setDiskFaults(body string) { f.setDiskFaultsOf(replicaNames, body) }

func (f *fixture) setDiskFaultsOf(names []string, body string) {
	for _, name := range names {
		response := httptest.NewRecorder()
		f.cluster.Node(name).Admin.ServeHTTP(response, httptest.NewRequest(http.MethodPost, "/debug/faults/disk", strings.NewReader(body)))
		require.Equal(f, http.StatusNoContent, response.Code)
	}
}

func TestShowIsDegradedWhileEveryDiskRefusesVideo(t *testing.T) {
	f := newConfiguredFixture(t, func(node *config.Node) { node.Testing.FaultInjection = true })
	started := f.startHost(nil)
	f.waitForParts(3)
	f.setDiskFaults(`{"full": true}`)
	f.waitUntil(func() bool {
		return f.getStatus().State == StateDegraded && slices.ContainsFunc(f.readEntries(), func(entry media.IndexEntry) bool { return entry.IsShed })
	})
	f.setDiskFaults(`{}`)
	f.waitUntil(func() bool { return f.getStatus().State == StateLive })
	f.finishHost(started)
}

func TestShowIsDegradedWhileBothFollowersRefuseVideo(t *testing.T) {
	f := newConfiguredFixture(t, func(node *config.Node) { node.Testing.FaultInjection = true })
	started := f.startHost(nil)
	f.waitForPartsAt("a", 3)
	f.setDiskFaultsOf([]string{"b", "c"}, `{"full": true}`)
	f.waitUntil(func() bool {
		status := f.getStatus()
		return status.State == StateDegraded && strings.Contains(status.Warnings[0], "disk space")
	})
	f.setDiskFaults(`{}`)
	f.waitUntil(func() bool { return f.getStatus().State == StateLive })
	f.finishHost(started)
}

func TestHostOfVersion1WaitsForCreditOnlyWithItsBacklog(t *testing.T) {
	f := newFixture(t)
	service := f.startServices(f.cluster.Restart("a"))
	f.waitUntil(func() bool { return f.cluster.Node("a").CheckReady() == nil })
	lane := f.openControlLane()
	require.NoError(t, lane.startSession(time.Now()))
	channel := service.findChannel(testChannel)
	videoLane := &connection{start: publish.Start{Term: lane.term}}
	spend := func(number uint64, size int, isOverdue bool) bool {
		return channel.spendLegacyCredit(videoLane, publish.Fragment{Track: media.TrackVideo0, Number: number, Data: make([]byte, size)}, isOverdue)
	}
	require.True(t, spend(1000, 1, false))
	backlogCount := 0
	for spend(0, legacyRequestBytes, false) {
		backlogCount++
		require.Less(t, backlogCount, 1000, "the backlog is not limited")
	}
	require.True(t, spend(1001, legacyRequestBytes, false), "a live frame needs no credit")
	require.True(t, spend(1, 1, true), "the lane is read before the host finds it silent")
}
