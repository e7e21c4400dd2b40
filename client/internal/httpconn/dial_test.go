package httpconn

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestSlowDialsStartOneBackupAndOneOptionalDial(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var attemptCount atomic.Int64
		dialer := Dialer{DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			attemptCount.Add(1)
			<-ctx.Done()
			return nil, ctx.Err()
		}}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		var dials sync.WaitGroup
		for range 3 {
			dials.Go(func() { _, _ = dialer.Dial(ctx, "http://a") })
			dials.Go(func() { _, _ = dialer.DialOptional(ctx, "http://a") })
		}
		dials.Wait()
		assert.EqualValues(t, 3+1+1, attemptCount.Load())
	})
}
