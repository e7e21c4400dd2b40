package scan

import (
	"bytes"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/gzip"
)

const maxPlaylistSize = 16 << 20

// DecodedPlaylist is a playlist with its text. Viewers share it, so it must not be modified.
type DecodedPlaylist struct {
	Playlist
	Text []byte
	// body is the response body, which is Text unless isGzip.
	body   []byte
	isGzip bool
}

// recentPlaylists is indexed by a hash of the body. All viewers of a track receive
// the same body within milliseconds, so a process with many decodes it once.
var recentPlaylists [128]atomic.Pointer[DecodedPlaylist]

// decompressor is pooled, since a gzip reader holds a 32 kB window.
type decompressor struct {
	source bytes.Reader
	reader gzip.Reader
	text   bytes.Buffer
}

var decompressors = sync.Pool{New: func() any { return new(decompressor) }}

// DecodePlaylist returns the playlist in a response body, which it does not retain.
func DecodePlaylist(body []byte, isGzip bool) (*DecodedPlaylist, error) {
	slot := &recentPlaylists[xxhash.Sum64(body)%uint64(len(recentPlaylists))]
	if known := slot.Load(); known != nil && known.isGzip == isGzip && bytes.Equal(known.body, body) {
		return known, nil
	}
	const usualPartCount = 24
	decoded := &DecodedPlaylist{Playlist: Playlist{Parts: make([]Part, 0, usualPartCount)}, body: bytes.Clone(body), isGzip: isGzip}
	var err error
	if decoded.Text = decoded.body; isGzip {
		if decoded.Text, err = decompress(body); err != nil {
			return nil, fmt.Errorf("decompress a %d-byte playlist: %w", len(body), err)
		}
	}
	if err := decoded.Parse(decoded.Text); err != nil {
		return nil, err
	}
	slot.Store(decoded)
	return decoded, nil
}

func decompress(body []byte) ([]byte, error) {
	state := decompressors.Get().(*decompressor)
	defer decompressors.Put(state)
	state.source.Reset(body)
	state.text.Reset()
	if err := state.reader.Reset(&state.source); err != nil {
		return nil, err
	}
	_, err := state.text.ReadFrom(io.LimitReader(&state.reader, maxPlaylistSize))
	return bytes.Clone(state.text.Bytes()), err
}
