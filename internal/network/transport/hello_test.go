package transport

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/testbed/property"
)

func TestHelloRoundTrip(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		written := rapid.Make[hello]().Draw(t, "hello")
		// A DNS name has at most 253 characters.
		written.Address = rapid.StringMatching(`[a-z0-9_.-]{1,253}:[0-9]{1,5}`).Draw(t, "address")
		var buffer bytes.Buffer
		var read hello
		require.NoError(t, written.encode(&buffer))
		require.NoError(t, read.decode(&buffer))
		require.Equal(t, written, read)
	})
}

func TestHelloOfAnEarlierReleaseMeansTheOriginalCluster(t *testing.T) {
	var read hello
	require.NoError(t, read.decode(strings.NewReader(`{"incarnation":3,"address":"b:7000","restore_id":7,"backup_revision":5,"directory_revision":9,"connection_id":1}`)))
	require.Equal(t, hello{Incarnation: 3, Address: "b:7000", Restore: cluster.Restore{RestoreID: 7, BackupRevision: 5}, DirectoryRevision: 9, ConnectionID: 1}, read)
}
