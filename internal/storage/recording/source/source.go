// Package source is the input of an export: the saved parts of a channel, and the range to read.
package source

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"sync"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/replica"
)

// KeyframeSearchWindow is how far before Range.From an export looks for a keyframe.
const KeyframeSearchWindow = 12 * time.Second

// Reading ahead hides the round trip to a distant replica. The number of reads
// in flight follows from MaxReadAheadBytes and the size of the recent parts.
const (
	MaxReadAheadBytes = 4 << 20
	maxReadAheadCount = 32
)

var (
	// ErrEmpty reports a range without saved media.
	ErrEmpty = errors.New("no saved media")
	// ErrRemoved reports an entry of the plan that no longer exists, so that it is unknown which of its parts were saved.
	ErrRemoved = fmt.Errorf("%w: media of the range has expired or was deleted during the export", replica.ErrUnknown)
)

// PartReader reads slots, with the errors of replica.Reader.
type PartReader interface {
	ReadPart(ctx context.Context, key media.PartKey) ([]byte, error)
}

// Store reads saved parts. *replica.Reader implements it.
type Store interface {
	PartReader
	ScanIndex(ctx context.Context, channel string, from, to time.Time) iter.Seq2[*media.IndexRecord, error]
}

// Range selects media by capture time. A zero From or To is no limit.
type Range struct {
	Channel  string
	From, To time.Time
	// Rendition is a video track, or media.TrackAudio for audio alone.
	Rendition media.Track
}

// Part is the content of a slot. Payload is nil if the slot is empty.
type Part struct {
	Payload []byte
	// IsSaved is false for a part that has the host's frames, but no URL.
	IsSaved bool
}

// ReadPart returns the part at key, or ErrRemoved.
func ReadPart(ctx context.Context, store PartReader, key media.PartKey) (Part, error) {
	payload, err := store.ReadPart(ctx, key)
	if errors.Is(err, replica.ErrRemoved) {
		return Part{}, fmt.Errorf("read part %s: %w", key, ErrRemoved)
	} else if err != nil && !errors.Is(err, replica.ErrAbsent) {
		return Part{}, fmt.Errorf("read part %s: %w", key, err)
	}
	return Part{Payload: payload, IsSaved: err == nil}, nil
}

// ReadAhead iterates over the results of read for each of requests, in order, up to the first error.
// It calls read concurrently. read also returns the size of its result in bytes.
func ReadAhead[Request, Result any](
	ctx context.Context, requests iter.Seq2[Request, error], read func(context.Context, Request) (Result, int, error),
) iter.Seq2[Result, error] {
	type pendingRead struct {
		result Result
		size   int
		err    error
	}
	return func(yield func(Result, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		var running sync.WaitGroup
		defer running.Wait()
		defer cancel()
		var window []chan pendingRead
		// The window starts at one read and widens while parts are small.
		expectedSize := MaxReadAheadBytes
		yieldOldest := func() bool {
			oldest := <-window[0]
			window, expectedSize = window[1:], max(oldest.size, expectedSize*3/4)
			return yield(oldest.result, oldest.err) && oldest.err == nil
		}
		for request, err := range requests {
			done := make(chan pendingRead, 1)
			window = append(window, done)
			running.Go(func() {
				pending := pendingRead{err: err}
				if err == nil {
					pending.result, pending.size, pending.err = read(ctx, request)
				}
				done <- pending
			})
			if err != nil {
				break
			}
			for len(window) >= min(max(MaxReadAheadBytes/(expectedSize+1), 1), maxReadAheadCount) {
				if !yieldOldest() {
					return
				}
			}
		}
		for len(window) > 0 && yieldOldest() {
		}
	}
}

// ListRequests adapts a slice for ReadAhead.
func ListRequests[Request any](requests []Request) iter.Seq2[Request, error] {
	return func(yield func(Request, error) bool) {
		for _, request := range requests {
			if !yield(request, nil) {
				return
			}
		}
	}
}
