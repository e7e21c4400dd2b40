package replication

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// startMovedStream returns a stream in which d has replaced c, and the unrelated node e is down.
func startMovedStream(t *testing.T) *simulation {
	s := startQuietStream(t)
	s.drawDirectoryDelay = func() time.Duration { return 0 }
	s.findNode("e").crash(time.Hour)
	s.replaceReplicaIndex(2)
	s.advance(10 * time.Second)
	require.Equal(t, Config{Version: 1, Replicas: []string{"a", "b", "d"}, Former: map[string]int{}}, s.config)
	return s
}

func TestExpiryOfOldPromisesDoesNotOutdateADisk(t *testing.T) {
	s := startMovedStream(t)
	for _, name := range s.config.Replicas {
		node := s.findNode(name)
		node.disk[0] = slices.DeleteFunc(node.disk[0], func(write Write) bool { return write.Kind == WritePromise })
		node.machine.RenewPromises()
	}
	s.advance(time.Second)
	for _, name := range s.config.Replicas {
		s.findNode(name).crash(time.Second)
	}
	s.advance(10 * time.Second)
	for _, name := range s.config.Replicas {
		require.True(t, s.getStatus(name).Repaired, name)
	}
}

func TestTwoRepairedPeersEndTheSearchOfAnEmptyDisk(t *testing.T) {
	s := startMovedStream(t)
	s.findNode("a").crash(time.Second)
	s.findNode("b").crash(time.Second)
	s.findNode("b").disk = [2][]Write{}
	s.advance(20 * time.Second)
	require.True(t, s.getStatus("b").Ambiguous && s.getStatus("b").Repaired)
}
