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
