package replication

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// startMixedStream returns a stream whose origin is a, and in which the named replicas look like nodes of release 65ef63e.
func startMixedStream(t *testing.T, legacyNames ...string) *simulation {
	s := startQuietStream(t)
	s.onSend = func(from, _ string, message *Message) {
		if slices.Contains(legacyNames, from) {
			message.flags &^= flagUpgraded
		}
	}
	s.advance(time.Second)
	return s
}

func TestUpgradedReplicaSucceedsAnUpgradedOrigin(t *testing.T) {
	for name, stop := range map[string]func(*simulatedNode){
		"crash": func(node *simulatedNode) { node.crash(time.Hour) },
		"drain": func(node *simulatedNode) { node.isDraining = true },
	} {
		for legacyName, upgradedName := range map[string]string{"b": "c", "c": "b"} {
			s := startMixedStream(t, legacyName)
			stop(s.findNode("a"))
			s.advance(600 * time.Millisecond)
			require.Equal(t, upgradedName, s.findOrigin().name, name)
		}
	}
}

func TestOriginMovesToAnEarlierReleaseOnlyIfItMust(t *testing.T) {
	s := startMixedStream(t, "b", "c")
	s.findNode("a").state.VideoLag = 2 * videoSaveBudget
	s.advance(2 * time.Second)
	require.Equal(t, "a", s.findOrigin().name)
	s.findNode("a").isDraining = true
	s.advance(time.Second)
	require.NotEqual(t, "a", s.findOrigin().name)
}
