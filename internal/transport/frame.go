package transport

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"time"

	"github.com/sobel-market/livedge/internal/wire"
)

// protocolName is negotiated by ALPN and carries the wire format's version.
const protocolName = "livedge-link/1"

// The kinds that this package handles. docs/links.md specifies their fields.
const (
	kindHello Kind = iota + 1
	kindPing
	kindPong
	kindHeartbeat
	kindProbe
	kindProbeResult
	kindDuplicate
	kindDiscontinuity
	kindRequest
	kindResponse
	kindCancel
)

// lane is the purpose of a connection. Only laneControl and lanePing carry frames in both directions.
type lane uint8

const (
	laneControl lane = iota
	// laneDuplicate repeats the frames of laneControl, and lanePing only its
	// pings and their answers. lanePing is so sparse that few of its frames wait
	// for a retransmission, so their delay is that of the path's queues.
	laneDuplicate
	lanePing
	laneVideo
	laneBulk
	laneCount
)

// frame is a Message on the wire: kind, two varint lengths, header, payload.
type frame struct {
	kind            Kind
	header, payload []byte
}

// appendPrefix appends everything but the payload.
func (f frame) appendPrefix(buffer []byte) []byte {
	buffer = binary.AppendUvarint(append(buffer, byte(f.kind)), uint64(len(f.header)))
	return append(binary.AppendUvarint(buffer, uint64(len(f.payload))), f.header...)
}

func (f frame) appendTo(buffer []byte) []byte { return append(f.appendPrefix(buffer), f.payload...) }

func (f frame) size() int {
	var scratch [2 * binary.MaxVarintLen64]byte
	lengths := binary.AppendUvarint(binary.AppendUvarint(scratch[:0], uint64(len(f.header))), uint64(len(f.payload)))
	return 1 + len(lengths) + len(f.header) + len(f.payload)
}

func readFrame(reader *bufio.Reader) (frame, error) {
	kind, err := reader.ReadByte()
	if err != nil {
		return frame{}, err
	}
	headerSize, err := binary.ReadUvarint(reader)
	if err != nil {
		return frame{}, err
	}
	payloadSize, err := binary.ReadUvarint(reader)
	if err != nil {
		return frame{}, err
	}
	if headerSize > MaxMessageBytes || payloadSize > MaxMessageBytes-headerSize {
		return frame{}, fmt.Errorf("frame with %d header and %d payload bytes exceeds the limit %d", headerSize, payloadSize, MaxMessageBytes)
	}
	content := make([]byte, headerSize+payloadSize)
	_, err = io.ReadFull(reader, content)
	return frame{Kind(kind), content[:headerSize:headerSize], content[headerSize:]}, err
}

// encodeFields returns the header of an internal frame: a list of varints.
func encodeFields(fields ...uint64) []byte {
	header := make([]byte, 0, 6*len(fields))
	for _, field := range fields {
		header = binary.AppendUvarint(header, field)
	}
	return header
}

func encodeDuration(duration time.Duration) uint64 { return uint64(duration.Microseconds()) }

func readDuration(reader *wire.Reader) time.Duration {
	return time.Duration(reader.ReadUvarint()) * time.Microsecond
}

// hello is the first frame from the dialer, and from both ends of laneControl and lanePing.
type hello struct {
	lane         lane
	connectionID uint64
	incarnation  uint64
	// address lets a peer whose membership lacks the sender dial it.
	address string
}

func (h hello) encode() frame {
	return frame{kindHello, encodeFields(uint64(h.lane), h.connectionID, h.incarnation), []byte(h.address)}
}

func decodeHello(f frame) (hello, error) {
	reader := wire.NewReader(f.header)
	laneNumber := reader.ReadUvarint()
	decoded := hello{lane(laneNumber), reader.ReadUvarint(), reader.ReadUvarint(), string(f.payload)}
	if f.kind != kindHello || laneNumber >= uint64(laneCount) {
		reader.Fail(fmt.Errorf("expected a hello, received kind %d with lane %d", f.kind, laneNumber))
	}
	return decoded, reader.Err()
}
