// Package health lets one node ask another whether it is ready.
package health

import (
	"context"
	"time"

	"github.com/sobel-market/livedge/internal/network/transport"
)

const (
	methodCheck = "health.check"
	// methodRelayCheck takes the name of a node, and returns its Status, or nil if the callee gets no answer within CheckTimeout.
	methodRelayCheck = "health.relay_check"
	// CheckTimeout is the time after which a node without an answer counts as unreachable.
	CheckTimeout = 2 * time.Second
)

// Status is a node's own view of its health.
type Status struct {
	// Problems has the message of each failing readiness check, by name.
	Problems map[string]string `json:"problems,omitempty"`
	// RegistryLeader is true on the member that leads the registry.
	RegistryLeader bool   `json:"registry_leader,omitempty"`
	Version        string `json:"version,omitempty"`
	Work
}

// Work is what a node serves directly, and what a drain therefore waits for.
type Work struct {
	Hosts       []Host `json:"hosts,omitempty"`
	ViewerCount int    `json:"viewer_count,omitempty"`
	// UnlistedChannelCount is the sum of replica.Service.CountUnlistedChannels, ingest.Service.CountUnreportedDeletions, and the pending deletions and handovers of shows.Service.
	UnlistedChannelCount int `json:"unlisted_channel_count,omitempty"`
}

// Host is a publisher that is connected to the node.
type Host struct {
	Channel string `json:"channel"`
	// Protocol is "rtmp", "srt" or "whip" for a direct encoder, which cannot be moved, or "native".
	Protocol string `json:"protocol"`
}

// Serve answers GetStatus calls with the result of getStatus, and GetRelayedStatus calls.
func Serve(t *transport.Transport, getStatus func() Status) {
	transport.Serve(t, methodCheck, func(context.Context, string, struct{}) (Status, error) { return getStatus(), nil })
	transport.Serve(t, methodRelayCheck, func(ctx context.Context, _, node string) (*Status, error) {
		checkContext, cancel := context.WithTimeout(ctx, CheckTimeout)
		defer cancel()
		if status, err := GetStatus(checkContext, t, node); err == nil {
			return &status, nil
		}
		return nil, ctx.Err()
	})
}

// GetStatus asks node for its status.
func GetStatus(ctx context.Context, t *transport.Transport, node string) (Status, error) {
	return transport.Call[struct{}, Status](ctx, t, node, methodCheck, struct{}{})
}

// GetRelayedStatus has witness ask node for its status. It returns nil without an error if witness cannot reach node.
func GetRelayedStatus(ctx context.Context, t *transport.Transport, witness, node string) (*Status, error) {
	return transport.Call[string, *Status](ctx, t, witness, methodRelayCheck, node)
}
