package api

import (
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/sobel-market/livedge/internal/control/api/httpjson"
	"github.com/sobel-market/livedge/internal/control/cluster"
)

func requireNonNegative[T int | int64 | float64](parameter string, value T) error {
	if value < 0 {
		return fmt.Errorf("%s %v must not be negative", parameter, value)
	}
	return nil
}

func validateCapacity(capacity cluster.Capacity) error {
	return errors.Join(
		requireNonNegative("capacity.cpu_cores", capacity.CPUCores), requireNonNegative("capacity.memory_bytes", capacity.MemoryBytes),
		requireNonNegative("capacity.backhaul_bits_per_second", capacity.BackhaulBitsPerSecond),
		requireNonNegative("capacity.egress_bits_per_second", capacity.EgressBitsPerSecond), requireNonNegative("capacity.viewers", capacity.Viewers))
}

func validateRoundTrips(roundTrips []cluster.RoundTrip, region string) error {
	for index, roundTrip := range roundTrips {
		if err := errors.Join(cluster.ValidateName("from", roundTrip.From), cluster.ValidateName("to", roundTrip.To), roundTrip.ValidateDuration()); err != nil {
			return fmt.Errorf("round_trips[%d]: %w", index, err)
		}
		if roundTrip.From != region && roundTrip.To != region {
			return fmt.Errorf("round_trips[%d]: from %q or to %q must be the node's region %q", index, roundTrip.From, roundTrip.To, region)
		}
	}
	return nil
}

// mergeRoundTrips returns current with each of changes in place of the round trip between the same regions.
func mergeRoundTrips(current, changes []cluster.RoundTrip) []cluster.RoundTrip {
	merged := slices.Clone(current)
	for _, change := range changes {
		merged = append(slices.DeleteFunc(merged, func(other cluster.RoundTrip) bool {
			return other.From == change.From && other.To == change.To || other.From == change.To && other.To == change.From
		}), change)
	}
	return merged
}

// requireCurrentSecrets fails unless this node accepts every secret of fingerprints.
// init cannot see a rotation that was made only on the hosts, so its output is checked here.
func (s *Server) requireCurrentSecrets(fingerprints []string) error {
	current := s.listSecretFingerprints()
	if slices.ContainsFunc(fingerprints, func(fingerprint string) bool { return !slices.Contains(current, fingerprint) }) {
		return httpjson.Errorf(http.StatusConflict, "secret_fingerprints lists an API token or playback key that node %q does not accept, and that may be revoked: "+
			"make api-token and playback-key the same on the hosts and in the output directory of init, and run init again", s.env.Self.Name)
	}
	return nil
}
