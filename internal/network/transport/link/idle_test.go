package link

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPingsEndAfterALateAcknowledgement(t *testing.T) {
	for seed := range uint64(200) {
		n := newNetwork(t, seed)
		roundTrip, fault := time.Duration(1+n.random.IntN(400))*ms, []conditions{{delay: 300 * ms}, {loss: 1}, {loss: 0.3, jitter: 200 * ms}}[seed%3]
		sender, receiver := n.connect(roundTrip)
		n.runUntil(time.Second)
		n.forward.conditions = fault
		sender.offer(Message{Kind: 16, Payload: []byte("message")})
		n.runUntil(2 * time.Second)
		n.forward.conditions = conditions{}
		n.runUntil(5 * time.Second)
		countDatagrams := func() uint64 { return sender.Counters()[SentDatagrams] + receiver.Counters()[SentDatagrams] }
		settledCount := countDatagrams()
		n.runUntil(10 * time.Second)
		require.Equal(t, settledCount, countDatagrams(), "seed %d, round trip %s", seed, roundTrip)
		require.True(t, sender.getStatus().Alive, "seed %d", seed)
	}
}

// Nobody acknowledges the last heartbeats of a watch, and an idle link has few samples of its path.
func TestPastOfAnIdleLinkDoesNotLimitItsFirstChannel(t *testing.T) {
	for seed := range uint64(20) {
		n := newNetwork(t, seed)
		sender, receiver := n.connect(40 * ms)
		for range 3 {
			if seed%2 == 1 {
				n.forward.loss = 0.5
			}
			receiver.watch()
			n.runUntil(n.now + 4*time.Second)
			n.forward.loss = 0
			n.runUntil(n.now + 16*time.Second)
			sender.offer(Message{Kind: 16})
		}
		n.runUntil(n.now + 20*time.Second)
		n.repeat(n.now, partDuration, func() { sender.offer(Message{Class: Video, Payload: zeros[:20_000]}) })
		for end := n.now + 3*time.Second; n.now < end; n.runUntil(n.now + 50*ms) {
			require.Greater(t, sender.getStatus().BitsPerSecond, int64(1e9), "seed %d", seed)
		}
	}
}
