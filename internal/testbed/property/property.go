// Package property runs property tests with a fixed seed, so that a commit's result does not vary.
package property

import (
	"flag"
	"sync"

	"pgregory.net/rapid"
)

var setDefaultSeed = sync.OnceValue(func() error {
	if seed := flag.Lookup("rapid.seed").Value; seed.String() == "0" {
		return seed.Set("1")
	}
	return nil
})

// Check is rapid.Check with the seed 1, unless -rapid.seed or RAPID_SEED sets another.
func Check(t rapid.TB, checkProperty func(*rapid.T)) {
	t.Helper()
	if err := setDefaultSeed(); err != nil {
		t.Fatal(err)
	}
	rapid.Check(t, checkProperty)
}
