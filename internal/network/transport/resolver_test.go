package transport

import (
	"context"
	"errors"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestResolverOutlastsASlowOrFailedNameserver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const failoverTime = 5 * time.Second
		answers := make(chan string, 3)
		r := &resolver{lookup: func(context.Context, string, string) ([]netip.Addr, error) {
			time.Sleep(failoverTime)
			if answer := <-answers; answer != "" {
				return []netip.Addr{netip.IPv6Loopback(), netip.MustParseAddr(answer)}, nil
			}
			return nil, errors.New("no nameserver answers")
		}}
		for _, step := range []struct {
			answer, expected string
			delay            time.Duration
		}{
			{"127.0.0.1", "127.0.0.1:7000", failoverTime},
			{"127.0.0.2", "127.0.0.1:7000", refreshTimeout},
			{"", "127.0.0.2:7000", refreshTimeout},
			{"", "127.0.0.2:7000", refreshTimeout},
		} {
			answers <- step.answer
			startedAt := time.Now()
			address, err := r.resolveAddress(t.Context(), "peer.test:7000")
			require.NoError(t, err)
			require.Equal(t, step.expected, address.String())
			require.Equal(t, step.delay, time.Since(startedAt))
			time.Sleep(failoverTime)
		}
	})
}
