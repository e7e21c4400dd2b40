package api

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/config"
	"github.com/sobel-market/livedge/internal/node/service"
	"github.com/sobel-market/livedge/internal/node/shows"
)

// An export whose version is not stored stays provisional, and changes when a lost node returns.
func TestEachFinalRangeOfAnArchivedChannelGetsAStoredVersion(t *testing.T) {
	env := &service.Environment{Config: config.Node{Archive: "file://" + t.TempDir()}}
	server, channel := &Server{env: env, archiveProbe: shows.NewArchiveProbe(env)}, &cluster.Channel{ID: "ch0"}
	for rangeCount := range 1000 {
		from := time.Date(2027, 1, 1, 0, rangeCount, 0, 0, time.UTC)
		version := cluster.RecordingVersion{From: from, To: from.Add(time.Minute), Rendition: "v0", AbsentParts: "v0.4294967420-4294967424,end.4294967800"}
		require.NoError(t, server.addVersion(channel, version, ""), "after %d ranges", rangeCount)
	}
}
