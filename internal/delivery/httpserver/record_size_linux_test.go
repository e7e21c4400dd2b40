package httpserver

import (
	"crypto/tls"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/delivery/httpserver/tlssession"
)

type fastPathExchange struct{ Exchange }

func (e fastPathExchange) Poll(output *Output) {
	output.SetFastPath()
	e.Exchange.Poll(output)
}

// measureLargestRecord relies on crypto/tls, whose Read returns at most one record.
func measureLargestRecord(t *testing.T, server *testServer) (size int) {
	config := server.clientTLS.Clone()
	config.NextProtos = nil
	connection, err := (&tls.Dialer{Config: config}).DialContext(t.Context(), "tcp", server.tlsAddress)
	require.NoError(t, err)
	defer connection.Close()
	require.NoError(t, connection.SetDeadline(time.Now().Add(testTimeout)))
	_, err = io.WriteString(connection, "GET /bytes?20000 HTTP/1.1\r\nHost: a\r\nConnection: close\r\n\r\n")
	for buffer, count := make([]byte, 1<<15), 0; err == nil; size = max(size, count) {
		count, err = connection.Read(buffer)
	}
	require.ErrorIs(t, err, io.EOF)
	return size
}

func TestOnlyAFastPathGetsLargeRecords(t *testing.T) {
	assert.Equal(t, tlssession.SmallRecordBytes, measureLargestRecord(t, startTestServer(t, Options{})))
	fast := startWrappedServer(t, Options{}, func(exchange Exchange) Exchange { return fastPathExchange{exchange} })
	assert.Equal(t, tlssession.LargeRecordBytes, measureLargestRecord(t, fast))
}
