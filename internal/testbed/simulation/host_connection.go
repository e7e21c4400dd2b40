package simulation

import (
	"cmp"
	"maps"
	"slices"

	"github.com/sobel-market/livedge/internal/storage/replication"
)

// maxReadBytes is what an origin reads from one host before other work runs.
const maxReadBytes = 256 << 10

// hostConnection is a host's session with the origin of one epoch.
type hostConnection struct {
	host   *host
	origin *node
	epoch  uint64
	// liveCount is the number of indexes whose parts have been sent or added to backlog.
	liveCount int
	// backlog has the unsaved parts that this origin has not received, oldest first.
	backlog                []replication.Slot
	isReading, isSuspended bool
}

func (h *host) connect(origin *node, epoch uint64) *hostConnection {
	c := &hostConnection{host: h, origin: origin, epoch: epoch, liveCount: max(h.capturedCount-liveIndexCount, 0)}
	for _, slot := range slices.SortedFunc(maps.Keys(h.unsaved), compareSlots) {
		if origin.replica.machine.GetSlotState(h.stream, slot) == replication.SlotSaved {
			delete(h.unsaved, slot)
		} else if int(slot.Index) < c.liveCount {
			c.backlog = append(c.backlog, slot)
		}
	}
	return c
}

// liveIndexCount is the number of newest indexes whose video a host sends before its backlog.
const liveIndexCount = 5

func compareSlots(a, b replication.Slot) int {
	return cmp.Or(cmp.Compare(a.Index, b.Index), cmp.Compare(b.Track, a.Track))
}

func (c *hostConnection) suspend() {
	if c != nil {
		c.isSuspended = true
	}
}

// resume lets the origin read, in turn with its other work.
func (c *hostConnection) resume() {
	if c.isSuspended = false; !c.isReading {
		c.isReading = true
		c.origin.submit(0, c.read)
	}
}

func (c *hostConnection) read() {
	h, status := c.host, c.origin.replica.machine.GetStatus(c.host.stream)
	if c.isReading = false; c.isSuspended || !status.Leading || status.Epoch != c.epoch {
		return
	}
	for index := status.NextIndex; int(index) < h.capturedCount; index++ {
		c.appendPart(replication.Slot{Index: index})
	}
	for ; c.liveCount < h.capturedCount; c.liveCount++ {
		for track := range h.listVideoTracks().All() {
			if slot := (replication.Slot{Index: uint64(c.liveCount), Track: track}); c.liveCount < h.capturedCount-liveIndexCount {
				c.backlog = append(c.backlog, slot)
			} else {
				c.appendPart(slot)
			}
		}
	}
	for byteCount := 0; len(c.backlog) > 0 && byteCount < maxReadBytes; c.backlog = c.backlog[1:] {
		byteCount += c.appendPart(c.backlog[0])
	}
	if c.origin.requestFlush(); len(c.backlog) > 0 {
		c.origin.scheduler.schedule(c.origin.scheduler.now+resolution, func() {
			if !c.isSuspended {
				c.resume()
			}
		})
	}
}

// appendPart passes one part to the origin unless it is acknowledged, and returns its size.
func (c *hostConnection) appendPart(slot replication.Slot) int {
	h := c.host
	if !slot.IsEntry() && !h.unsaved[slot] {
		return 0
	}
	record := replication.NewRecord(slot, h.generatePayload(slot), c.origin.Now().UnixMilli())
	record.Rank = replication.RankTrack(slot.Track, h.listVideoTracks())
	c.origin.charge(appendCost + scaleCost(ingestCost, record.Size))
	machine := c.origin.replica.machine
	if machine.Append(h.stream, c.epoch, record); machine.GetSlotState(h.stream, slot) == replication.SlotSaved {
		delete(h.unsaved, slot)
	}
	return record.Size
}
