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
	// A read that takes slowReadDuration shows a queue on its link, and lowers that number.
	slowReadDuration = 2 * time.Second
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

// LargeRequest is a request of ReadAhead whose result can be far larger than the recent ones.
type LargeRequest interface {
	// EstimateSize returns the bytes to reserve for the result, or 0.
	EstimateSize() int
}

// ReadAhead iterates over the results of read for each of requests, in order, up to the first error.
// It calls read concurrently. read also returns the size of its result in bytes.
func ReadAhead[Request, Result any](
	ctx context.Context, requests iter.Seq2[Request, error], read func(context.Context, Request) (Result, int, error),
) iter.Seq2[Result, error] {
	type pendingRead struct {
		result             Result
		size, reservedSize int
		isSlow             bool
		err                error
	}
	return func(yield func(Result, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		var running sync.WaitGroup
		defer running.Wait()
		defer cancel()
		var window []chan pendingRead
		reservedBytes := 0
		// The window starts at one read and widens while parts are small.
		expectedSize, countLimit := MaxReadAheadBytes, 1
		yieldOldest := func() bool {
			oldest := <-window[0]
			window, expectedSize = window[1:], max(oldest.size, expectedSize*3/4)
			if reservedBytes -= oldest.reservedSize; oldest.isSlow {
				countLimit = max(min(countLimit, len(window)), 1)
			} else {
				countLimit = min(countLimit+1, maxReadAheadCount)
			}
			return yield(oldest.result, oldest.err) && oldest.err == nil
		}
		for request, err := range requests {
			reservedSize := 0
			if large, isLarge := any(request).(LargeRequest); isLarge && err == nil {
				reservedSize = large.EstimateSize()
			}
			reservedBytes += reservedSize
			done := make(chan pendingRead, 1)
			window = append(window, done)
			running.Go(func() {
				pending := pendingRead{reservedSize: reservedSize, err: err}
				if err == nil {
					startedAt := time.Now()
					pending.result, pending.size, pending.err = read(ctx, request)
					pending.isSlow = time.Since(startedAt) > slowReadDuration
				}
				done <- pending
			})
			if err != nil {
				break
			}
			for reservedBytes >= MaxReadAheadBytes || len(window) >= min(max(MaxReadAheadBytes/(expectedSize+1), 1), countLimit) {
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
