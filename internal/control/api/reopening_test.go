package api

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/node/registry"
)

func TestReopeningCorrectsAnEndFromAClockThatWasAhead(t *testing.T) {
	f := startRemovalFixture(t)
	_, err := registry.NewClient(f.Node("a").Environment).UpdateChannel(t.Context(), "ch0", func(channel *cluster.Channel) error {
		channel.Ended, channel.EndedAt = true, time.Now().Add(time.Hour).UTC()
		return nil
	})
	require.NoError(t, err)
	f.requireStatus(http.StatusOK, "a", "PATCH /v1/channels/ch0", `{"ended": false}`)
	require.WithinDuration(t, time.Now(), f.Node("a").Directory.GetChannelRecord("ch0").EndedAt, time.Minute)
}
