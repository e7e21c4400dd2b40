package main

import (
	"context"
	"crypto/tls"
	"time"

	"github.com/sobel-market/livedge/internal/network/pki"
)

// The flags --ca-file and --duration, which publish and watch share.

const caFileUsage = "PEM `file` of the authority that signed the nodes' certificates (default: the system's)"

// loadClientTLS returns a configuration that trusts caFile, or nil if caFile is empty.
func loadClientTLS(caFile string) (*tls.Config, error) {
	if caFile == "" {
		return nil, nil
	}
	pool, err := pki.LoadPool(caFile)
	if err != nil {
		return nil, err
	}
	return &tls.Config{RootCAs: pool}, nil
}

// limitDuration returns a context that ends after duration, unless duration is 0.
func limitDuration(ctx context.Context, duration time.Duration) (context.Context, context.CancelFunc) {
	if duration == 0 {
		return context.WithCancel(ctx)
	}
	return context.WithTimeout(ctx, duration)
}
