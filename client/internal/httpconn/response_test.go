package httpconn

import (
	"bufio"
	"io"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const pipelinedResponses = "HTTP/1.1 200 OK\r\ncontent-length: 3\r\nCONTENT-ENCODING: gzip\r\nLivedge-State: degraded\r\nLivedge-Fallback: slate\r\n\r\nabc" +
	"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\nContent-Length: 1\r\n\r\n2;name=value\r\nde\r\n00A\r\n0123456789\r\n0\r\nTrailer: x\r\n\r\n" +
	"HTTP/1.1 503 \r\nRetry-After: 2\r\nLivedge-Refusal: full\r\nLocation: http://b/\r\n\r\nuntil the end"

func readResponse(reader *bufio.Reader) (response Response, body []byte, err error) {
	if err = response.readHeader(reader); err == nil {
		body, err = io.ReadAll(&response)
	}
	response.reader, response.remaining = nil, 0
	return response, body, err
}

func TestResponsesAreReadInSequence(t *testing.T) {
	reader := bufio.NewReader(iotest.OneByteReader(strings.NewReader(pipelinedResponses)))
	for _, expected := range []struct {
		response Response
		body     string
	}{
		{Response{Status: 200, ContentLength: 3, State: "degraded", IsGzip: true, IsFallback: true}, "abc"},
		{Response{Status: 200, ContentLength: -1}, "de0123456789"},
		{Response{Status: 503, ContentLength: -1, Refusal: "full", Location: "http://b/", RetryAfter: 2 * time.Second}, "until the end"},
	} {
		response, body, err := readResponse(reader)
		require.NoError(t, err)
		assert.Equal(t, expected.response, response)
		assert.Equal(t, expected.body, string(body))
	}
}

func TestMalformedResponsesAreErrors(t *testing.T) {
	for text, expected := range map[string]string{
		"SSH-2.0-OpenSSH\r\n":                                         "status line",
		"HTTP/1.1 200 OK\r\nContent-Length: -1\r\n\r\n":               "Content-Length",
		"HTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\nabc":             "unexpected EOF",
		"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\nz\r\n":  "chunk size",
		"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n1\r\na": "unexpected EOF",
		"HTTP/1.1 200 OK\r\n" + strings.Repeat("A: b\r\n", 300):       "more than 200 lines",
	} {
		_, _, err := readResponse(bufio.NewReader(strings.NewReader(text)))
		assert.ErrorContains(t, err, expected)
	}
}

func FuzzResponse(f *testing.F) {
	f.Add(pipelinedResponses)
	f.Fuzz(func(t *testing.T, text string) {
		for reader := bufio.NewReader(strings.NewReader(text)); ; {
			response, body, err := readResponse(reader)
			if err != nil {
				return
			}
			require.True(t, response.ContentLength < 0 || int(response.ContentLength) == len(body))
		}
	})
}
