package e2e

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/storage/recording"
	"github.com/sobel-market/livedge/internal/testbed/launcher"
)

func TestRecordingHasAShowFromAClockThatWasAhead(t *testing.T) {
	t.Parallel()
	running := startCluster(t, launcher.Options{})
	api := newAPIClient(t, running)
	stepEveryClock := func(step time.Duration) {
		for _, region := range []string{"east", "west", "north"} {
			stepClocks(t, running, region, step)
		}
		for _, node := range slices.Concat(running.WithRole(cluster.RoleRegional), running.WithRole(cluster.RoleController)) {
			waitUntil(t, time.Minute, func() error {
				if offset := readClockOffset(t, node); offset < -1 || offset > 1 {
					return fmt.Errorf("cluster time on %s is %.1f s from its clock", node.Name, offset)
				}
				return nil
			})
		}
	}
	readParts := func() []recording.Part {
		var manifest recording.Manifest
		require.NoError(t, json.Unmarshal(api.call(200, "GET /v1/channels/show/recording.json", ""), &manifest))
		return manifest.Parts
	}
	stepEveryClock(10 * time.Minute)
	saveShow(t, running)
	expected := readParts()
	require.Greater(t, time.Until(expected[0].Time), 5*time.Minute)
	stepEveryClock(-10 * time.Minute)
	require.Subset(t, readParts(), expected)
}
