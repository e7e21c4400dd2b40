package pki

import (
	"bytes"
	"log/slog"
	"os"
	"slices"
	"sync"
	"time"
	"weak"
)

// reloadInterval is the time between two reads of the same files.
const reloadInterval = time.Second

// Reloader holds a value parsed from files and parses it again when their
// content changes. It keeps the last valid value while the files are
// unreadable or invalid, as they are halfway through replacing a key pair.
type Reloader[T any] struct {
	paths []string
	parse func(contents [][]byte) (T, error)

	mutex     sync.Mutex // guards the fields below
	checkedAt time.Time
	contents  [][]byte
	value     T
	lastErr   error
}

// NewReloader reads paths and passes their contents, in order, to parse.
func NewReloader[T any](parse func(contents [][]byte) (T, error), paths ...string) (*Reloader[T], error) {
	reloader := &Reloader[T]{paths: paths, parse: parse}
	if err := reloader.load(); err != nil {
		return nil, err
	}
	pollFiles(weak.Make(reloader))
	return reloader, nil
}

// pollFiles reloads until the Reloader is garbage. Without it, the last valid value
// of a Reloader that is rarely used could be one that was replaced long ago.
func pollFiles[T any](pointer weak.Pointer[Reloader[T]]) {
	time.AfterFunc(reloadInterval, func() {
		if reloader := pointer.Value(); reloader != nil {
			reloader.mutex.Lock()
			defer reloader.mutex.Unlock()
			reloader.reload()
			pollFiles(pointer)
		}
	})
}

// Get returns the value, which lags the files by at most a second.
func (r *Reloader[T]) Get() T {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if time.Since(r.checkedAt) >= reloadInterval {
		r.reload()
	}
	return r.value
}

func (r *Reloader[T]) reload() {
	err := r.load()
	if err != nil && (r.lastErr == nil || r.lastErr.Error() != err.Error()) {
		slog.Warn("reload failed; the previous content stays in use", "files", r.paths, "error", err)
	}
	r.lastErr = err
}

func (r *Reloader[T]) load() error {
	r.checkedAt = time.Now()
	contents := make([][]byte, len(r.paths))
	for index, path := range r.paths {
		var err error
		if contents[index], err = os.ReadFile(path); err != nil {
			return err
		}
	}
	if slices.EqualFunc(contents, r.contents, bytes.Equal) {
		return nil
	}
	r.contents = contents
	value, err := r.parse(contents)
	if err == nil {
		r.value = value
	}
	return err
}
