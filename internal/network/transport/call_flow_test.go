package transport_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/network/transport"
	"github.com/sobel-market/livedge/internal/testbed/emulator"
)

func TestCallsBeyondACapAreRefusedAndUrgentOnesPass(t *testing.T) {
	t.Parallel()
	const method, largeBytes = "test.bid", 4000
	for name, sizes := range map[string][2]int{"requests": {largeBytes, 0}, "responses": {0, largeBytes}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			links := startEmulatedLinks(t, 1, testRoundTrip)
			caller := links.Node(links.senders[0]).Transport
			var handledIDs sync.Map
			transport.Serve(links.Node(receiverName).Transport, method, func(_ context.Context, _, request string) (string, error) {
				id, _, _ := strings.Cut(request, " ")
				if handledIDs.Store(id, true); id == "close" {
					return "", nil
				}
				return strings.Repeat("x", sizes[1]), nil
			})
			links.setFault(t, "", emulator.Conditions{Mbps: 0.5})

			ctx, stop := context.WithCancel(t.Context())
			var flood sync.WaitGroup
			defer flood.Wait()
			defer stop()
			var busyCount atomic.Int64
			flood.Go(func() {
				for index := 0; ctx.Err() == nil; index++ {
					flood.Go(func() {
						id := fmt.Sprint(index)
						if _, err := transport.Call[string, string](ctx, caller, receiverName, method, id+" "+strings.Repeat("x", sizes[0])); errors.Is(err, transport.ErrBusy) {
							_, wasHandled := handledIDs.Load(id)
							assert.False(t, wasHandled, "call %s was refused after its handler ran", id)
							busyCount.Add(1)
						}
					})
					time.Sleep(10 * time.Millisecond)
				}
			})
			require.Eventually(t, func() bool { return busyCount.Load() > 100 }, testTimeout, pollPeriod)
			// The messages from before the link noticed the cap are still Control, and may expire with those behind them.
			require.Eventually(t, func() bool {
				_, err := transport.Call[string, string](transport.WithUrgency(ctx), caller, receiverName, method, "close")
				assert.NotErrorIs(t, err, transport.ErrBusy)
				return err == nil
			}, testTimeout, pollPeriod)
		})
	}
}
