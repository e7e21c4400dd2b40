package httpserver

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2/hpack"
	"pgregory.net/rapid"

	"github.com/sobel-market/livedge/internal/testbed/property"
)

func newDetachedHTTP2() *http2Protocol { return newHTTP2(&connection{loop: &loop{}}) }

func (p *http2Protocol) decodeRequest(block []byte) error {
	p.header = headerState{}
	p.connection.loop.request.reset(p.connection)
	return p.decodeBlock(block)
}

// describeRequest returns everything that the server uses of block.
func (p *http2Protocol) describeRequest(block []byte) (description string, isValid bool) {
	if p.decodeRequest(block) != nil {
		return "", false
	}
	request := &p.connection.loop.request
	return fmt.Sprintf("%q %q %q %q %q %q %t %t %t %t %t %d", request.Method, request.target, request.Host, request.CMCD, request.BearerToken, request.Cookie,
		request.IsTLS, request.HasRange, request.IsFromBrowser, request.AcceptsGzip, p.header.isMalformed, p.header.pseudoFields&requiredPseudoFields), true
}

// compareWithDecoder requires the same requests with and without templates.
func compareWithDecoder(t require.TestingT, blocks ...[]byte) {
	cached, reference := newDetachedHTTP2(), newDetachedHTTP2()
	for position, block := range blocks {
		reference.template = requestTemplate{}
		expected, isExpectedValid := reference.describeRequest(block)
		actual, isValid := cached.describeRequest(block)
		require.Equal(t, isExpectedValid, isValid, "block %d", position)
		if require.Equal(t, expected, actual, "block %d", position); !isValid {
			return
		}
	}
}

// requestEncoder encodes requests as a browser does.
type requestEncoder struct {
	*hpack.Encoder
	block bytes.Buffer
}

func newRequestEncoder() *requestEncoder {
	e := &requestEncoder{}
	e.Encoder = hpack.NewEncoder(&e.block)
	return e
}

func (e *requestEncoder) encodeRequest(method, host, path string, other hpack.HeaderField) []byte {
	for _, field := range []hpack.HeaderField{
		{Name: ":method", Value: method}, {Name: ":authority", Value: host}, {Name: ":scheme", Value: "https"},
		{Name: ":path", Value: path, Sensitive: true}, other,
	} {
		_ = e.WriteField(field) // A bytes.Buffer accepts every write.
	}
	return bytes.Clone(e.block.Next(e.block.Len()))
}

func TestTemplatesMatchTheDecoder(t *testing.T) {
	paths := rapid.OneOf(rapid.StringMatching(`/[a-c]{0,3}`), rapid.SampledFrom([]string{"", "/^^^^", "/a\n", "/a ", strings.Repeat("/a", 200), strings.Repeat("/a", 9000)}))
	others := rapid.SampledFrom([]hpack.HeaderField{
		{Name: "accept-encoding", Value: "gzip"}, {Name: "accept-encoding", Value: "br"}, {Name: "cmcd-request", Value: "bl=1"},
		{Name: "range", Value: "bytes=0-"}, {Name: "user-agent", Value: "Mozilla/5.0"}, {Name: "authorization", Value: "Bearer a"},
		{Name: "x-forwarded-proto", Value: "https"}, {Name: "cookie", Value: "a=1"},
		{Name: "Upper"}, {Name: ":path", Value: "/"}, {Name: "x-large", Value: strings.Repeat("x", 4000)},
	})
	property.Check(t, func(t *rapid.T) {
		var blocks [][]byte
		encoder := newRequestEncoder()
		for range 8 {
			if rapid.IntRange(0, 5).Draw(t, "resizes") == 0 {
				encoder.SetMaxDynamicTableSize(rapid.Uint32Range(0, headerTableSize).Draw(t, "table size"))
			}
			method, host := rapid.SampledFrom([]string{"GET", "GET", "HEAD"}).Draw(t, "method"), rapid.StringMatching(`[ab]`).Draw(t, "host")
			other := others.Draw(t, "other field")
			for range 4 {
				blocks = append(blocks, encoder.encodeRequest(method, host, paths.Draw(t, "path"), other))
			}
		}
		compareWithDecoder(t, blocks...)
	})
}

func TestRepeatedRequestsDoNotAllocate(t *testing.T) {
	p, encoder := newDetachedHTTP2(), newRequestEncoder()
	var block []byte
	for _, path := range []string{"/first", "/second", strings.Repeat("/token", 50)} {
		block = encoder.encodeRequest("GET", "edge.example", path, hpack.HeaderField{Name: "user-agent", Value: "browser"})
		require.NoError(t, p.decodeRequest(block))
	}
	assert.Zero(t, testing.AllocsPerRun(10, func() { _ = p.decodeRequest(block) }))
}

func FuzzTemplates(f *testing.F) {
	f.Add([]byte("\x82\x87\x84\x41\x01a"), []byte("\x82\xbe\x87\x04\x02/a\x90"), []byte("\x82\xbe\x87\x15\x82\x60\x7f\x90"))
	f.Fuzz(func(t *testing.T, first, second, third []byte) {
		compareWithDecoder(t, first, second, third, second, third, first, third)
	})
}
