package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// buildPrepare returns the request of a campaign that candidate starts after epoch.
func (s *simulation) buildPrepare(candidate string, epoch uint64) Message {
	return Message{Stream: simulatedStream, kind: typePrepare, epoch: s.config.getNextEpoch(epoch, candidate), nonce: epoch}
}

func TestRequestFromBeforeAPartitionDoesNotFenceTheOrigin(t *testing.T) {
	s := startQuietStream(t)
	s.editLinks("a", func(link *simulatedLink) { link.cutUntil = s.now + 3*time.Second })
	for _, name := range []string{"b", "c"} {
		s.findNode(name).links["a"].cutUntil = s.now + 3*time.Second
	}
	s.advance(3*time.Second - simulatedTick)
	status := s.getStatus("b")
	require.True(t, status.Leading)
	s.findNode("a").machine.Receive("c", s.buildPrepare("c", status.Epoch))
	s.advance(3 * time.Second)
	require.Equal(t, status.Epoch, s.getStatus("b").Epoch)
	require.True(t, s.getStatus("b").Leading)
}

func TestVoteForACampaignThatHasEndedStartsAnother(t *testing.T) {
	s := startQuietStream(t)
	request := s.buildPrepare("c", s.getStatus("a").Epoch)
	request.flags = flagForced
	s.findNode("b").machine.Receive("c", request)
	s.advance(4 * simulatedTick)
	require.True(t, s.getStatus("c").Leading)
}

func TestRepeatedRequestDoesNotEndALaterCampaign(t *testing.T) {
	s := startQuietStream(t)
	s.findNode("a").crash(time.Hour)
	s.findNode("c").pausedUntil = time.Hour
	voter := s.findNode("b").machine
	request := s.buildPrepare("c", s.getStatus("b").Epoch)
	request.flags = flagForced
	voter.Receive("c", request)
	stream := voter.streams[simulatedStream]
	stream.campaignAfter, stream.repeatPromiseAt = 0, 0
	voter.RequestOrigin(simulatedStream)
	later := stream.campaign
	require.Greater(t, later.epoch, request.epoch)
	voter.Receive("c", request)
	voter.RequestOrigin(simulatedStream)
	require.Same(t, later, stream.campaign)
}

func TestVoterWithASlowDiskDoesNotCampaignAgainstItsCandidate(t *testing.T) {
	const flushDelay = 600 * time.Millisecond
	s := startQuietStream(t)
	var rivals []string
	s.onSend = func(from, _ string, message *Message) {
		if message.kind == typePrepare && from != "a" {
			rivals = append(rivals, from)
		}
	}
	candidate := s.findNode("a").machine.streams[simulatedStream]
	candidate.stepDown()
	for deadline := s.now + 5*time.Second; s.now < deadline && candidate.origin == nil; s.advance(simulatedTick) {
		candidate.requestOrigin()
		for _, voter := range []*simulatedNode{s.findNode("b"), s.findNode("c")} {
			// A host that finds no origin asks every replica.
			if voter.slowUntil = s.now + flushDelay; s.getStatus(voter.name).Epoch > candidate.promised {
				voter.machine.RequestOrigin(simulatedStream)
			}
		}
	}
	require.Empty(t, rivals)
	s.advance(2 * time.Second)
	require.True(t, s.getStatus("a").Leading)
}
