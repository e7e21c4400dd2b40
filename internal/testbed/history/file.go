package history

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/wire"
)

const (
	// magic starts a history file and holds the format's version. A zstd stream of
	// length-prefixed blocks follows: a header, blocks of events, an empty block
	// and a trailer.
	magic        = "livedge history 3\n"
	maxBlockSize = 256 << 20
	// A session writes a block once a second. One lock for each event made the
	// generator lag (journal/load-generator.md).
	blockInterval = time.Second
	queuedBlocks  = 1 << 16
)

// Writer is a Recorder that appends to a file and passes each event on.
type Writer struct {
	next   Recorder
	blocks chan []byte
	result chan error
}

// Create starts a history file with header. The caller must call Close.
func Create(path string, header []byte, next Recorder) (*Writer, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	w := &Writer{next: next, blocks: make(chan []byte, queuedBlocks), result: make(chan error, 1)}
	w.blocks <- header
	go func() { w.result <- errors.Join(writeBlocks(file, w.blocks), file.Close()) }()
	return w, nil
}

// writeBlocks takes every block even after an error, so that no sender blocks.
func writeBlocks(file io.Writer, blocks <-chan []byte) error {
	_, err := io.WriteString(file, magic)
	compressor, _ := zstd.NewWriter(file, zstd.WithEncoderLevel(zstd.SpeedFastest)) // Only an invalid option fails.
	var framed []byte
	for block := range blocks {
		if framed = wire.AppendBytes(framed[:0], block); err == nil {
			_, err = compressor.Write(framed)
		}
	}
	return errors.Join(err, compressor.Close())
}

// Record implements Recorder.
func (w *Writer) Record(event *Event) {
	encoder := codec{buffer: make([]byte, 0, 128)}
	encoder.codeEvent(event)
	w.blocks <- encoder.buffer
	w.next.Record(event)
}

// NewSession implements Recorder.
func (w *Writer) NewSession() func(*Event) {
	record, encoder, writtenAt := w.next.NewSession(), codec{}, time.Duration(0)
	return func(event *Event) {
		encoder.codeEvent(event)
		if event.Kind == KindLeave || event.Time-writtenAt >= blockInterval {
			w.blocks <- encoder.buffer
			encoder.buffer, writtenAt = make([]byte, 0, len(encoder.buffer)*5/4), event.Time
		}
		record(event)
	}
}

// Close ends the file with trailer and returns the first error of any write.
func (w *Writer) Close(trailer []byte) error {
	w.blocks <- nil
	w.blocks <- trailer
	close(w.blocks)
	return <-w.result
}

// Replay passes the events of the file at path to the Recorder that open
// returns for its header, and returns its trailer.
func Replay(path string, open func(header []byte) (Recorder, error)) (trailer []byte, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if trailer, err = replay(file, open); err != nil {
		return nil, fmt.Errorf("read history %s: %w", path, err)
	}
	return trailer, nil
}

func replay(file io.ReadSeeker, open func(header []byte) (Recorder, error)) ([]byte, error) {
	prefix := make([]byte, len(magic))
	if size, err := io.ReadFull(file, prefix); err != nil || string(prefix) != magic {
		return nil, fmt.Errorf("the file starts with %q, expected %q", prefix[:size], magic)
	}
	decompressor, err := zstd.NewReader(file)
	if err != nil {
		return nil, err
	}
	defer decompressor.Close()
	// The checksum is at the end, and no damaged event may reach the recorder.
	if _, err := io.Copy(io.Discard, decompressor); err != nil {
		return nil, fmt.Errorf("the file is truncated or corrupt: %w", err)
	}
	if _, err := file.Seek(int64(len(magic)), io.SeekStart); err != nil {
		return nil, err
	}
	if err := decompressor.Reset(file); err != nil {
		return nil, err
	}
	input := bufio.NewReader(decompressor)
	header, err := readBlock(input)
	if err != nil {
		return nil, err
	}
	recorder, err := open(header)
	if err != nil {
		return nil, err
	}
	sessions := map[uint64]func(*Event){}
	for {
		block, err := readBlock(input)
		if err != nil {
			return nil, err
		}
		if len(block) == 0 {
			return readBlock(input)
		}
		if err := replayBlock(block, recorder, sessions); err != nil {
			return nil, err
		}
	}
}

func readBlock(input *bufio.Reader) (block []byte, err error) {
	size, err := binary.ReadUvarint(input)
	if size > maxBlockSize {
		return nil, fmt.Errorf("block size %d exceeds %d", size, maxBlockSize)
	}
	if err == nil {
		block = make([]byte, size)
		_, err = io.ReadFull(input, block)
	}
	if err != nil {
		return nil, fmt.Errorf("the file is truncated or corrupt: %w", err)
	}
	return block, nil
}

func replayBlock(block []byte, recorder Recorder, sessions map[uint64]func(*Event)) error {
	var event Event
	for reader := wire.NewReader(block); reader.Len() > 0; {
		event = Event{}
		(&codec{reader: &reader}).codeEvent(&event)
		if event.Kind == KindJoin {
			sessions[event.Viewer] = recorder.NewSession()
		}
		switch record := sessions[event.Viewer]; {
		case reader.Err() != nil:
			return reader.Err()
		case int(event.Track) >= media.TrackCount:
			return fmt.Errorf("track %d must be less than %d", event.Track, media.TrackCount)
		case event.Kind >= KindEntry:
			recorder.Record(&event)
		case record == nil:
			return fmt.Errorf("an event belongs to viewer %d, who has not joined", event.Viewer)
		default:
			record(&event)
		}
		if event.Kind == KindLeave {
			delete(sessions, event.Viewer)
		}
	}
	return nil
}
