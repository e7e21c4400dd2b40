package api

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/node/registry"
)

func TestPartRequestOutlastsAStallWithinItsTimeout(t *testing.T) {
	for stall, expectedErr := range map[time.Duration]error{8 * time.Second: nil, time.Minute: registry.ErrUnavailable} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), partTimeout)
			defer cancel()
			startedAt := time.Now()
			_, err := waitForChannel(ctx, func() (*cluster.Channel, error) {
				if time.Since(startedAt) < stall {
					return nil, registry.ErrUnavailable
				}
				return &cluster.Channel{}, nil
			})
			require.ErrorIs(t, err, expectedErr)
			require.Equal(t, min(stall, partTimeout), time.Since(startedAt))
		})
	}
}
