package e2e

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/storage/recording"
)

func TestRecordingLeavesOutItsAbsentParts(t *testing.T) {
	running := startIngestCluster(t)
	api := newAPIClient(t, running)
	publisher := startHost(t, running, createChannel(t, running, "show", "east"), endShowOnStop)
	const path = "GET /v1/channels/show/recording."
	var whole, earlier recording.Manifest
	var position int
	waitUntil(t, 30*time.Second, func() error {
		_, body := api.send(path+"json", "")
		err := json.Unmarshal(body, &whole)
		if position = slices.IndexFunc(whole.Parts, func(part recording.Part) bool { return part.Track.IsVideo() && part.Offset > 1 }); position < 0 {
			return fmt.Errorf("the recording has no video after 1 s: %s, error %w", body, err)
		}
		return nil
	})
	part := whole.Parts[position]
	require.NoError(t, publisher.stop())
	api.waitForShowState("show", "ended")

	absentPart := fmt.Sprintf("v0.%d-%[1]d", part.Index)
	query := "?absent_parts=" + absentPart + "&to=" + whole.To.Format(time.RFC3339Nano)
	require.NoError(t, json.Unmarshal(api.call(http.StatusOK, path+"json"+query, ""), &earlier))
	require.NotEmpty(t, earlier.AbsentParts)
	require.False(t, slices.ContainsFunc(earlier.Parts, func(other recording.Part) bool { return other.Track == part.Track && other.Index == part.Index }))
	query = "?absent_parts=" + earlier.AbsentParts + "&to=" + whole.To.Format(time.RFC3339Nano)
	require.Equal(t, earlier.SHA256, fmt.Sprintf("%x", sha256.Sum256(api.call(http.StatusOK, path+"mp4"+query, ""))))
	require.Contains(t, string(api.call(http.StatusBadRequest, path+"json?absent_parts=v0", "")), "TRACK.FIRST-LAST")
}
