package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestOneFollowerForwardsEntriesWhileBothLinksShedVideo(t *testing.T) {
	near := &peer{name: "near", PeerState: PeerState{Congested: true, AudioOnly: true, MinRoundTrip: 65 * time.Millisecond}}
	far := &peer{name: "far", PeerState: PeerState{MinRoundTrip: 70 * time.Millisecond}}
	s := &stream{machine: &Machine{now: time.Minute}, peers: []*peer{far, near}, origin: &originState{resendAt: time.Hour}}
	assert.Nil(t, s.selectEntryRelay(), "one link is free")

	far.Congested = true
	assert.Same(t, near, s.selectEntryRelay(), "a second copy would displace the lowest rendition")

	near.MinRoundTrip, far.AudioOnly = 190*time.Millisecond, true
	assert.Same(t, near, s.selectEntryRelay(), "a standing queue changes the shortest round trips")

	s.origin.unsaved = make([]*pendingRecord, maxRelayedBacklog+1)
	assert.Same(t, near, s.selectEntryRelay(), "entries are late, and no link has more room")

	far.AudioOnly = false
	assert.Same(t, far, s.selectEntryRelay(), "entries are late, and the other link has room for video")
	assert.Equal(t, time.Minute, s.origin.resendAt)

	far.Lag = 2 * overloadLag
	s.origin.unsaved = nil
	assert.Same(t, near, s.selectEntryRelay(), "the relay does not keep up")

	near.Silent = true
	assert.Nil(t, s.selectEntryRelay())
}
