package history

import (
	"bufio"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// magic starts a history file and holds the format's version. A zstd stream of
// gob values follows: a header, the events, an empty event and a trailer.
const magic = "livedge history 1\n"

// Writer is a Recorder that appends to a file and passes each event on.
type Writer struct {
	next       Recorder
	file       *os.File
	compressor *zstd.Encoder

	mutex   sync.Mutex
	buffer  *bufio.Writer
	encoder *gob.Encoder
	err     error
}

// Create starts a history file with header. The caller must call Close.
func Create(path string, header []byte, next Recorder) (*Writer, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	w := &Writer{next: next, file: file}
	_, w.err = file.WriteString(magic)
	w.compressor, _ = zstd.NewWriter(file, zstd.WithEncoderLevel(zstd.SpeedFastest)) // Only an invalid option fails.
	w.buffer = bufio.NewWriterSize(w.compressor, 1<<16)
	w.encoder = gob.NewEncoder(w.buffer)
	w.encode(header)
	return w, nil
}

func (w *Writer) encode(value any) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.err == nil {
		w.err = w.encoder.Encode(value)
	}
}

// Record implements Recorder.
func (w *Writer) Record(event *Event) {
	w.encode(event)
	w.next.Record(event)
}

// NewSession implements Recorder.
func (w *Writer) NewSession() func(*Event) {
	record := w.next.NewSession()
	return func(event *Event) {
		w.encode(event)
		record(event)
	}
}

// Close ends the file with trailer and returns the first error of any write.
func (w *Writer) Close(trailer []byte) error {
	w.encode(&Event{})
	w.encode(trailer)
	return errors.Join(w.err, w.buffer.Flush(), w.compressor.Close(), w.file.Close())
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

func replay(file io.Reader, open func(header []byte) (Recorder, error)) ([]byte, error) {
	prefix := make([]byte, len(magic))
	if _, err := io.ReadFull(file, prefix); err != nil || string(prefix) != magic {
		return nil, fmt.Errorf("the file starts with %q, expected %q", prefix, magic)
	}
	decompressor, err := zstd.NewReader(file)
	if err != nil {
		return nil, err
	}
	defer decompressor.Close()
	decoder := gob.NewDecoder(decompressor)
	var header, trailer []byte
	if err := decoder.Decode(&header); err != nil {
		return nil, fmt.Errorf("header: %w", err)
	}
	recorder, err := open(header)
	if err != nil {
		return nil, err
	}
	sessions := map[uint64]func(*Event){}
	for eventCount := 0; ; eventCount++ {
		var event Event
		if err := decoder.Decode(&event); err != nil {
			return nil, fmt.Errorf("truncated or corrupt after %d events: %w", eventCount, err)
		}
		if event.Kind == KindJoin {
			sessions[event.Viewer] = recorder.NewSession()
		}
		switch record := sessions[event.Viewer]; {
		case event.Kind == 0:
			err := decoder.Decode(&trailer)
			return trailer, err
		case event.Kind >= KindEntry:
			recorder.Record(&event)
		case record == nil:
			return nil, fmt.Errorf("event %d belongs to viewer %d, who has not joined", eventCount, event.Viewer)
		default:
			record(&event)
		}
		if event.Kind == KindLeave {
			delete(sessions, event.Viewer)
		}
	}
}
