package httpserver

import (
	"encoding/binary"
	"math"
	"slices"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// Section numbers in the HTTP/2 files refer to RFC 9113.
const (
	frameHeaderSize = 9
	// maxFramePayload is the default SETTINGS_MAX_FRAME_SIZE, used in both directions.
	maxFramePayload   = 16 << 10
	initialWindowSize = 65535
	maxWindowSize     = math.MaxInt32
	headerTableSize   = 4096

	// maxControlBytes bounds the replies to a peer that does not read them.
	maxControlBytes = 32 << 10
	// maxOverheadFrames bounds the frames between two sweeps that cost work and
	// lead to no response: resets, pings, settings and the like.
	maxOverheadFrames = 2000
	// maxSpareStreams is the number of finished streams that are kept for reuse.
	maxSpareStreams = 6
	// inlineStreamCount is the number of requests that an LL-HLS player keeps waiting.
	inlineStreamCount = 4
)

// http2Protocol serves HTTP/2. This file has its state and output.
type http2Protocol struct {
	connection *connection
	// streams are the active streams in order of their identifiers.
	streams, spareStreams []*stream
	// control has the frames that precede any other output.
	control []byte
	encoder fieldEncoder
	// sendWindow is the connection's window, and streamWindow that of a new stream.
	sendWindow, streamWindow int

	decoder        *hpack.Decoder
	template       requestTemplate
	header         headerState
	lastStreamID   uint32
	overheadFrames int
	// hasPreface and hasSettings track the client's connection preface (§3.4).
	hasPreface, hasSettings bool

	// inlineStreams are the first spare streams, and inlineLists the first memory
	// of streams and spareStreams. They share one allocation with p.
	inlineLists   [2][maxSpareStreams]*stream
	inlineStreams [inlineStreamCount]stream
}

func newHTTP2(connection *connection) *http2Protocol {
	p := &http2Protocol{connection: connection, sendWindow: initialWindowSize, streamWindow: initialWindowSize}
	// Output that is written cannot be cancelled, and a join's video may be far too much for a browser's link.
	if connection.tls != nil {
		connection.batchBytes = congestedBatchBytes
	}
	p.streams, p.spareStreams = p.inlineLists[0][:0], p.inlineLists[1][:0]
	for position := range p.inlineStreams {
		p.inlineStreams[position].connection = connection
		p.spareStreams = append(p.spareStreams, &p.inlineStreams[position])
	}
	p.decoder = hpack.NewDecoder(headerTableSize, p.addField)
	p.decoder.SetMaxStringLength(4 * maxHeaderBytes)
	p.control = appendFrameHeader(nil, 12, http2.FrameSettings, 0, 0)
	for _, setting := range []http2.Setting{
		{ID: http2.SettingMaxConcurrentStreams, Val: maxConcurrentStreams}, {ID: http2.SettingMaxHeaderListSize, Val: maxHeaderBytes},
	} {
		p.control = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(p.control, uint16(setting.ID)), setting.Val)
	}
	return p
}

func appendFrameHeader(buffer []byte, size int, frameType http2.FrameType, flags http2.Flags, streamID uint32) []byte {
	return binary.BigEndian.AppendUint32(append(buffer, byte(size>>16), byte(size>>8), byte(size), byte(frameType), byte(flags)), streamID)
}

// appendIntegerFrame appends a frame whose payload is one 32-bit value.
func appendIntegerFrame(buffer []byte, frameType http2.FrameType, streamID, value uint32) []byte {
	return binary.BigEndian.AppendUint32(appendFrameHeader(buffer, 4, frameType, 0, streamID), value)
}

func (p *http2Protocol) isIdle() bool   { return len(p.streams) == 0 }
func (p *http2Protocol) beginShutdown() { p.goAway(http2.ErrCodeNo) }

func (p *http2Protocol) finishStreams() {
	for _, stream := range p.streams {
		stream.finish()
	}
	p.streams = nil
}

func (p *http2Protocol) listStreams(yield func(*stream) bool) { slices.Values(p.streams)(yield) }

// goAway ends the connection with code (§5.4.1).
func (p *http2Protocol) goAway(code http2.ErrCode) {
	if !p.connection.isClosing {
		p.connection.isClosing = true
		p.control = binary.BigEndian.AppendUint32(appendFrameHeader(p.control, 8, http2.FrameGoAway, 0, 0), p.lastStreamID)
		p.control = binary.BigEndian.AppendUint32(p.control, uint32(code))
		p.finishStreams()
	}
}

// resetStream ends the stream called id with code (§5.4.2).
func (p *http2Protocol) resetStream(id uint32, code http2.ErrCode) {
	p.control = appendIntegerFrame(p.control, http2.FrameRSTStream, id, uint32(code))
	p.overheadFrames++
	p.cancelStream(id)
}

func (p *http2Protocol) cancelStream(id uint32) {
	if stream := p.findStream(id); stream != nil {
		stream.finish()
		p.removeFinishedStreams()
	}
}

func (p *http2Protocol) findStream(id uint32) *stream {
	for _, stream := range p.streams {
		if stream.id == id {
			return stream
		}
	}
	return nil
}

