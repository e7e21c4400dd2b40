package publish

import (
	"encoding/binary"
	"math"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/wire"
)

// backlogFrameOverhead is the number of bytes that take an origin as long as a frame itself.
const backlogFrameOverhead = 1 << 10

// GetBacklogCost returns the credit that a frame with Frame.IsBacklog and size bytes of data takes.
func GetBacklogCost(size int) int { return size + backlogFrameOverhead }

// CreditRequest asks the origin, on the control lane and after its Resume, for Bytes more of Credit.
type CreditRequest struct{ Bytes int }

func (m CreditRequest) appendBody(buffer []byte) ([]byte, messageType) {
	return binary.AppendUvarint(buffer, uint64(m.Bytes)), typeCreditRequest
}

// Credit tells the host what the origin has the capacity for. It applies until the next Start.
type Credit struct {
	// Bytes is added to the credit for the backlog. The host may start a frame while that is positive.
	Bytes int
	// RenditionCount is the number of renditions, from the lowest up, whose data the host sends live. The frames
	// of the others join its backlog, but it still sends their headers. It is media.MaxRenditions after a Start.
	RenditionCount int
}

func (m Credit) appendBody(buffer []byte) ([]byte, messageType) {
	return binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(m.Bytes)), uint64(m.RenditionCount)), typeCredit
}

func readCredit(reader *wire.Reader) Credit {
	return Credit{Bytes: readSize(reader, math.MaxInt32), RenditionCount: readSize(reader, media.MaxRenditions)}
}
