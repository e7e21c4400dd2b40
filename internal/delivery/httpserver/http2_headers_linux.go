package httpserver

import (
	"errors"
	"strings"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// headerState is the field block that is being received.
type headerState struct {
	// fragments collects a block that spans several frames. The loop's request
	// is shared, so a block is decoded only when it is complete.
	fragments []byte
	streamID  uint32
	listSize  int
	// contentLength is noContentLength unless the block declares one.
	contentLength int64
	// pseudoFields has a bit for each pseudo-header field seen.
	pseudoFields                 uint8
	isOpen, endsStream           bool
	hasRegularField, isMalformed bool
}

// The bits of headerState.pseudoFields.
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
	p.header = headerState{streamID: received.streamID, contentLength: noContentLength, endsStream: received.flags.Has(http2.FlagHeadersEndStream)}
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
	if p.decodeBlock(block) != nil {
		return http2.ErrCodeCompression
	}
	id := p.header.streamID
	if id <= p.lastStreamID {
		return p.handleTrailers()
	}
	switch p.lastStreamID = id; {
	case p.header.isMalformed || p.header.pseudoFields&requiredPseudoFields != requiredPseudoFields || !request.complete(),
		p.header.endsStream && p.header.contentLength > 0:
		p.resetStream(id, http2.ErrCodeProtocol)
	case len(p.streams) >= maxConcurrentStreams, p.countTargetBytes()+len(request.target) > maxActiveTargetBytes:
		p.resetStream(id, http2.ErrCodeRefusedStream)
	default:
		p.startStream(id, &request.Request)
	}
	return http2.ErrCodeNo
}

// decodeBlock fills the loop's request and p.header.
func (p *http2Protocol) decodeBlock(block []byte) error {
	loop := p.connection.loop
	shape, path, hasShape := splitBlock(block)
	if hasShape && p.template.isValid && p.template.shape == shape {
		if text, isValid := loop.paths.decode(path); isValid && isValidFieldValue(text) {
			p.template.fillRequest(text, &loop.request, &p.header)
			return nil
		}
	}
	_, err := p.decoder.Write(block)
	if p.template = (requestTemplate{}); hasShape {
		p.template = newRequestTemplate(shape, &loop.request, &p.header)
	}
	return errors.Join(err, p.decoder.Close())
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
		p.checkBody(stream, true)
	}
	return http2.ErrCodeNo
}

// addField validates a decoded field (§8.2, §8.3) and adds it to the loop's request.
func (p *http2Protocol) addField(field hpack.HeaderField) {
	header, request := &p.header, &p.connection.loop.request
	if header.listSize += int(field.Size()); header.isMalformed || header.listSize > maxHeaderBytes || !isValidFieldValue(field.Value) {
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
	case "host":
		if len(request.Host) == 0 {
			request.Host = append(request.Host, field.Value...)
		}
	case "content-length":
		header.isMalformed = !mergeContentLength(&header.contentLength, []byte(field.Value))
	case "te":
		header.isMalformed = field.Value != "trailers"
	case "", "connection", "keep-alive", "proxy-connection", "transfer-encoding", "upgrade":
		header.isMalformed = true
	default:
		header.isMalformed = strings.ContainsFunc(field.Name, isForbiddenInName)
		request.addField([]byte(field.Name), []byte(field.Value))
	}
	if pseudoField == 0 {
		header.hasRegularField = true
		return
	}
	header.isMalformed = header.hasRegularField || header.pseudoFields&pseudoField != 0
	header.pseudoFields |= pseudoField
}

func isForbiddenInName(character rune) bool {
	return character <= ' ' || character >= 0x7f || character == ':' || 'A' <= character && character <= 'Z'
}

// isValidFieldValue reports whether value has no NUL, CR or LF, and no whitespace at either end (§8.2.1).
func isValidFieldValue[Text string | []byte](value Text) bool {
	for index := range len(value) {
		character := value[index]
		if character <= ' ' && (character == 0 || character == '\r' || character == '\n' ||
			(character == ' ' || character == '\t') && (index == 0 || index == len(value)-1)) {
			return false
		}
	}
	return true
}
