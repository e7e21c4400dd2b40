package link

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/protocol/wire"
	"github.com/sobel-market/livedge/internal/system/starvation"
)

func TestPeerReportsItsStarvation(t *testing.T) {
	n := newNetwork(t, 0)
	w := n.startWorkload(40 * ms)
	w.sender.SetLag(70 * ms)
	w.addChannels(1, ladder)
	for _, level := range []starvation.Level{starvation.Starved, starvation.Recovering, starvation.Suspected, starvation.None} {
		w.sender.SetStarvation(level)
		n.runUntil(n.now + time.Second)
		status := w.receiver.getStatus()
		require.Equal(t, []any{level, 70 * ms, NoCutoff}, []any{status.PeerStarvation, status.PeerLag, status.PeerCutoff})
	}
}

func TestEarlierReleaseReadsTheLagAndCutoffOfAStarvedPeer(t *testing.T) {
	l := &Link{lag: 70 * ms, starvation: starvation.Starved, demand: allocator{cutoff: 300}}
	var lag, cutoff uint64
	for frames := wire.NewReader(l.appendReport(nil, flagLateInbound)); frames.Len() > 0; {
		require.EqualValues(t, frameReport, frames.ReadUint8())
		lag, cutoff = frames.ReadUvarint(), frames.ReadUvarint()
	}
	require.Equal(t, []uint64{70, 300}, []uint64{lag, cutoff})
}

func TestSharedDelayIgnoresSlowAndIdlePeers(t *testing.T) {
	now := time.Now()
	slow, quick := Status{Alive: true, LastHeard: now, RTT: 300 * ms}, Status{Alive: true, LastHeard: now, RTT: ms}
	lagging, idle := slow, slow
	lagging.PeerLag, idle.LastHeard = 299*ms, now.Add(-time.Minute)
	require.Zero(t, FindSharedDelay([]Status{slow, idle}, now))
	require.Equal(t, ms, FindSharedDelay([]Status{slow, quick}, now))
	require.Equal(t, ms, FindSharedDelay([]Status{slow, lagging}, now))
	require.Equal(t, 300*ms, FindSharedDelay([]Status{slow, slow, quick, slow}, now))
}
