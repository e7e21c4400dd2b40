// Package health lets one node ask another whether it is ready.
package health

import (
	"context"

	"github.com/sobel-market/livedge/internal/network/transport"
)

const methodCheck = "health.check"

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
	// UnlistedChannelCount is the sum of replica.Service.CountUnlistedChannels and ingest.Service.CountUnreportedDeletions.
	UnlistedChannelCount int `json:"unlisted_channel_count,omitempty"`
}

// Host is a publisher that is connected to the node.
type Host struct {
	Channel string `json:"channel"`
	// Protocol is "rtmp", "srt" or "whip" for a direct encoder, which cannot be moved, or "native".
	Protocol string `json:"protocol"`
}

// Serve answers GetStatus calls with the result of getStatus.
func Serve(t *transport.Transport, getStatus func() Status) {
	transport.Serve(t, methodCheck, func(context.Context, string, struct{}) (Status, error) { return getStatus(), nil })
}

// GetStatus asks node for its status.
func GetStatus(ctx context.Context, t *transport.Transport, node string) (Status, error) {
	return transport.Call[struct{}, Status](ctx, t, node, methodCheck, struct{}{})
}
