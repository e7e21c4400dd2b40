package e2e

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/testbed/launcher"
)

func TestReplayPlaylistDoesNotShrinkWhenAPausedReplicaResumes(t *testing.T) {
	t.Parallel()
	running := startCluster(t, launcher.Options{})
	// A replica that resumes is behind for about a second, in which only some playlists are requested from it.
	const channelCount = 6
	var replayURLs []string
	for index := range channelCount {
		channel := createChannel(t, running, fmt.Sprint("auction-", index), "east")
		startHost(t, running, channel, useLowBitrates)
		replayURLs = append(replayURLs, waitForShows(t, running, channel.ID, hasOneShow)[0].ReplayURL)
	}
	var segmentCounts [channelCount]int
	readPlaylists := func() {
		for index, replayURL := range replayURLs {
			count := bytes.Count(readReplayFile(t, replayURL, "v0.m3u8"), []byte("#EXTINF"))
			require.GreaterOrEqual(t, count, segmentCounts[index], "segments of %s", replayURL)
			segmentCounts[index] = count
		}
		time.Sleep(50 * time.Millisecond)
	}
	readPlaylists()
	cataloger := findRegionalNode(running, "east").Name
	require.NoError(t, running.Pause(t.Context(), cataloger))
	for expected, deadline := segmentCounts[0]+3, time.Now().Add(time.Minute); segmentCounts[0] < expected; readPlaylists() {
		require.True(t, time.Now().Before(deadline), "the playlist has %d segments, expected %d", segmentCounts[0], expected)
	}
	require.NoError(t, running.Resume(t.Context(), cataloger))
	for end := time.Now().Add(3 * time.Second); time.Now().Before(end); {
		readPlaylists()
	}
}
