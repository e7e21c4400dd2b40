package httpserver

import (
	"bytes"
	"encoding/binary"
	"net/http"
	"unique"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/net/http2/hpack"
)

// A player repeats one request with different paths. After the first, each field
// block is a list of one-byte table indexes around the literal of :path. Such a
// block leaves the decoder's table as it is, so the same indexes mean the same
// fields until a block of another form arrives. This file caches that meaning in
// front of hpack.Decoder. Section numbers refer to RFC 7541.

const (
	// maxTemplateIndexes is about twice the fields of a browser's request.
	maxTemplateIndexes = 30
	// maxTemplatePathSize leaves room for a playback token.
	maxTemplatePathSize = 512
	pathCacheSize       = 64
)

// blockShape is a field block without the value of its :path.
type blockShape struct {
	indexes                  [maxTemplateIndexes]byte
	indexCount, pathPosition uint8
}

// pathLiteral is a string literal (§5.2).
type pathLiteral struct {
	content   []byte
	isHuffman bool
}

// splitBlock reports false unless block has only one-byte indexed fields (§6.1)
// and one :path that does not enter the table (§6.2.2, §6.2.3).
func splitBlock(block []byte) (shape blockShape, path pathLiteral, hasShape bool) {
	const neverIndexed, firstPathIndex, lastPathIndex, prefixLimit = 0x10, 4, 5, 0x7f
	for len(block) > 0 {
		first := block[0]
		if first&hpackIndexed != 0 && first != hpackIndexed|prefixLimit && shape.indexCount < maxTemplateIndexes {
			shape.indexes[shape.indexCount], block = first, block[1:]
			shape.indexCount++
			continue
		}
		if name := first &^ neverIndexed; name < firstPathIndex || name > lastPathIndex || hasShape || len(block) < 2 {
			return shape, path, false
		}
		size, start := uint64(block[1]&prefixLimit), 2
		if size == prefixLimit {
			excess, count := binary.Uvarint(block[start:min(start+2, len(block))])
			if count <= 0 {
				return shape, path, false
			}
			size, start = size+excess, start+count
		}
		if size > maxTemplatePathSize || start+int(size) > len(block) {
			return shape, path, false
		}
		path = pathLiteral{content: block[start : start+int(size)], isHuffman: block[1]&^prefixLimit != 0}
		shape.pathPosition, hasShape, block = shape.indexCount, true, block[start+int(size):]
	}
	return shape, path, hasShape
}

// requestTemplate is the last block of a connection, if that was a GET request with a shape.
type requestTemplate struct {
	shape                                                blockShape
	isValid, acceptsGzip, hasRange, isFromBrowser, isTLS bool
	isForwarded                                          bool
	host                                                 unique.Handle[string]
	bearerToken, cookie                                  string
}

// newRequestTemplate returns the template of a block that was decoded to request and header.
func newRequestTemplate(shape blockShape, request *requestBuilder, header *headerState) requestTemplate {
	// Huffman coding shrinks text to 5/8 at most.
	hasRoomForPath := header.listSize+2*maxTemplatePathSize <= maxHeaderBytes
	if header.isMalformed || header.pseudoFields&requiredPseudoFields != requiredPseudoFields || !hasRoomForPath ||
		string(request.Method) != http.MethodGet || header.contentLength > 0 || len(request.CMCD) > 0 {
		return requestTemplate{}
	}
	return requestTemplate{
		shape: shape, isValid: true, acceptsGzip: request.AcceptsGzip, hasRange: request.HasRange, isFromBrowser: request.IsFromBrowser,
		host: unique.Make(string(request.Host)), bearerToken: string(request.BearerToken), cookie: string(request.Cookie), isTLS: request.IsTLS,
		isForwarded: request.IsForwarded,
	}
}

// fillRequest does what decoding a block with t's shape and path would do.
func (t *requestTemplate) fillRequest(path []byte, request *requestBuilder, header *headerState) {
	request.Method, request.Host = append(request.Method, http.MethodGet...), append(request.Host, t.host.Value()...)
	request.BearerToken, request.HasRange, request.IsFromBrowser = append(request.BearerToken, t.bearerToken...), t.hasRange, t.isFromBrowser
	request.Cookie, request.IsTLS, request.IsForwarded = append(request.Cookie, t.cookie...), t.isTLS, t.isForwarded
	request.target, request.AcceptsGzip, header.pseudoFields = append(request.target, path...), t.acceptsGzip, requiredPseudoFields
}

// pathCache has recent Huffman-coded paths, which the viewers of a channel share.
type pathCache [pathCacheSize]struct {
	coded []byte
	text  bytes.Buffer
}

// decode returns the text of path, which is valid until the next call.
func (c *pathCache) decode(path pathLiteral) (text []byte, isValid bool) {
	if !path.isHuffman {
		return path.content, true
	}
	entry := &c[xxhash.Sum64(path.content)%pathCacheSize]
	if !bytes.Equal(entry.coded, path.content) {
		entry.text.Reset()
		entry.coded = entry.coded[:0]
		if _, err := hpack.HuffmanDecode(&entry.text, path.content); err != nil {
			entry.text.Reset()
			return nil, false
		}
		entry.coded = append(entry.coded, path.content...)
	}
	return entry.text.Bytes(), true
}
