package transport

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"slices"

	"github.com/sobel-market/livedge/internal/wire"
)

// runUntilError runs one of a connection's two loops and closes the connection when it ends.
func (l *link) runUntilError(open *connection, loop func(*connection) error) {
	err := loop(open)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if open.closed || err == nil {
		return
	}
	l.transport.logger.Debug("peer connection closed", "peer", l.name, "lane", open.lane, "error", err)
	now := l.transport.clock.Monotonic()
	if open.dialed && now-open.establishedAt < freshConnectionAge {
		// A TLS 1.3 client learns only here that the server rejected its certificate.
		l.dials[open.lane].fail(now)
	}
	l.closeConnection(open)
	if l.control == nil && l.detector.isWatched(now) {
		l.startDial(laneControl, now)
	}
}

func (l *link) readFrames(open *connection) error {
	for index := uint64(0); ; {
		next, err := readFrame(open.reader)
		if err != nil {
			return err
		}
		size := next.size()
		l.receivedBytes.Add(uint64(size))
		l.transport.metrics.receivedBytes[open.lane].Add(uint64(size))
		if open.lane == laneControl && next.kind >= kindDiscontinuity {
			err = l.deliverInOrder(open, index, next)
			index++
		} else {
			err = l.dispatch(open, next)
		}
		if err != nil {
			return err
		}
	}
}

// deliverInOrder dispatches the frame numbered index of control if it is the
// next one. Only kindDiscontinuity and higher kinds are numbered. Whichever of a frame and its duplicate arrives first is delivered.
func (l *link) deliverInOrder(control *connection, index uint64, next frame) error {
	control.deliveryMutex.Lock()
	defer control.deliveryMutex.Unlock()
	if index != control.deliveredFrames {
		return nil
	}
	control.deliveredFrames++
	return l.dispatch(control, next)
}

// handleDuplicate delivers a copy of a batch of a control connection.
func (l *link) handleDuplicate(duplicate frame) error {
	fields := wire.NewReader(duplicate.header)
	connectionID, index := fields.ReadUvarint(), fields.ReadUvarint()
	l.mutex.Lock()
	position := slices.IndexFunc(l.connections, func(open *connection) bool { return open.id == connectionID && open.lane == laneControl })
	if position < 0 || fields.Err() != nil {
		l.mutex.Unlock()
		return fields.Err()
	}
	control := l.connections[position]
	l.mutex.Unlock()
	for reader := bufio.NewReaderSize(bytes.NewReader(duplicate.payload), 16); ; index++ {
		next, err := readFrame(reader)
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil {
			err = l.deliverInOrder(control, index, next)
		}
		if err != nil {
			return err
		}
	}
}

// dispatch handles a frame that arrived on open. An error closes the connection.
func (l *link) dispatch(open *connection, received frame) error {
	now := l.transport.clock.Monotonic()
	switch {
	case received.kind >= kindRequest:
		l.usedAt.Store(int64(now))
		l.transport.deliver(l.name, received)
		return nil
	case received.kind == kindHeartbeat:
		return nil
	case received.kind == kindDuplicate && open.lane == laneDuplicate:
		return l.handleDuplicate(received)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if open.closed {
		return nil
	}
	fields := wire.NewReader(received.header)
	switch received.kind {
	case kindHello:
		greeting, err := decodeHello(received)
		if err != nil {
			return err
		}
		l.handleHello(open, greeting, now)
	case kindPing:
		l.handlePing(&fields, now)
	case kindPong:
		l.handlePong(&fields, now)
	case kindProbe:
		result := encodeFields(fields.ReadUvarint(), fields.ReadUvarint(), encodeDuration(now))
		l.sendUrgent(frame{kind: kindProbeResult, header: result})
	case kindProbeResult:
		l.handleProbeResult(&fields)
	case kindDiscontinuity:
		l.session = l.transport.sequence.Add(1)
	}
	return fields.Err()
}
