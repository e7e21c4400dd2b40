package replication

import (
	"iter"
	"slices"
)

// maxListedSlots is the size up to which a slotMap needs no hash table. It exceeds the unsaved slots of a healthy stream.
const maxListedSlots = 24

// slotMap is a map from slots that is usually small. A node has thousands of them, so each
// access misses the cache: once in a short list, and three or four times in a built-in map.
// The zero value is empty.
type slotMap[V any] struct {
	listed   []slotEntry[V]
	overflow map[Slot]V
}

type slotEntry[V any] struct {
	slot  Slot
	value V
}

func (m *slotMap[V]) len() int { return len(m.listed) + len(m.overflow) }

// findListed returns the index of slot in m.listed, or -1.
func (m *slotMap[V]) findListed(slot Slot) int {
	for index := range m.listed {
		if m.listed[index].slot == slot {
			return index
		}
	}
	return -1
}

func (m *slotMap[V]) find(slot Slot) (value V, found bool) {
	if index := m.findListed(slot); index >= 0 {
		return m.listed[index].value, true
	} else if m.overflow != nil {
		value, found = m.overflow[slot]
	}
	return value, found
}

// get returns the zero value if m lacks slot.
func (m *slotMap[V]) get(slot Slot) V {
	value, _ := m.find(slot)
	return value
}

func (m *slotMap[V]) set(slot Slot, value V) {
	if index := m.findListed(slot); index >= 0 {
		m.listed[index].value = value
	} else if m.overflow != nil {
		m.overflow[slot] = value
	} else if len(m.listed) < maxListedSlots {
		m.listed = append(m.listed, slotEntry[V]{slot, value})
	} else {
		m.overflow = map[Slot]V{slot: value}
	}
}

func (m *slotMap[V]) delete(slot Slot) {
	if index, last := m.findListed(slot), len(m.listed)-1; index >= 0 {
		m.listed[index], m.listed[last] = m.listed[last], slotEntry[V]{}
		m.listed = m.listed[:last]
	} else if delete(m.overflow, slot); len(m.overflow) == 0 {
		m.overflow = nil
	}
}

// all iterates in no particular order. The loop may delete the slot that it is given.
func (m *slotMap[V]) all() iter.Seq2[Slot, V] {
	return func(yield func(Slot, V) bool) {
		for _, entry := range slices.Backward(m.listed) {
			if !yield(entry.slot, entry.value) {
				return
			}
		}
		for slot, value := range m.overflow {
			if !yield(slot, value) {
				return
			}
		}
	}
}
