package cluster

import "fmt"

// maxRoundTripMilliseconds exceeds the round trip of any usable link.
const maxRoundTripMilliseconds = 60_000

// ValidateDuration checks Milliseconds.
func (r RoundTrip) ValidateDuration() error {
	if r.Milliseconds >= 0 && r.Milliseconds <= maxRoundTripMilliseconds {
		return nil
	}
	return fmt.Errorf("ms %v must be from 0 to %d", r.Milliseconds, maxRoundTripMilliseconds)
}
