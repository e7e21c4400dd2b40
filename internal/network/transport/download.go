package transport

import (
	"context"
	"fmt"
	"time"

	"github.com/sobel-market/livedge/internal/protocol/wire"
)

const (
	// methodReadChunk returns a range of a response that is stored for the caller.
	methodReadChunk = "transport.read_chunk"
	// The chunk size adapts between these bounds, so that a chunk takes about
	// targetChunkDuration. A response of up to minChunkBytes is one message.
	minChunkBytes       = 64 << 10
	maxChunkBytes       = 4 << 20
	targetChunkDuration = time.Second
	// chunkTimeout bounds the transfer of one chunk, and how long a stored response waits for the next read.
	chunkTimeout = 30 * time.Second
)

// Download is Call for a response of any size on a link of any speed. A large
// response arrives in chunks, and handlerTimeout bounds only the wait for its start.
func Download[Request, Response any](ctx context.Context, t *Transport, peer, method string, request Request, handlerTimeout time.Duration) (Response, error) {
	return exchangeJSON[Response](peer, method, request, func(body []byte) ([]byte, error) {
		handlerCtx, cancel := context.WithTimeout(ctx, handlerTimeout)
		defer cancel()
		return t.readChunks(ctx, peer, t.sendCall(handlerCtx, peer, method, body, Control, true), func() {})
	})
}

// DownloadBytes is Download for raw payloads. It calls onProgress before it reads each chunk of a large response.
func DownloadBytes(ctx context.Context, t *Transport, peer, method string, request []byte, onProgress func()) ([]byte, error) {
	return t.readChunks(ctx, peer, t.sendCall(ctx, peer, method, request, Bulk, true), onProgress)
}

// readChunks returns the response that result has or names.
func (t *Transport) readChunks(ctx context.Context, peer string, result callResult, onProgress func()) (body []byte, err error) {
	if result.err != nil || !result.isStored {
		return result.body, result.err
	}
	fields := wire.NewReader(result.body)
	id, size := fields.ReadUvarint(), fields.ReadUvarint()
	for chunkBytes := uint64(minChunkBytes); uint64(len(body)) < size; {
		onProgress()
		startedAt := time.Now()
		chunkCtx, cancel := context.WithTimeout(ctx, chunkTimeout)
		chunk, err := CallBytes(chunkCtx, t, peer, methodReadChunk, encodeFields(id, uint64(len(body)), chunkBytes))
		cancel()
		if err != nil {
			return nil, err
		}
		if body = append(body, chunk...); time.Since(startedAt) < targetChunkDuration {
			chunkBytes = min(2*chunkBytes, maxChunkBytes)
		} else {
			chunkBytes = max(chunkBytes/2, minChunkBytes)
		}
	}
	return body, nil
}

type storedResponse struct {
	body   []byte
	expiry *time.Timer
}

func (s *callServer) storeResponse(key callKey, body []byte) {
	s.responses.Store(key, storedResponse{body, time.AfterFunc(chunkTimeout, func() { s.responses.Delete(key) })})
}

func (s *callServer) handleReadChunk(_ context.Context, from string, request []byte) ([]byte, error) {
	fields := wire.NewReader(request)
	key, offset, length := callKey{from, fields.ReadUvarint()}, fields.ReadUvarint(), fields.ReadUvarint()
	stored, _ := s.responses.Load(key)
	response, _ := stored.(storedResponse)
	if fields.Err() != nil || offset >= uint64(len(response.body)) {
		return nil, fmt.Errorf("call %d has no stored response with offset %d", key.id, offset)
	}
	remainder := response.body[offset:]
	if length < uint64(len(remainder)) {
		response.expiry.Reset(chunkTimeout)
		return remainder[:length], nil
	}
	response.expiry.Reset(0)
	return remainder, nil
}
