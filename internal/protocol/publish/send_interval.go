package publish

import (
	"encoding/binary"
	"time"

	"github.com/sobel-market/livedge/internal/protocol/wire"
)

// MaxSendInterval bounds SendInterval.Duration.
const MaxSendInterval = 500 * time.Millisecond

// SendInterval asks the host to gather its frames for Duration before each write, because an origin's cost is mostly
// that of each read. It is 0 on a new connection, and applies until the next SendInterval on that connection.
type SendInterval struct{ Duration time.Duration }

func (m SendInterval) appendBody(buffer []byte) ([]byte, messageType) {
	return binary.AppendUvarint(buffer, uint64(m.Duration.Milliseconds())), typeSendInterval
}

func readSendInterval(reader *wire.Reader) SendInterval {
	return SendInterval{Duration: time.Duration(readSize(reader, int(MaxSendInterval.Milliseconds()))) * time.Millisecond}
}
