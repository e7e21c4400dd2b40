package timing

import (
	"flag"
	"testing"
)

// TestMain gives the property tests a fixed seed. The flag -rapid.seed overrides it.
func TestMain(m *testing.M) {
	if err := flag.Set("rapid.seed", "1"); err != nil {
		panic(err)
	}
	m.Run()
}
