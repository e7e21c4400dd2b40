package ingest

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/config"
	"github.com/sobel-market/livedge/internal/control/plan"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/service/servicetest"
	"github.com/sobel-market/livedge/internal/node/webhook"
	"github.com/sobel-market/livedge/internal/testbed/host"
)

func getOutboxPath(node *servicetest.Node) string {
	return filepath.Join(node.Config.DataDirectory, "webhooks.v1.json.gz")
}

func skipDrain(options *host.Options) { options.DrainTimeout = time.Millisecond }

// stopAndDeleteOutboxes stops the nodes at once, and removes their notifications as a crash before a save or a restore does.
func (f *fixture) stopAndDeleteOutboxes(names ...string) {
	var group sync.WaitGroup
	for _, name := range names {
		group.Go(func() { f.cluster.Stop(name) })
	}
	group.Wait()
	for _, name := range names {
		require.NoError(f, os.RemoveAll(getOutboxPath(f.cluster.Node(name))))
	}
}

func TestChangesOfLostOutboxesAreRecoveredFromTheLog(t *testing.T) {
	for _, hasNewGeneration := range []bool{false, true} {
		t.Run(fmt.Sprint("new generation ", hasNewGeneration), func(t *testing.T) {
			f := newFixture(t)
			f.rejectsWebhooks.Store(true)
			started := f.startHost(skipDrain)
			f.waitForParts(3)
			f.stopAndDeleteOutboxes(replicaNames...)
			started.stop()
			t.Log("the host stopped with the result", <-started.done)
			f.rejectsWebhooks.Store(false)
			if hasNewGeneration {
				f.record.EarlierSets = []cluster.ReplicaSet{f.record.ReplicaSet}
				f.record.Generation, f.record.CreatedAt = f.record.Generation+1, time.Now()
				f.cluster.PutChannel(f.record)
			}
			for _, name := range replicaNames {
				f.startServices(f.cluster.Restart(name))
			}
			f.expectStates(StateLive)
			f.waitUntil(func() bool { return len(f.states) > 0 && <-f.states == StateEnded })
		})
	}
}

func TestReplicaThatMissedTheStartReportsTheDeletion(t *testing.T) {
	f := newFixture(t)
	f.startHost(skipDrain)
	f.expectStates(StateLive)
	f.waitForParts(5)
	f.stopAndDeleteOutboxes("c")
	f.startServices(f.cluster.Restart("c"))
	f.waitUntil(func() bool { _, err := os.Stat(getOutboxPath(f.cluster.Node("c"))); return err == nil })
	f.stopAndDeleteOutboxes("a", "b")
	f.record.Deleted = true
	f.cluster.PutChannel(f.record)
	f.waitUntil(func() bool { return len(f.states) > 0 && <-f.states == StateEnded })
}

func TestDeletionIsReportedAfterTheNextChannelHasGoneLive(t *testing.T) {
	f := newFixture(t)
	f.cluster.Stop("d")
	node := f.cluster.Restart("d")
	saved := webhook.NewOutbox(node.Environment)
	for generation := range uint32(2) {
		saved.Hold(newNotification(testChannel, StateLive, media.FirstIndex(generation), time.Now()))
	}
	stopped, cancel := context.WithCancel(t.Context())
	cancel()
	saved.Run(stopped)
	f.record.LastDeletion = &cluster.Deletion{Time: time.Now()}
	f.cluster.PutChannel(f.record)
	f.startServices(f.cluster.Restart("d"))
	f.waitUntil(func() bool { return len(f.states) > 0 && <-f.states == StateEnded })
}

// A restore lets another show have the same indexes.
func TestAnotherShowAtTheSameIndexHasAnotherWebhookID(t *testing.T) {
	t.Parallel()
	nodes := servicetest.Start(t, servicetest.Options{Nodes: []cluster.Node{{Name: "a", Role: cluster.RoleRegional, Region: "a"}}})
	f := &fixture{T: t, cluster: nodes, states: make(chan ShowState, 100)}
	setting := cluster.Setting{Key: webhook.SettingKey, Revision: 1, Value: fmt.Appendf(nil, `{"url":%q}`, f.startWebhookReceiver())}
	for range 2 {
		f.stopAndDeleteOutboxes("a")
		node := nodes.Restart("a")
		node.Directory.Apply(cluster.Update{Settings: []cluster.Setting{setting}})
		outbox := webhook.NewOutbox(node.Environment)
		node.Run(func(ctx context.Context) error { outbox.Run(ctx); return nil })
		outbox.Send(newNotification(testChannel, StateLive, 0, time.Now()))
		f.expectStates(StateLive)
	}
}

// The reports of two origins can both lack a show that is handed over between them.
func TestFollowerReportsARunningShow(t *testing.T) {
	f := newFixture(t)
	f.cluster.Stop("c")
	follower := f.startServices(f.cluster.Restart("c"))
	waitForState := func(expected string) {
		f.waitUntil(func() bool {
			var report plan.Report
			follower.FillReport(&report)
			return report.Channel(testChannel).ShowState == expected
		})
	}
	started := f.startHost(nil)
	waitForState(plan.ShowRunning)
	f.finishHost(started)
	waitForState("")
}

