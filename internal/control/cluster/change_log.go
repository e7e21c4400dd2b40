package cluster

import (
	"bytes"
	"cmp"
	"hash/maphash"
	"iter"
	"math"
	"slices"
	"sort"

	"github.com/sobel-market/livedge/internal/protocol/wire"
)

// A record's address is the index of its block, followed by blockBits of offset.
const blockBits = 16

// changeLog has the current record of each channel, by ID and in the order of revision and ID. It has
// no pointer for each record, so its size costs the garbage collector nothing.
type changeLog struct {
	nameTable
	// blocks has, for each record, a byte that is 1 once a later one has replaced it, a length and a packedChannel.
	// Only that byte is ever changed, so a packedChannel stays valid without a lock. Address 0 is unused.
	blocks [][]byte
	// order has the address of every record in blocks, and replacedCount the number of those that are replaced.
	order         []uint32
	replacedCount int
	// index is a hash table of the addresses of current records, with linear probing. At most half of it is used.
	index []uint32
	seed  maphash.Seed
}

func newChangeLog() changeLog {
	return changeLog{nameTable: nameTable{indexes: map[string]uint64{}}, blocks: [][]byte{{0}}, index: make([]uint32, 8), seed: maphash.MakeSeed()}
}

func compareRecords(a, b *Channel) int {
	return cmp.Or(cmp.Compare(a.Revision, b.Revision), cmp.Compare(a.ID, b.ID))
}

func (l *changeLog) getReplacedFlag(address uint32) *byte {
	return &l.blocks[address>>blockBits][address%(1<<blockBits)]
}

func (l *changeLog) getRecord(address uint32) packedChannel {
	reader := wire.NewReader(l.blocks[address>>blockBits][address%(1<<blockBits)+1:])
	return reader.ReadBytes()
}

// findIndexSlot returns the element of index that has id, or the free one for it.
func (l *changeLog) findIndexSlot(id []byte) *uint32 {
	for position := maphash.Bytes(l.seed, id); ; position++ {
		slot := &l.index[position%uint64(len(l.index))]
		if *slot == 0 {
			return slot
		} else if _, other := l.getRecord(*slot).readKey(); bytes.Equal(id, other) {
			return slot
		}
	}
}

// findRecord returns the record of id, or nil.
func (l *changeLog) findRecord(id string) *Channel {
	if address := *l.findIndexSlot([]byte(id)); address != 0 {
		return l.getRecord(address).unpack(l.names)
	}
	return nil
}

// search returns the position in order of the first record after revision and id. An empty id follows every other.
func (l *changeLog) search(revision int64, id string) int {
	return sort.Search(len(l.order), func(position int) bool {
		otherRevision, otherID := l.getRecord(l.order[position]).readKey()
		return otherRevision > revision || otherRevision == revision && id != "" && string(otherID) > id
	})
}

// add stores channel if it is newer than the current record, and reports whether it is. It is fastest for the newest of all records.
func (l *changeLog) add(channel *Channel) bool {
	slot := l.findIndexSlot([]byte(channel.ID))
	if *slot != 0 {
		if revision, _ := l.getRecord(*slot).readKey(); channel.Revision <= revision {
			return false
		}
		*l.getReplacedFlag(*slot) = 1
		l.replacedCount++
	}
	*slot = l.appendRecord(l.appendChannel(make([]byte, 0, 192), *channel))
	l.order = slices.Insert(l.order, l.search(channel.Revision, channel.ID), *slot)
	if l.replacedCount > len(l.order)/4 {
		l.compact()
	} else if 2*(len(l.order)-l.replacedCount) > len(l.index) {
		l.rebuildIndex(2 * len(l.index))
	}
	return true
}

func (l *changeLog) appendRecord(record packedChannel) uint32 {
	const maxPrefixSize = 6
	if len(l.blocks[len(l.blocks)-1])+maxPrefixSize+len(record) > 1<<blockBits {
		l.blocks = append(l.blocks, make([]byte, 0, 1<<blockBits))
	}
	last := len(l.blocks) - 1
	address := uint32(last<<blockBits | len(l.blocks[last]))
	l.blocks[last] = wire.AppendBytes(append(l.blocks[last], 0), record)
	return address
}

// compact drops the replaced records.
func (l *changeLog) compact() {
	previous := *l
	l.blocks, l.order, l.replacedCount = [][]byte{{0}}, l.order[:0], 0
	for _, address := range previous.order {
		if *previous.getReplacedFlag(address) == 0 {
			l.order = append(l.order, l.appendRecord(previous.getRecord(address)))
		}
	}
	l.rebuildIndex(len(l.index))
}

func (l *changeLog) rebuildIndex(size int) {
	l.index = make([]uint32, size)
	for _, address := range l.order {
		if *l.getReplacedFlag(address) == 0 {
			_, id := l.getRecord(address).readKey()
			*l.findIndexSlot(id) = address
		}
	}
}

// recordList is a selection of records that needs no lock.
type recordList struct {
	records []packedChannel
	names   []string
}

// listAfter returns at most limit current records after revision and id, oldest first, and whether there may be more.
func (l *changeLog) listAfter(revision int64, id string, limit int) (list recordList, hasMore bool) {
	list.names = l.names
	for _, address := range l.order[l.search(revision, id):] {
		if len(list.records) == limit {
			return list, true
		} else if *l.getReplacedFlag(address) == 0 {
			list.records = append(list.records, l.getRecord(address))
		}
	}
	return list, false
}

func (l recordList) unpack() (channels []*Channel) {
	for _, record := range l.records {
		channels = append(channels, record.unpack(l.names))
	}
	return channels
}

// Channels is ListChannels for a caller that keeps few records. It unpacks one at a time.
func (d *Directory) Channels() iter.Seq[*Channel] { return d.iterateRecords(false) }

// Tombstones is Channels for the deleted ones.
func (d *Directory) Tombstones() iter.Seq[*Channel] { return d.iterateRecords(true) }

func (d *Directory) iterateRecords(isDeleted bool) iter.Seq[*Channel] {
	return func(yield func(*Channel) bool) {
		d.mutex.RLock()
		list, _ := d.changeLog.listAfter(0, "", math.MaxInt)
		d.mutex.RUnlock()
		for _, record := range list.records {
			if record.isDeleted() == isDeleted && !yield(record.unpack(list.names)) {
				return
			}
		}
	}
}
