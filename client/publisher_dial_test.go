package client

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/protocol/publish"
)

func TestEndOfAnOutageIsNoticedAtOnce(t *testing.T) {
	const outage = 12300 * time.Millisecond
	for name, failDial := range map[string]func(context.Context) error{
		"refused": func(context.Context) error { return errors.New("the network is unreachable") },
		"silent":  func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				start, connected := time.Now(), make(chan time.Duration, 100)
				var dialCount atomic.Int64
				p, err := NewPublisher(PublisherOptions{
					URLs: []string{"livedge://node.example:1"}, Channel: "show", StreamKey: "key",
					Dial: func(ctx context.Context, _, _ string) (net.Conn, error) {
						if dialCount.Add(1); time.Since(start) < outage {
							return nil, failDial(ctx)
						}
						connected <- time.Since(start)
						conn, _ := net.Pipe()
						return conn, nil
					},
				})
				require.NoError(t, err)
				defer p.Close()
				p.mutex.Lock()
				p.session = 1
				p.mutex.Unlock()
				assert.LessOrEqual(t, <-connected, outage+dialInterval)
				const laneCount = 2
				assert.LessOrEqual(t, dialCount.Load(), int64(2*laneCount*outage/dialInterval))
			})
		})
	}
}

func TestStandbyThatRecoversFirstIsNotAskedToTakeOver(t *testing.T) {
	const roundTrip = 40 * time.Millisecond
	standby := &nodeLink{url: "standby", linkState: linkState{connection: &linkConnection{}}}
	p := &Publisher{startTime: time.Unix(1_800_000_000, 0), session: 1, links: []*nodeLink{standby}, replicaURLs: []string{"standby"}}
	claim := string(publish.Append(nil, publish.Claim{Reason: publish.ReasonOriginUnreachable}))
	for elapsed := time.Duration(0); elapsed <= time.Second; elapsed += maintenanceInterval {
		now := p.startTime.Add(elapsed + roundTrip)
		standby.heardAt, standby.connection.queues = now, [2][]byte{}
		p.handlePong(standby, publish.Pong{Value: uint64(elapsed)}, now)
		p.maintainLink(standby, now, true)
		if queued := string(standby.connection.queues[publish.LaneControl]); elapsed > claimAllDelay {
			assert.Contains(t, queued, claim)
		} else {
			assert.NotContains(t, queued, claim, "%s after the standby has reconnected", elapsed)
		}
	}
}
