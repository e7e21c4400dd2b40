package replica

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/config"
	"github.com/sobel-market/livedge/internal/storage/store"
)

func TestExpiryWaitsForItsHoldUntilTheDiskIsFull(t *testing.T) {
	t.Parallel()
	const retention = 2 * time.Second
	heldFrom := time.Now()
	f := newFixtureWithServices(t, func(node *config.Node) { node.Retention = retention }, func(service *Service) {
		service.SetExpiryHold(func() (time.Time, bool) { return heldFrom, true })
	}, "a", "b", "c")
	f.publish(f.acquire("a"), 5)
	time.Sleep(3 * retention)
	f.requireSavedPartsReadBack()
	for _, service := range f.services {
		service.store.SetFault(store.Fault{Full: true})
	}
	for key := range f.saved {
		require.Eventually(t, func() bool {
			_, err := f.reader.ReadPart(t.Context(), key)
			return errors.Is(err, ErrRemoved)
		}, 2*testTimeout, 10*pollInterval, "%s", key)
	}
}
