package httpserver

import (
	"encoding/binary"
	"errors"
	"strings"

	"golang.org/x/net/http2"
)

// frame is a received frame. payload aliases the input.
type frame struct {
	frameType http2.FrameType
	flags     http2.Flags
	streamID  uint32
	payload   []byte
}

// readUint31 reads a stream identifier or a window increment.
func readUint31(field []byte) uint32 { return binary.BigEndian.Uint32(field) & maxWindowSize }

func (p *http2Protocol) consume(input []byte) int {
	if !p.hasPreface {
		size := min(len(input), len(http2.ClientPreface))
		if !strings.HasPrefix(http2.ClientPreface, string(input[:size])) {
			p.goAway(http2.ErrCodeProtocol)
		}
		if p.hasPreface = size == len(http2.ClientPreface); !p.hasPreface {
			return 0
		}
		return size
	}
	if len(input) < frameHeaderSize {
		return 0
	}
	size := frameHeaderSize + int(binary.BigEndian.Uint32(input)>>8)
	if size > frameHeaderSize+maxFramePayload {
		p.goAway(http2.ErrCodeFrameSize)
		return 0
	}
	if len(input) < size {
		return 0
	}
	code := p.handleFrame(frame{http2.FrameType(input[3]), http2.Flags(input[4]), readUint31(input[5:]), input[frameHeaderSize:size]})
	if code == http2.ErrCodeNo && (p.overheadFrames > maxOverheadFrames || len(p.control) > maxControlBytes) {
		code = http2.ErrCodeEnhanceYourCalm
	}
	if code != http2.ErrCodeNo {
		p.goAway(code)
	}
	return size
}

// handleFrame returns the code of a connection error, or ErrCodeNo. So do the
// methods that it calls.
func (p *http2Protocol) handleFrame(received frame) http2.ErrCode {
	isContinuation := received.frameType == http2.FrameContinuation
	if !p.hasSettings && received.frameType != http2.FrameSettings ||
		isContinuation != p.header.isOpen || isContinuation && received.streamID != p.header.streamID {
		return http2.ErrCodeProtocol
	}
	// A stream that the client has not opened is idle (§5.1). So is stream 0.
	isIdle := received.streamID > p.lastStreamID || received.streamID%2 == 0
	switch received.frameType {
	case http2.FrameHeaders:
		return p.handleHeaders(received)
	case http2.FrameWindowUpdate:
		return p.handleWindowUpdate(received, isIdle)
	}
	p.overheadFrames++
	switch received.frameType {
	case http2.FrameContinuation:
		return p.handleFragment(received)
	case http2.FrameData:
		return p.handleData(received, isIdle)
	case http2.FrameSettings:
		return p.handleSettings(received)
	case http2.FrameRSTStream:
		code := checkFrame(len(received.payload) == 4, !isIdle)
		if code == http2.ErrCodeNo {
			p.cancelStream(received.streamID)
		}
		return code
	case http2.FramePing:
		code := checkFrame(len(received.payload) == 8, received.streamID == 0)
		if code == http2.ErrCodeNo && !received.flags.Has(http2.FlagPingAck) {
			p.control = append(appendFrameHeader(p.control, 8, http2.FramePing, http2.FlagPingAck, 0), received.payload...)
		}
		return code
	case http2.FramePriority:
		// The handler's urgency replaces the client's priorities.
		isSizeValid := len(received.payload) == 5
		return checkFrame(isSizeValid, received.streamID != 0 && (!isSizeValid || readUint31(received.payload) != received.streamID))
	case http2.FrameGoAway:
		return checkFrame(len(received.payload) >= 8, received.streamID == 0)
	case http2.FramePushPromise:
		return http2.ErrCodeProtocol
	}
	return http2.ErrCodeNo
}

func checkFrame(isSizeValid, isStreamValid bool) http2.ErrCode {
	switch {
	case !isStreamValid:
		return http2.ErrCodeProtocol
	case !isSizeValid:
		return http2.ErrCodeFrameSize
	}
	return http2.ErrCodeNo
}

// removePadding returns the payload of a DATA or HEADERS frame without padding.
func removePadding(received frame) (payload []byte, isValid bool) {
	payload = received.payload
	if !received.flags.Has(http2.FlagDataPadded) {
		return payload, true
	}
	if len(payload) == 0 || int(payload[0]) >= len(payload) {
		return nil, false
	}
	return payload[1 : len(payload)-int(payload[0])], true
}

