package history

import "github.com/sobel-market/livedge/internal/protocol/wire"

// recentBlockSize holds about 3 s of a streaming viewer's events.
const recentBlockSize = 12 << 10

// Recent keeps the latest one to two blocks of a session's events. They are
// encoded, so the garbage collector does not scan them. The zero value is empty.
type Recent struct {
	older []byte
	newer codec
}

// Add appends event, and drops the older block if the newer one is full.
func (r *Recent) Add(event *Event) {
	if len(r.newer.buffer) >= recentBlockSize {
		r.older, r.newer.buffer = r.newer.buffer, r.older[:0]
	}
	r.newer.codeEvent(event)
}

// Format returns one line for each kept event, oldest first.
func (r *Recent) Format(getNodeName func(node int) string) []string {
	var lines []string
	for _, block := range [][]byte{r.older, r.newer.buffer} {
		for reader := wire.NewReader(block); reader.Len() > 0; {
			var event Event
			(&codec{reader: &reader}).codeEvent(&event)
			lines = append(lines, event.Format(getNodeName(event.Node)))
		}
	}
	return lines
}
