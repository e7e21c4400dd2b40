package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestIsolatedReplicaNeitherFencesNorSealsItsStream(t *testing.T) {
	s := startQuietStream(t)
	s.partitionNodes(s.now+5*time.Second, "a", "b")
	s.findNode("c").sealsUntil = s.now + 4*time.Second
	s.advance(10 * time.Second)
	require.Zero(t, s.fencedAt)
	require.True(t, s.getStatus("a").Leading)
}

func TestTwoReplicasFenceASilentOrigin(t *testing.T) {
	s := startQuietStream(t)
	s.findNode("a").pausedUntil = s.now + 5*time.Second
	s.findNode("b").crash(time.Millisecond)
	s.findNode("c").sealsUntil = time.Hour
	s.advance(4 * time.Second)
	require.True(t, s.getStatus("c").Fenced)
	s.findNode("b").crash(time.Millisecond)
	s.findNode("c").crash(time.Millisecond)
	s.findNode("c").sealsUntil = 0
	s.advance(10 * time.Second)
	require.Nil(t, s.findOrigin())
}

func TestStreamIsNotFencedWhileItsPreviousVersionHasAQuorum(t *testing.T) {
	s := startQuietStream(t)
	s.partitionNodes(s.now+5*time.Second, "a", "b")
	s.findNode("d").learnConfig(s.config.ApplyChange(Change{Replaced: "b"}, "d"))
	s.findNode("d").sealsUntil = time.Hour
	s.advance(4 * time.Second)
	require.Zero(t, s.fencedAt)
}

func TestPredecessorConfirmsTheSeal(t *testing.T) {
	s := startReplaceableStream(t)
	s.findNode("a").crash(time.Hour)
	s.findNode("b").crash(time.Millisecond)
	s.capLinksTo("d", time.Hour)
	s.replaceReplicaIndex(1)
	s.findNode("d").sealsUntil = time.Hour
	s.advance(2 * time.Second)
	require.True(t, s.getStatus("c").Fenced)
}