// handleData discards a request body. It reopens only the connection's window,
// which limits each body to the initial window of its stream.
func (p *http2Protocol) handleData(received frame, isIdle bool) http2.ErrCode {
	body, isValid := removePadding(received)
	if isIdle || !isValid {
		return http2.ErrCodeProtocol
	}
	if size := len(received.payload); size > 0 {
		p.control = appendIntegerFrame(p.control, http2.FrameWindowUpdate, 0, uint32(size))
	}
	stream := p.findStream(received.streamID)
	switch {
	case stream == nil || !stream.isReceiving:
		p.resetStream(received.streamID, http2.ErrCodeStreamClosed)
	case len(received.payload) > int(stream.receiveWindow):
		p.resetStream(stream.id, http2.ErrCodeFlowControl)
	default:
		stream.receiveWindow, stream.receivedSize = stream.receiveWindow-int32(len(received.payload)), stream.receivedSize+int32(len(body))
		p.checkBody(stream, received.flags.Has(http2.FlagDataEndStream))
	}
	return http2.ErrCodeNo
}

// checkBody compares the body so far with its declared length (§8.1.1). It
// starts the response at the body's end, or when no further frame may fit the window.
func (p *http2Protocol) checkBody(stream *stream, isEnd bool) {
	if size := int64(stream.receivedSize); stream.contentLength != noContentLength && (size > stream.contentLength || isEnd && size < stream.contentLength) {
		p.resetStream(stream.id, http2.ErrCodeProtocol)
		return
	}
	if stream.isReceiving = !isEnd; stream.awaitsBody && (isEnd || stream.receiveWindow < maxFramePayload) {
		stream.awaitsBody, stream.needsPoll = false, true
	}
}

func (p *http2Protocol) handleWindowUpdate(received frame, isIdle bool) http2.ErrCode {
	if code := checkFrame(len(received.payload) == 4, received.streamID == 0 || !isIdle); code != http2.ErrCodeNo {
		return code
	}
	increment := int(readUint31(received.payload))
	if received.streamID == 0 {
		return growWindow(&p.sendWindow, increment)
	}
	if stream := p.findStream(received.streamID); stream != nil {
		if code := growWindow(&stream.sendWindow, increment); code != http2.ErrCodeNo {
			p.resetStream(stream.id, code)
		}
	}
	return http2.ErrCodeNo
}

func growWindow(window *int, increment int) http2.ErrCode {
	switch {
	case increment == 0:
		return http2.ErrCodeProtocol
	case int64(*window)+int64(increment) > maxWindowSize:
		return http2.ErrCodeFlowControl
	}
	*window += increment
	return http2.ErrCodeNo
}

func (p *http2Protocol) handleSettings(received frame) http2.ErrCode {
	const settingSize = 6
	isAcknowledgement, payload := received.flags.Has(http2.FlagSettingsAck), received.payload
	code := checkFrame(len(payload)%settingSize == 0 && (!isAcknowledgement || len(payload) == 0), received.streamID == 0)
	if code != http2.ErrCodeNo || isAcknowledgement {
		return code
	}
	for ; len(payload) > 0 && code == http2.ErrCodeNo; payload = payload[settingSize:] {
		code = p.applySetting(http2.Setting{ID: http2.SettingID(binary.BigEndian.Uint16(payload)), Val: binary.BigEndian.Uint32(payload[2:])})
	}
	if code == http2.ErrCodeNo {
		p.hasSettings, p.control = true, appendFrameHeader(p.control, 0, http2.FrameSettings, http2.FlagSettingsAck, 0)
	}
	return code
}

func (p *http2Protocol) applySetting(setting http2.Setting) http2.ErrCode {
	if code, isInvalid := errors.AsType[http2.ConnectionError](setting.Valid()); isInvalid {
		return http2.ErrCode(code)
	}
	switch setting.ID {
	case http2.SettingHeaderTableSize:
		p.encoder.setTableLimit(setting.Val)
	case http2.SettingInitialWindowSize:
		// Open windows change by the difference, and may become negative (§6.9.2).
		change := int(setting.Val) - p.streamWindow
		p.streamWindow = int(setting.Val)
		for _, stream := range p.streams {
			if change != 0 && growWindow(&stream.sendWindow, change) != http2.ErrCodeNo {
				return http2.ErrCodeFlowControl
			}
		}
	}
	return http2.ErrCodeNo
}