func TestNewGenerationReportsTheInterruptionBeforeTheShowResumes(t *testing.T) {
	f := newConfiguredFixture(t, func(node *config.Node) { node.ReconnectWindow = time.Minute })
	f.sealRunningShow()
	f.startHost(skipDrain)
	f.expectStates(StateLive, StateReconnecting, StateLive)
}

func TestEndIsReportedAfterTheNextGenerationHasStartedAnotherShow(t *testing.T) {
	f := newFixture(t)
	started := f.startHost(skipDrain)
	f.waitForParts(3)
	f.stopAndDeleteOutboxes(replicaNames...)
	started.stop()
	t.Log("the host stopped with the result", <-started.done)
	for _, name := range replicaNames {
		f.startServices(f.cluster.Restart(name))
	}
	f.record.EarlierSets = []cluster.ReplicaSet{f.record.ReplicaSet}
	f.record.Generation, f.record.EndedAt = 2, f.getTime()
	// The monitors skip a generation of this age, so the next show starts before their first replay.
	f.record.CreatedAt = f.getTime().Add(-webhook.MaxAge)
	f.cluster.PutChannel(f.record)
	f.waitUntil(func() bool { return f.getTime().Sub(f.record.EndedAt) > maxNodeClockError })
	f.startHost(skipDrain)
	f.waitUntil(func() bool { return media.GenerationOf(f.getStatus().PartIndex) == 2 })
	f.waitForParts(3)
	f.record.CreatedAt = f.getTime()
	f.cluster.PutChannel(f.record)
	f.waitUntil(func() bool { return len(f.states) > 0 && <-f.states == StateEnded })
}

// checkMissedEnd stops "c" during a show. It restarts it after the end, a deletion of deletionAge ago, and the stop of the nodes in stopped.
func checkMissedEnd(t *testing.T, deletionAge time.Duration, stopped ...string) {
	f := newFixture(t)
	started := f.startHost(nil)
	f.expectStates(StateLive)
	f.waitUntil(func() bool { _, err := os.Stat(getOutboxPath(f.cluster.Node("c"))); return err == nil })
	f.cluster.Stop("c")
	started.stop()
	f.waitUntil(func() bool { return len(f.states) > 0 && <-f.states == StateEnded })
	f.record.Deleted, f.record.LastDeletion = true, &cluster.Deletion{Generation: 1, Time: time.Now().Add(-deletionAge)}
	f.cluster.PutChannel(f.record)
	time.Sleep(2 * unattendedShowInterval)
	for _, name := range stopped {
		f.cluster.Stop(name)
	}
	f.startServices(f.cluster.Restart("c"))
	require.Never(t, func() bool { return len(f.states) > 0 }, testTimeout, 10*time.Millisecond)
}

func TestReplicaThatMissedTheEndReportsNoDeletion(t *testing.T) {
	t.Parallel()
	for name, age := range map[string]time.Duration{"recent": 0, "forgotten by the others": 2 * maxDeletionAge} {
		t.Run(name, func(t *testing.T) { checkMissedEnd(t, age) })
	}
}

func TestLoneReplicaThatMissedTheEndReportsNoDeletion(t *testing.T) {
	checkMissedEnd(t, 0, "a", "b")
}

func TestLoneReplicaReportsADeletionOnceAnotherReturns(t *testing.T) {
	f := newFixture(t)
	f.stopAndDeleteOutboxes(replicaNames...)
	f.record.Deleted, f.record.LastDeletion = true, &cluster.Deletion{Generation: 1, Time: time.Now()}
	f.cluster.PutChannel(f.record)
	f.rejectsWebhooks.Store(true)
	lone := f.startServices(f.cluster.Restart("c"))
	lone.outbox.MarkSettled(newNotification(testChannel, StateLive, media.FirstIndex(1), time.Now()))
	require.Equal(t, 1, lone.CountUnreportedDeletions())
	f.startServices(f.cluster.Restart("a"))
	f.waitUntil(func() bool { return lone.outbox.HasPendingUpTo(testChannel, 1) })
	require.Equal(t, 1, lone.CountUnreportedDeletions())
	f.record.Deleted, f.record.Generation = false, 2
	f.cluster.PutChannel(f.record)
	require.Equal(t, 1, lone.CountUnreportedDeletions(), "the ID is in use again")
	f.rejectsWebhooks.Store(false)
	f.expectStates(StateEnded)
	f.waitUntil(func() bool { return lone.CountUnreportedDeletions() == 0 })
}

func TestReplacedReplicaForgetsTheShowOfARecreatedChannel(t *testing.T) {
	f := newFixture(t)
	f.record.LastDeletion = &cluster.Deletion{Time: time.Now()}
	f.cluster.PutChannel(f.record)
	outbox := f.startServices(f.cluster.Restart("d")).outbox
	outbox.MarkSettled(newNotification(testChannel, StateLive, media.FirstIndex(1), time.Now()))
	f.waitUntil(func() bool { return len(outbox.ListLatest()) == 0 })
}
