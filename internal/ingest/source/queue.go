package source

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sobel-market/livedge/internal/media/bitstream"
)

const (
	// queueLength covers a pause of the reader of about 2 s. Writers block beyond it.
	queueLength = 256
	// declarationTimeout is how long the first packet waits for the configuration of every track.
	declarationTimeout = time.Second
)

// Queue passes packets from a protocol's goroutines to ReadPacket. Video must have start codes, and audio ADTS headers.
//
// The configurations that precede the first frame order the renditions, and a later track is a discontinuity.
// With several tracks, a Queue therefore holds the first packets, and puts each track's configuration before them.
type Queue struct {
	results    chan result
	trackCount atomic.Int32
	finishOnce sync.Once
	// finished is closed after finalError is set.
	finished   chan struct{}
	finalError error

	// Only ReadPacket uses hasStarted and held.
	hasStarted bool
	held       []result
}

type result struct {
	packet Packet
	err    error
}

// NewQueue returns an empty Queue.
func NewQueue() *Queue {
	return &Queue{results: make(chan result, queueLength), finished: make(chan struct{})}
}

// ExpectTracks sets the number of audio and video tracks. It has no effect after the first packet.
func (q *Queue) ExpectTracks(count int) { q.trackCount.Store(int32(count)) }

// WritePacket appends packet, unless the queue has finished.
func (q *Queue) WritePacket(packet Packet) { q.write(result{packet: packet}) }

// ReportMalformed appends a MalformedError, unless the queue has finished.
func (q *Queue) ReportMalformed(isVideo bool, cause error) {
	q.write(result{err: MalformedError{IsVideo: isVideo, Err: cause}})
}

func (q *Queue) write(next result) {
	select {
	case q.results <- next:
	case <-q.finished:
	}
}

// Finish makes ReadPacket return err after the queued packets. Only the first call has an effect.
func (q *Queue) Finish(err error) {
	q.finishOnce.Do(func() {
		q.finalError = err
		close(q.finished)
	})
}

// ReadPacket implements Connection.
func (q *Queue) ReadPacket() (Packet, error) {
	if len(q.held) == 0 {
		first, isAvailable := q.receive(nil)
		if !isAvailable {
			return Packet{}, q.finalError
		} else if q.hasStarted || q.trackCount.Load() < 2 {
			q.hasStarted = true
			return first.packet, first.err
		}
		q.hasStarted, q.held = true, q.declareTracks(first)
	}
	next := q.held[0]
	q.held = q.held[1:]
	return next.packet, next.err
}

func (q *Queue) receive(timeout <-chan time.Time) (next result, isAvailable bool) {
	select {
	case next = <-q.results:
		return next, true
	case <-timeout:
	case <-q.finished:
		if len(q.results) > 0 {
			return <-q.results, true
		}
	}
	return next, false
}

func (q *Queue) declareTracks(first result) []result {
	var configs, held []result
	timeout := time.After(declarationTimeout)
	for next, isAvailable := first, true; isAvailable; next, isAvailable = q.receive(timeout) {
		held = append(held, next)
		config := next.packet
		if slices.ContainsFunc(configs, func(other result) bool {
			return other.packet.IsVideo == config.IsVideo && other.packet.TrackID == config.TrackID
		}) {
			continue
		}
		config.IsConfig, config.ArrivedAt = true, first.packet.ArrivedAt
		if config.Data = extractConfig(config); len(config.Data) > 0 {
			configs = append(configs, result{packet: config})
		}
		if len(configs) == int(q.trackCount.Load()) {
			break
		}
	}
	return append(configs, held...)
}

// extractConfig returns nil if packet states no configuration.
func extractConfig(packet Packet) (sets []byte) {
	if !packet.IsVideo {
		if !bitstream.HasADTSHeader(packet.Data) {
			return nil
		}
		return bitstream.ReadADTSConfig(packet.Data)
	}
	for unit := range bytes.SplitSeq(packet.Data, []byte{0, 0, 1}) {
		if unit = bytes.TrimRight(unit, "\x00"); len(unit) > 0 && bitstream.IsParameterSet(unit) {
			sets = append(append(sets, 0, 0, 0, 1), unit...)
		}
	}
	return sets
}
