package history

import (
	"fmt"
	"strings"
)

var flagNames = []string{"degraded", "hinted", "refusal", "reconnect", "fallback", "from-edge", "segment", "playlist", "failover", "steered"}

func (f Flags) String() string {
	var names []string
	for bit, name := range flagNames {
		if f.Has(1 << bit) {
			names = append(names, name)
		}
	}
	return strings.Join(names, ",")
}

// Format describes an event of a session in one line. node is the name of its Node.
func (e *Event) Format(node string) string {
	var text string
	switch age := (e.Time - e.Frames.Capture).Milliseconds(); e.Kind {
	case KindJoin:
		text = fmt.Sprintf("join      channel %d, bandwidth %v", e.Channel, e.Session.Bandwidth)
	case KindLeave:
		text = "leave     " + e.Text
	case KindResponse:
		text = fmt.Sprintf("response  %s %s/%d from %s: status %d after %d ms", e.Text, e.Track, e.Index, node, e.Status, (e.Time - e.Requested).Milliseconds())
	case KindListing:
		text = fmt.Sprintf("listing   %s/%d to %d from %s, newest aged %d ms", e.Track, e.Index, e.LastIndex, node, (e.Time - e.LastCapture).Milliseconds())
	case KindPartEnd:
		text = fmt.Sprintf("part end  %s/%d from %s", e.Track, e.Index, node)
	case KindPart, KindChunk:
		name := "part"
		if e.Kind == KindChunk {
			name = "chunk"
		}
		if text = fmt.Sprintf("%-9s %s/%d from %s, %d bytes", name, e.Track, e.Index, node, e.Size); e.Frames.Count > 0 {
			text += fmt.Sprintf(", frames %d to %d, timeline %.3f to %.3f, aged %d ms",
				e.Frames.First, e.Frames.Last, e.Frames.MediaStart.Seconds(), e.Frames.MediaEnd.Seconds(), age)
		}
	case KindGap:
		text = fmt.Sprintf("gap       %s/%d to %d: %s", e.Track, e.Index, e.LastIndex, e.Text)
	case KindState:
		text = "state     of " + node
	case KindShowEnd:
		text = "show end  from " + node
	case KindPlayed:
		text = fmt.Sprintf("played    %s/%d until %.3f, timeline %.3f to %.3f", e.Track, e.Index, e.End.Seconds(), e.MediaStart.Seconds(), e.MediaEnd.Seconds())
	}
	return strings.TrimRight(fmt.Sprintf("%8.3f  %s %s", e.Time.Seconds(), text, e.Flags), " ")
}
