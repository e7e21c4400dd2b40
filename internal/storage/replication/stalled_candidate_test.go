package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestVotersReplaceACandidateThatTheirVotesDoNotReach(t *testing.T) {
	s := startQuietStream(t)
	s.findNode("b").links["a"].heldUntil, s.findNode("c").links["a"].heldUntil = time.Hour, time.Hour
	candidate := s.findNode("a").machine
	candidate.streams[simulatedStream].stepDown()
	for range 50 {
		candidate.RequestOrigin(simulatedStream)
		s.advance(100 * time.Millisecond)
	}
	require.NotNil(t, s.findOrigin())
}

// dropEntriesOf makes the node called name unable to save, while its votes and requests arrive.
func (s *simulation) dropEntriesOf(name string) {
	s.onSend = func(from, _ string, message *Message) {
		if from == name && (message.kind == typeAccept || message.kind == typeResign) {
			*message = Message{Stream: message.Stream, kind: typeMarked}
		}
	}
}

func TestOriginThatCannotSaveIsNotElectedAgain(t *testing.T) {
	s := startQuietStream(t)
	s.dropEntriesOf("a")
	for range 30 {
		s.findNode("a").machine.RequestOrigin(simulatedStream)
		s.advance(100 * time.Millisecond)
	}
	successor := s.findOrigin()
	require.NotNil(t, successor)
	require.NotEqual(t, "a", successor.name)

	s.findNode("a").machine.streams[simulatedStream].takeOver(flagForced)
	s.advance(time.Second)
	require.Same(t, successor, s.findOrigin())
}

func TestStalledOriginIsElectedAgainWithoutAThirdReplica(t *testing.T) {
	s := startQuietStream(t)
	s.findNode("c").crash(time.Hour)
	s.dropEntriesOf("a")
	s.advance(progressTimeout + 400*time.Millisecond)
	s.onSend = nil
	s.advance(time.Second)
	require.True(t, s.getStatus("a").Leading)
}

func TestOriginThatDeliversNoEntriesIsStalled(t *testing.T) {
	s := startQuietStream(t)
	follower := s.findNode("b").machine
	require.False(t, follower.IsOriginStalled(simulatedStream))
	s.dropEntriesOf("a")
	s.advance(750 * time.Millisecond)
	require.True(t, follower.IsOriginStalled(simulatedStream))
}
