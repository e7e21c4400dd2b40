package controller

import (
	"encoding/json"
	"fmt"

	"github.com/sobel-market/livedge/internal/cluster"
	"github.com/sobel-market/livedge/internal/node/service"
	"github.com/sobel-market/livedge/internal/placement"
)

// policyKey is the registry setting that holds the placement.Policy.
const policyKey = "placement/policy"

// formatPinKey returns the registry setting that holds a channel's placement.Pin, or null.
func formatPinKey(channel string) string { return "placement/pins/" + channel }

// decodeSetting returns the zero T for a setting that was never written.
func decodeSetting[T any](key string, content json.RawMessage) (value T, err error) {
	if len(content) > 0 {
		if err := json.Unmarshal(content, &value); err != nil {
			return *new(T), fmt.Errorf("decode setting %q: %w", key, err)
		}
	}
	return value, nil
}

// readSetting returns this node's copy of a setting, or the zero T if it is invalid.
func readSetting[T any](env *service.Environment, key string) T {
	value, err := decodeSetting[T](key, env.Directory.FindSetting(key).Value)
	if err != nil {
		env.Logger.Warn("ignoring a setting", "error", err)
	}
	return value
}

// readInputs returns what a round needs from this node's copy of the registry.
func readInputs(env *service.Environment) placement.Inputs {
	return placement.Inputs{
		Members: env.Directory.Members(),
		Policy:  readSetting[placement.Policy](env, policyKey),
		FindChannel: func(id string) (*cluster.Channel, *placement.Pin) {
			channel, _ := env.Directory.FindChannel(id)
			return channel, readSetting[*placement.Pin](env, formatPinKey(id))
		},
	}
}
