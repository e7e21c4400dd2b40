package srt

import (
	"context"
	"net"
	"testing"
	"time"

	gosrt "github.com/datarhei/gosrt"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/ingest/source"
)

func TestRepeatedConclusionIsAnswered(t *testing.T) {
	server, err := Listen("127.0.0.1:0")
	require.NoError(t, err)
	go server.Serve(t.Context(), func(ctx context.Context, _ source.Request, connection source.Connection) {
		assert.NoError(t, connection.Accept())
		<-ctx.Done()
		connection.Close(nil)
	})
	relay, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	defer relay.Close()
	upstream, err := net.Dial("udp", server.listener.Addr().String())
	require.NoError(t, err)
	defer upstream.Close()
	go func() {
		config := gosrt.DefaultConfig()
		config.StreamId = "ch0:key"
		if conn, err := gosrt.Dial("srt", relay.LocalAddr().String(), config); err == nil {
			conn.Close()
		}
	}()

	request, response := make([]byte, 1500), make([]byte, 1500)
	require.NoError(t, upstream.SetDeadline(time.Now().Add(10*time.Second)))
	// exchangeHandshake skips the responses that are not of the request's handshake type, such as keepalives.
	exchangeHandshake := func(request []byte) []byte {
		_, err := upstream.Write(request)
		require.NoError(t, err)
		for {
			size, err := upstream.Read(response)
			require.NoError(t, err)
			if size >= 40 && string(response[:2]) == string(request[:2]) && string(response[36:40]) == string(request[36:40]) {
				return response[:size]
			}
		}
	}
	for {
		size, caller, err := relay.ReadFrom(request)
		require.NoError(t, err)
		const conclusionType = "\xff\xff\xff\xff"
		answer := exchangeHandshake(request[:size])
		if string(request[36:40]) == conclusionType {
			exchangeHandshake(request[:size])
			return
		}
		_, err = relay.WriteTo(answer, caller)
		require.NoError(t, err)
	}
}
