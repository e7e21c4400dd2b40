package edge

import (
	"bytes"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/node/service/servicetest"
	"github.com/sobel-market/livedge/internal/protocol/hls"
)

func TestPlaylistAndPartRequestsDoNotAllocate(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	last := f.putParts(12)
	connection, err := net.Dial("tcp", strings.TrimPrefix(f.service.env.Self.HTTPURL, "http://"))
	require.NoError(t, err)
	defer connection.Close()
	require.NoError(t, connection.SetDeadline(time.Now().Add(testTimeout)))
	const requestEnd = " HTTP/1.1\r\nHost: edge\r\nAccept-Encoding: gzip\r\n\r\n"
	playlist, _ := hls.Render(topTrack, f.timeline.Entries)
	for path, body := range map[string][]byte{
		fmt.Sprintf(reloadPath, "v0", last.Segment, last.PartInSegment): playlist.Gzip,
		fmt.Sprintf("v0/%d.m4s?fallback=slate", last.Index):             f.makePart(topTrack, last.Index),
	} {
		request, response := []byte("GET /live/ch0/"+path+requestEnd), make([]byte, 8192)
		// The mean is rounded down, which excludes the node's periodic work.
		allocations := testing.AllocsPerRun(2000, func() {
			_, err = connection.Write(request)
			for size, count := 0, 0; err == nil && !bytes.HasSuffix(response[:size], body); size += count {
				count, err = connection.Read(response[size:])
			}
		})
		require.NoError(t, err, path)
		assert.Zero(t, allocations, path)
	}
}
