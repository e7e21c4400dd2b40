package controller

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/control/api/httpjson"
	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/placement"
	"github.com/sobel-market/livedge/internal/node/service"
)

const (
	// policyKey is the registry setting that holds the placement.Policy.
	policyKey = "placement/policy"
	// maxReservationCount bounds the size of the policy, which every node holds.
	maxReservationCount = 1000
)

// SettingsWriter stores settings in the registry.
type SettingsWriter interface {
	UpdateSetting(ctx context.Context, key string, change func(json.RawMessage) (json.RawMessage, error)) error
}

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

func writePin(ctx context.Context, settings SettingsWriter, channel string, pin *placement.Pin) error {
	return settings.UpdateSetting(ctx, formatPinKey(channel), func(json.RawMessage) (json.RawMessage, error) { return json.Marshal(pin) })
}

// updatePolicy stores the result of change, without the reservations that have ended.
func updatePolicy(ctx context.Context, env *service.Environment, settings SettingsWriter, change func(*placement.Policy)) (policy placement.Policy, err error) {
	err = settings.UpdateSetting(ctx, policyKey, func(previous json.RawMessage) (content json.RawMessage, err error) {
		if policy, err = decodeSetting[placement.Policy](policyKey, previous); err != nil {
			return nil, err
		}
		policy.Reservations = slices.DeleteFunc(policy.Reservations, func(reservation placement.Reservation) bool { return reservation.End.Before(env.Transport.Now()) })
		if change(&policy); len(policy.Reservations) > maxReservationCount {
			return nil, httpjson.Errorf(http.StatusConflict, "at most %d reservations can exist", maxReservationCount)
		}
		return json.Marshal(policy)
	})
	return policy, err
}

func removeReservation(reservations []placement.Reservation, channel string) []placement.Reservation {
	return slices.DeleteFunc(reservations, func(reservation placement.Reservation) bool { return reservation.Channel == channel })
}

// ClearChannel removes the pin and the reservation of a channel, so that a later
// channel with the same ID has neither.
func ClearChannel(ctx context.Context, env *service.Environment, settings SettingsWriter, channel string) (err error) {
	if readSetting[*placement.Pin](env, formatPinKey(channel)) != nil {
		err = writePin(ctx, settings, channel, nil)
	}
	if reservations := readSetting[placement.Policy](env, policyKey).Reservations; err == nil && len(removeReservation(reservations, channel)) < len(reservations) {
		_, err = updatePolicy(ctx, env, settings, func(policy *placement.Policy) { policy.Reservations = removeReservation(policy.Reservations, channel) })
	}
	return err
}

// readInputs returns what a round needs from this node's copy of the registry.
func readInputs(env *service.Environment) placement.Inputs {
	// A reservation is in cluster time, and the planner runs on this node's clock.
	policy, offset := readSetting[placement.Policy](env, policyKey), time.Since(env.Transport.Now().Round(0))
	for index, reservation := range policy.Reservations {
		policy.Reservations[index].Start, policy.Reservations[index].End = reservation.Start.Add(offset), reservation.End.Add(offset)
	}
	return placement.Inputs{
		Members:      env.Directory.Members(),
		Policy:       policy,
		ChannelCount: env.Directory.CountRecords(),
		FindChannel: func(id string) (*cluster.Channel, *placement.Pin) {
			channel, _ := env.Directory.FindChannel(id)
			return channel, readSetting[*placement.Pin](env, formatPinKey(id))
		},
	}
}

// GetStrategy returns the fixed strategy that an operator has set, or "".
func GetStrategy(env *service.Environment) string {
	return readSetting[placement.Policy](env, policyKey).Strategy
}
