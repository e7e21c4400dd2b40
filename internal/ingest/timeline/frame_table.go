package timeline

import (
	"iter"
	"sync"
)

// recentFrameCount exceeds the frames that a track holds while its parts are cut in time.
const recentFrameCount = 32

// frameTable is a map from numbers to frames. The usual lookup reads one element of an array.
type frameTable struct {
	count  int
	recent [recentFrameCount]*frame
	// displaced has each frame whose element of recent a later one has taken.
	displaced map[uint64]*frame
}

// find returns the frame with number, or nil.
func (t *frameTable) find(number uint64) *frame {
	if candidate := t.recent[number%recentFrameCount]; candidate != nil && candidate.Number == number {
		return candidate
	}
	return t.displaced[number]
}

// put replaces any frame with the number of added.
func (t *frameTable) put(added *frame) {
	t.remove(added.Number)
	element := &t.recent[added.Number%recentFrameCount]
	if previous := *element; previous != nil {
		if t.displaced == nil {
			t.displaced = map[uint64]*frame{}
		}
		t.displaced[previous.Number] = previous
	}
	*element, t.count = added, t.count+1
}

// remove returns the frame that it has removed, or nil.
func (t *frameTable) remove(number uint64) *frame {
	removed := t.find(number)
	if removed == nil {
		return nil
	} else if element := &t.recent[number%recentFrameCount]; *element == removed {
		*element = nil
	} else if delete(t.displaced, number); len(t.displaced) == 0 {
		t.displaced = nil
	}
	t.count--
	return removed
}

// listFrames iterates in no particular order. The caller may remove frames meanwhile.
func (t *frameTable) listFrames() iter.Seq[*frame] {
	return func(yield func(*frame) bool) {
		for _, held := range &t.recent {
			if held != nil && !yield(held) {
				return
			}
		}
		for _, held := range t.displaced {
			if !yield(held) {
				return
			}
		}
	}
}

// framePool has cleared frames. A frame returns to it once this origin has cut it into
// a part and encoded that, or if it had only data and the frame with its header has replaced it.
var framePool = sync.Pool{New: func() any { return new(frame) }}

func allocateFrame() *frame { return framePool.Get().(*frame) }

func recycleFrames(frames []*frame) {
	for _, recycled := range frames {
		*recycled = frame{}
		framePool.Put(recycled)
	}
}
