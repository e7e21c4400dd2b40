package httpserver

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2/hpack"
	"pgregory.net/rapid"
)

// decoderPair compares fieldDecoder with hpack.Decoder.
type decoderPair struct {
	actual    fieldDecoder
	reference *hpack.Decoder
}

func newDecoderPair() *decoderPair {
	return &decoderPair{fieldDecoder{tableLimit: headerTableSize}, hpack.NewDecoder(headerTableSize, nil)}
}

// compare requires the same fields if both decoders accept block. They differ on
// repeated and misplaced table size updates and on oversized integers.
func (p *decoderPair) compare(t require.TestingT, block []byte) (actualErr, referenceErr error) {
	var actual, expected []string
	actualErr = p.actual.decodeBlock(block, &bytes.Buffer{}, func(field decodedField) { actual = append(actual, fmt.Sprint(field)) })
	fields, referenceErr := p.reference.DecodeFull(block)
	for _, field := range fields {
		converted := decodedField{kind: classifyName([]byte(field.Name)), nameSize: uint16(len(field.Name))}
		converted.setValue([]byte(field.Value))
		expected = append(expected, fmt.Sprint(converted))
	}
	if actualErr == nil && referenceErr == nil {
		require.Equal(t, expected, actual)
	}
	return actualErr, referenceErr
}

func TestFieldDecoderMatchesTheLibrary(t *testing.T) {
	names := rapid.SampledFrom([]string{":path", ":authority", "accept-encoding", "cmcd-request", "user-agent", "x-other", "Upper"})
	values := rapid.OneOf(rapid.SampledFrom([]string{"", "gzip", "br", "/", "^^^^"}), rapid.StringN(100, 1500, -1))
	rapid.Check(t, func(t *rapid.T) {
		var block bytes.Buffer
		encoder, pair := hpack.NewEncoder(&block), newDecoderPair()
		for range 20 {
			if rapid.IntRange(0, 5).Draw(t, "resizes") == 0 {
				encoder.SetMaxDynamicTableSize(rapid.Uint32Range(0, headerTableSize).Draw(t, "table size"))
			}
			for range 6 {
				field := hpack.HeaderField{Name: names.Draw(t, "name"), Value: values.Draw(t, "value"), Sensitive: rapid.Bool().Draw(t, "sensitive")}
				require.NoError(t, encoder.WriteField(field))
			}
			actualErr, referenceErr := pair.compare(t, block.Next(block.Len()))
			require.NoError(t, actualErr)
			require.NoError(t, referenceErr)
		}
	})
}

func FuzzFieldDecoder(f *testing.F) {
	f.Add([]byte("\x82\x86\x84\x41\x8c\xf1\xe3\xc2\xe5\xf2\x3a\x6b\xa0\xab\x90\xf4\xff"), []byte("\x3f\x20\xbe\x40\x01a\x01b\x10\x01c\x00"))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		pair := newDecoderPair()
		if actualErr, referenceErr := pair.compare(t, first); actualErr == nil && referenceErr == nil {
			_, _ = pair.compare(t, second)
		}
	})
}
