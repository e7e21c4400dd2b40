package ingest

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/node/service/servicetest"
	"github.com/sobel-market/livedge/internal/node/statefile"
	"github.com/sobel-market/livedge/internal/node/webhook"
	"github.com/sobel-market/livedge/internal/testbed/property"
)

func TestWatchedShowReportsAnOutageAndTheStateAfterIt(t *testing.T) {
	reportLive := func(index uint64) showReport { return showReport{LastIndex: index, NotifiedState: StateLive} }
	interrupted := showReport{LastIndex: 10, State: StateReconnecting, NotifiedState: StateReconnecting, NotifiedIndex: 8}
	// The first phase repeats its reports for 7 rounds, and each later one has one round.
	type phase []showReport
	for name, test := range map[string]struct {
		phases   []phase
		expected []string
	}{
		"paused followers":                    {[]phase{{reportLive(10)}, {reportLive(15), reportLive(15)}}, []string{"channel.unavailable 10", "channel.live 11"}},
		"a lone replica returns with more":    {[]phase{{reportLive(10)}, {reportLive(11)}}, []string{"channel.unavailable 10"}},
		"the replicas report the next change": {[]phase{{reportLive(10)}, {reportLive(15), {LastIndex: 15, NotifiedState: StateDegraded, NotifiedIndex: 12}}}, []string{"channel.unavailable 10"}},
		"they are about to report one":        {[]phase{{reportLive(10)}, {{State: StateReconnecting}, {State: StateReconnecting}}}, []string{"channel.unavailable 10"}},
		"an interrupted show with a quorum":   {[]phase{{interrupted, interrupted}}, nil},
		"an interrupted show without one":     {[]phase{{interrupted}, {interrupted, interrupted}}, []string{"channel.unavailable 10", "channel.reconnecting 10"}},
		"an ended show without a quorum":      {[]phase{{{LastIndex: 12, NotifiedState: StateEnded, NotifiedIndex: 10}}, {}}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			var show watchedShow
			var posted []string
			now := time.Unix(1000, 0)
			for position, reports := range test.phases {
				roundCount := map[bool]int{true: 7, false: 1}[position == 0]
				for range roundCount {
					now = now.Add(availabilityInterval)
					show.observeReplicas(now, reports, 3)
					if notification, found := show.update(testChannel, availabilityRound{now, now, 1, true}, nil); found {
						posted = append(posted, fmt.Sprint(notification.Type, " ", notification.PartIndex))
					}
				}
			}
			require.Equal(t, test.expected, posted)
		})
	}
}

func TestOutageNeedsAMajorityOfTheMembersAndNoContradiction(t *testing.T) {
	stalled, available := showView{IsStalled: true}, showView{Latest: showReport{LastIndex: 99, NotifiedState: StateLive}, State: StateLive}
	show, now := watchedShow{}, time.Unix(1000, 0)
	runRounds := func(others ...showView) (posted []string) {
		for range 7 {
			now = now.Add(availabilityInterval)
			show.observeReplicas(now, nil, 3)
			if notification, found := show.update(testChannel, availabilityRound{now, now, 5, true}, others); found {
				posted = append(posted, notification.Type)
			}
		}
		return posted
	}
	require.Empty(t, runRounds(stalled, stalled, stalled, available))
	require.Empty(t, runRounds(stalled))
	require.Equal(t, []string{"channel.unavailable"}, runRounds(stalled, stalled))
	require.Equal(t, []string{"channel.live"}, runRounds(available), "this member is still cut off from the replicas")
}

// startAvailabilityMonitor runs a monitor on node as the registry's leader.
func (f *fixture) startAvailabilityMonitor(node *servicetest.Node) {
	f.startAvailabilityMonitorAs(node, true)
}

func (f *fixture) startAvailabilityMonitorAs(node *servicetest.Node, isLeader bool) {
	target, err := json.Marshal(webhook.Target{URL: f.webhookURL})
	require.NoError(f, err)
	node.Directory.Apply(cluster.Update{Settings: []cluster.Setting{{Key: webhook.SettingKey, Revision: 1, Value: target}}})
	node.Run(NewAvailabilityMonitor(node.Environment, func() bool { return isLeader }).Run)
}

func TestShowWithoutAQuorumIsReportedAsUnavailable(t *testing.T) {
	f := newFixture(t)
	f.startHost(skipDrain)
	f.expectStates(StateLive)
	f.stopAndDeleteOutboxes("b", "c")
	f.startAvailabilityMonitor(f.cluster.Node(registryName))
	f.expectStates(stateUnavailable)
}

func TestRestartedMonitorPostsTheStateAfterItsOutage(t *testing.T) {
	f := newFixture(t)
	f.startHost(skipDrain)
	f.expectStates(StateLive)
	node := f.cluster.Node(registryName)
	path := filepath.Join(node.Config.DataDirectory, outageFileName)
	outage := new(watchedShow).startOutage(testChannel, showReport{LastIndex: f.getStatus().PartIndex}, f.getTime())
	require.NoError(t, statefile.Write(path, map[string]webhook.Notification{testChannel: outage}))
	f.startAvailabilityMonitor(node)
	f.expectStates(StateLive)
	f.waitUntil(func() bool {
		outages, err := statefile.Read[map[string]webhook.Notification](path)
		return err == nil && len(outages) == 0
	})
}

func TestShowReportsAndOutagesRoundTrip(t *testing.T) {
	type document struct {
		Views   map[string]showView
		Outages map[string]webhook.Notification
	}
	path := filepath.Join(t.TempDir(), outageFileName)
	property.Check(t, func(t *rapid.T) {
		channel := rapid.StringMatching("[a-z0-9][a-z0-9_-]{0,62}").Draw(t, "channel")
		outage := newNotification(channel, stateUnavailable, rapid.Uint64().Draw(t, "index"), time.UnixMicro(rapid.Int64Range(0, 1<<53).Draw(t, "time")))
		outage.Cause = rapid.SampledFrom([]string{"", causeLateMedia, causeMissingTrack}).Draw(t, "cause")
		expected := document{map[string]showView{channel: rapid.Make[showView]().Draw(t, "view")}, map[string]webhook.Notification{channel: outage}}
		require.NoError(t, statefile.Write(path, expected))
		actual, err := statefile.Read[document](path)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	})
}
