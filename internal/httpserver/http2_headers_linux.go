package httpserver

import (
	"slices"
	"strconv"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// headerState is the field block that is being received.
type headerState struct {
	// fragments collects a block that spans several frames. The loop's request
	// is shared, so a block is decoded only when it is complete.
	fragments []byte
	streamID  uint32
	listSize  uint32
	// pseudoFields has a bit for each pseudo-header field seen.
	pseudoFields                 uint8
	isOpen, endsStream           bool
	hasRegularField, isMalformed bool
}

const (
	pseudoMethod = 1 << iota
	pseudoScheme
	pseudoPath
	pseudoAuthority
	requiredPseudoFields = pseudoMethod | pseudoScheme | pseudoPath
)

func (p *http2Protocol) handleHeaders(received frame) http2.ErrCode {
	const prioritySize = 5
	fragment, isValid := removePadding(received)
	if !isValid || received.streamID%2 == 0 {
		return http2.ErrCodeProtocol
	}
	p.header = headerState{streamID: received.streamID, endsStream: received.flags.Has(http2.FlagHeadersEndStream)}
	if received.flags.Has(http2.FlagHeadersPriority) {
		if len(fragment) < prioritySize {
			return http2.ErrCodeFrameSize
		}
		p.header.isMalformed, fragment = readUint31(fragment) == received.streamID, fragment[prioritySize:]
	}
	received.payload = fragment
	return p.handleFragment(received)
}

func (p *http2Protocol) handleFragment(received frame) http2.ErrCode {
	block := received.payload
	if p.header.isOpen = !received.flags.Has(http2.FlagHeadersEndHeaders); p.header.isOpen || len(p.header.fragments) > 0 {
		if block = append(p.header.fragments, block...); len(block) > 2*maxHeaderBytes {
			return http2.ErrCodeEnhanceYourCalm
		}
	}
	if p.header.fragments = nil; p.header.isOpen {
		p.header.fragments = block
		return http2.ErrCodeNo
	}
	request := &p.connection.loop.request
	request.reset(p.connection)
	if _, err := p.decoder.Write(block); err != nil || p.decoder.Close() != nil {
		return http2.ErrCodeCompression
	}
	id := p.header.streamID
	if id <= p.lastStreamID {
		return p.handleTrailers()
	}
	switch p.lastStreamID = id; {
	case p.header.isMalformed || p.header.pseudoFields&requiredPseudoFields != requiredPseudoFields || !request.complete():
		p.resetStream(id, http2.ErrCodeProtocol)
	case len(p.streams) >= maxConcurrentStreams:
		p.resetStream(id, http2.ErrCodeRefusedStream)
	default:
		p.startStream(id, !p.header.endsStream, &request.Request)
	}
	return http2.ErrCodeNo
}

// handleTrailers handles a field block on a stream that is not new.
func (p *http2Protocol) handleTrailers() http2.ErrCode {
	switch stream := p.findStream(p.header.streamID); {
	case stream == nil && p.header.pseudoFields != 0:
		// A new request must have a higher identifier (§5.1.1).
		return http2.ErrCodeProtocol
	case stream == nil || !stream.isReceiving:
		p.resetStream(p.header.streamID, http2.ErrCodeStreamClosed)
	case !p.header.endsStream || p.header.isMalformed || p.header.pseudoFields != 0:
		p.resetStream(stream.id, http2.ErrCodeProtocol)
	default:
		stream.isReceiving = false
	}
	return http2.ErrCodeNo
}

// addField validates a decoded field (§8.2, §8.3) and adds it to the loop's request.
func (p *http2Protocol) addField(field hpack.HeaderField) {
	header, request := &p.header, &p.connection.loop.request
	if header.listSize += field.Size(); header.isMalformed || header.listSize > maxHeaderBytes {
		header.isMalformed = true
		return
	}
	var pseudoField uint8
	switch field.Name {
	case ":method":
		pseudoField, request.Method = pseudoMethod, append(request.Method, field.Value...)
	case ":scheme":
		pseudoField = pseudoScheme
	case ":path":
		pseudoField, request.target = pseudoPath, append(request.target, field.Value...)
	case ":authority":
		pseudoField, request.Host = pseudoAuthority, append(request.Host, field.Value...)
	case "connection", "keep-alive", "proxy-connection", "transfer-encoding", "upgrade":
		header.isMalformed = true
	default:
		header.isMalformed = !isLowercaseName(field.Name) || field.Name == "te" && field.Value != "trailers"
		if field.Name == "host" && len(request.Host) == 0 {
			request.Host = append(request.Host, field.Value...)
		}
		request.name, request.value = append(request.name[:0], field.Name...), append(request.value[:0], field.Value...)
		request.addField(request.name, request.value)
	}
	if pseudoField == 0 {
		header.hasRegularField = true
	} else if header.hasRegularField || header.pseudoFields&pseudoField != 0 {
		header.isMalformed = true
	}
	header.pseudoFields |= pseudoField
}

func isLowercaseName(name string) bool {
	for index := range len(name) {
		if character := name[index]; character <= ' ' || character >= 0x7f || character == ':' || 'A' <= character && character <= 'Z' {
			return false
		}
	}
	return name != ""
}

// Representations and indexes of RFC 7541 §6 and Appendix A.
const (
	hpackIndexed         = 0x80
	hpackLiteralIndexing = 0x40
	hpackLiteral         = 0x00
	hpackEmptyTable      = 0x20
	hpackEntryOverhead   = 32

	hpackStatus200         = 8
	hpackFirstDynamicIndex = 62
	// hpackMaxIndex is the largest index that takes one byte.
	hpackMaxIndex = 126
	// hpackContentLength is a literal without indexing whose name has index 28.
	hpackContentLength = "\x0f\x0d"
)

// fieldEncoder writes response headers from the encodings in each Field. It adds
// constant fields to the peer's dynamic table, and never evicts one.
type fieldEncoder struct {
	// table has the dynamic table's entries, oldest first.
	table     []*Field
	tableSize int
	// isTableDisabled is set once the peer allows less than the default size.
	isTableDisabled, owesSizeUpdate bool
}

func (e *fieldEncoder) setTableLimit(limit uint32) {
	if limit < headerTableSize && !e.isTableDisabled {
		*e = fieldEncoder{isTableDisabled: true, owesSizeUpdate: true}
	}
}

func (e *fieldEncoder) appendHeader(block []byte, output *Output) []byte {
	if e.owesSizeUpdate {
		block, e.owesSizeUpdate = append(block, hpackEmptyTable), false
	}
	if output.status == 200 {
		block = append(block, hpackIndexed|hpackStatus200)
	} else {
		block = appendDecimal(append(block, hpackLiteral|hpackStatus200), output.status)
	}
	for _, field := range output.fields {
		block = e.appendField(block, field)
	}
	if output.isDone {
		block = appendDecimal(append(block, hpackContentLength...), output.size)
	}
	return block
}

func (e *fieldEncoder) appendField(block []byte, field *Field) []byte {
	representation := byte(hpackLiteral)
	if field.isConstant && !e.isTableDisabled {
		if position := slices.Index(e.table, field); position >= 0 {
			return append(block, hpackIndexed|byte(hpackFirstDynamicIndex+len(e.table)-1-position))
		}
		size := e.tableSize + len(field.name) + len(field.value) + hpackEntryOverhead
		if size <= headerTableSize && hpackFirstDynamicIndex+len(e.table) <= hpackMaxIndex {
			e.table, e.tableSize, representation = append(e.table, field), size, hpackLiteralIndexing
		}
	}
	return append(append(block, representation), field.literal...)
}

// appendDecimal appends value as a string literal.
func appendDecimal(block []byte, value int) []byte {
	start := len(block)
	block = strconv.AppendInt(append(block, 0), int64(value), 10)
	block[start] = byte(len(block) - start - 1)
	return block
}