func (p *http2Protocol) startStream(id uint32, request *Request) {
	var started *stream
	if last := len(p.spareStreams) - 1; last >= 0 {
		started, p.spareStreams = p.spareStreams[last], p.spareStreams[:last]
	} else {
		started = &stream{connection: p.connection}
	}
	started.id, started.sendWindow, started.isReceiving = id, p.streamWindow, !p.header.endsStream
	started.targetSize, p.streams = uint32(len(request.Path)+len(request.Query)), append(p.streams, started)
	started.start(request)
	if request.resetsConnection && p.connection.tls != nil && id > 1 && len(p.streams) == 1 {
		p.connection.mustAbort, p.connection.isClosing = true, true
	}
	request.resetsConnection = false
	if started.isReceiving {
		// The response waits for the body, which may make the request malformed (§8.1.1).
		started.awaitsBody, started.needsPoll, started.progressTime = true, false, p.connection.loop.now
		started.contentLength, started.receivedSize, started.receiveWindow = p.header.contentLength, 0, initialWindowSize
	}
}

func (p *http2Protocol) removeFinishedStreams() {
	p.streams = slices.DeleteFunc(p.streams, func(stream *stream) bool {
		if !stream.isActive && len(p.spareStreams) < maxSpareStreams {
			p.spareStreams = append(p.spareStreams, stream)
		}
		return !stream.isActive
	})
	p.connection.markIdle()
}

// checkTimeouts cancels the streams whose flow-control window stays closed, or whose request does not end.
func (p *http2Protocol) checkTimeouts() {
	p.overheadFrames = 0
	loop := p.connection.loop
	for index := len(p.streams) - 1; index >= 0; index-- {
		stream, options := p.streams[index], &loop.server.options
		if waitTime := loop.now.Sub(stream.progressTime); stream.pendingSize > 0 && waitTime > options.WriteTimeout || stream.awaitsBody && waitTime > options.HeaderTimeout {
			p.resetStream(stream.id, http2.ErrCodeCancel)
			loop.enqueue(p.connection)
		}
	}
}

func (p *http2Protocol) produce(batch *batch) (hasMore bool) {
	if len(p.control) > 0 {
		batch.scratch, p.control = append(batch.scratch, p.control...), nil
	}
	privateBytes := p.countPrivateBytes()
	for _, stream := range p.streams {
		if stream.canPoll() && (stream.hasResponded || privateBytes+len(batch.scratch) < maxPrivateBytes) {
			p.pollStream(stream, batch)
			privateBytes += stream.countPrivateBytes()
		}
	}
	hasFinished, awaitsStart := false, false
	for _, isUrgent := range [...]bool{true, false} {
		for _, stream := range p.streams {
			if stream.isUrgent == isUrgent {
				p.appendData(stream, batch)
				awaitsStart = awaitsStart || stream.canPoll()
				hasMore = hasMore || stream.canPoll() && stream.hasResponded || min(stream.pendingSize, stream.sendWindow, p.sendWindow) > 0
				hasFinished = hasFinished || !stream.isActive
			}
		}
	}
	if hasFinished {
		p.removeFinishedStreams()
	}
	return hasMore || awaitsStart && p.countPrivateBytes() < maxPrivateBytes
}

func (p *http2Protocol) pollStream(stream *stream, batch *batch) {
	output, loop := stream.poll(), p.connection.loop
	stream.progressTime = loop.now
	isEmptyEnd := stream.isDone && stream.pendingSize == 0
	if output.status != 0 {
		loop.headerBlock = p.encoder.appendHeader(loop.headerBlock[:0], output)
		batch.scratch = appendHeaderFrames(batch.scratch, stream.id, loop.headerBlock, isEmptyEnd)
	} else if isEmptyEnd {
		batch.scratch = appendFrameHeader(batch.scratch, 0, http2.FrameData, http2.FlagDataEndStream, stream.id)
	}
	if isEmptyEnd {
		p.completeStream(stream, batch)
	}
}

func appendHeaderFrames(buffer []byte, streamID uint32, block []byte, endsStream bool) []byte {
	frameType, flags := http2.FrameHeaders, http2.Flags(0)
	if endsStream {
		flags = http2.FlagHeadersEndStream
	}
	for ; len(block) > maxFramePayload; frameType, flags, block = http2.FrameContinuation, 0, block[maxFramePayload:] {
		buffer = append(appendFrameHeader(buffer, maxFramePayload, frameType, flags, streamID), block[:maxFramePayload]...)
	}
	return append(appendFrameHeader(buffer, len(block), frameType, flags|http2.FlagHeadersEndHeaders, streamID), block...)
}

// appendData sends as much of the pending body as the windows and batch allow (§6.9).
func (p *http2Protocol) appendData(stream *stream, batch *batch) {
	for {
		size := min(stream.pendingSize, stream.sendWindow, p.sendWindow, batch.room, maxFramePayload)
		if size <= 0 {
			return
		}
		var flags http2.Flags
		if stream.isDone && size == stream.pendingSize {
			flags = http2.FlagDataEndStream
		}
		batch.scratch = appendFrameHeader(batch.scratch, size, http2.FrameData, flags, stream.id)
		stream.moveBody(batch, size)
		stream.sendWindow, p.sendWindow, stream.progressTime = stream.sendWindow-size, p.sendWindow-size, p.connection.loop.now
		if flags != 0 {
			p.completeStream(stream, batch)
		}
	}
}

// completeStream follows END_STREAM, and stops a request body that is still being sent (§8.1).
func (p *http2Protocol) completeStream(stream *stream, batch *batch) {
	if stream.isReceiving {
		batch.scratch = appendIntegerFrame(batch.scratch, http2.FrameRSTStream, stream.id, uint32(http2.ErrCodeNo))
	}
	stream.finish()
}
