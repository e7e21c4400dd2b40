package simulation

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/replication"
)

const (
	// maxCreditBytes is the credit that a host requests at once.
	maxCreditBytes = 1 << 20
	// livePartCount is the number of a track's newest parts that a host sends live. Older ones are its backlog.
	livePartCount = 10
)

// hostPart names the audio or one rendition of a host for one partDuration.
type hostPart struct {
	number int
	track  media.Track
}

func compareHostParts(a, b hostPart) int {
	return cmp.Or(cmp.Compare(a.number, b.number), cmp.Compare(b.track, a.track))
}

// appendedRecord is a record that an origin has made of parts.
type appendedRecord struct {
	hash  uint64
	parts []hostPart
}

// hostConnection is a host's session with the origin of one epoch, and that origin's cutter.
type hostConnection struct {
	host   *host
	origin *node
	epoch  uint64
	// nextNumber is that of the first part that is neither sent nor in backlog.
	nextNumber int
	// streamed are the tracks whose frames leave as chunks, from nextFrame on, for the part at nextIndex.
	streamed  media.TrackSet
	nextFrame int
	nextIndex uint64
	// backlog has the parts that wait for credit, oldest first.
	backlog                []hostPart
	creditBytes            int
	isReading, isSuspended bool
}

// connect starts a session, in which origin first acknowledges what it knows to be saved.
func (h *host) connect(origin *node, epoch uint64) *hostConnection {
	machine := origin.replica.machine
	for slot := range h.appended {
		if machine.GetSlotState(h.stream, slot) == replication.SlotSaved {
			h.acknowledge(origin.replica.stored[h.stream.Key(slot)].Record)
		}
	}
	c := &hostConnection{host: h, origin: origin, epoch: epoch}
	if top, err := media.DecodeIndexRecord(machine.GetStatus(h.stream).Top.Payload); err == nil {
		c.nextNumber = int(top.Entry.Start/partDuration) + 1
	}
	c.backlog = slices.DeleteFunc(slices.SortedFunc(maps.Keys(h.unsaved), compareHostParts), func(part hostPart) bool { return part.number >= c.nextNumber })
	return c
}

func (h *host) acknowledge(record replication.Record) {
	if appended, found := h.appended[record.Slot]; found && appended.hash == record.Hash {
		for _, part := range appended.parts {
			delete(h.unsaved, part)
		}
		delete(h.appended, record.Slot)
	}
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
	h, machine := c.host, c.origin.replica.machine
	status := machine.GetStatus(h.stream)
	if c.isReading = false; c.isSuspended || !status.Leading || status.Epoch != c.epoch {
		return
	}
	if c.appendChunks(); c.nextNumber >= h.capturedCount {
		return
	}
	if c.nextNumber < h.capturedCount-livePartCount {
		for ; c.nextNumber < h.capturedCount-1; c.nextNumber++ {
			for track := range h.listVideoTracks().With(media.TrackAudio).All() {
				c.backlog = append(c.backlog, hostPart{c.nextNumber, track})
			}
		}
	}
	index := status.NextIndex
	for ; c.nextNumber < h.capturedCount; index++ {
		c.startChunks(index, c.appendLiveParts(index))
		c.nextNumber++
		c.appendChunks()
	}
	c.appendBacklog(index - 1)
	c.origin.requestFlush()
}

// appendLiveParts appends the entry of c.nextNumber at index, and the renditions that the origin admits. It returns their tracks.
func (c *hostConnection) appendLiveParts(index uint64) media.TrackSet {
	h, present := c.host, media.TrackSet(0).With(media.TrackAudio)
	c.appendRecord(replication.Slot{Index: index}, h.generateEntry(index, c.nextNumber), hostPart{c.nextNumber, media.TrackAudio})
	renditionCount := c.origin.replica.machine.GetCutoff().CountRenditions(h.ID)
	for track := range h.listVideoTracks().All() {
		if part := (hostPart{c.nextNumber, track}); int(replication.RankTrack(track, h.listVideoTracks())) < renditionCount {
			c.appendRecord(replication.Slot{Index: index, Track: track}, h.generatePart(part), part)
			present = present.With(track)
		} else {
			c.backlog = append(c.backlog, part)
		}
	}
	return present
}

// appendBacklog appends one record at index, with as much of the backlog as the origin has granted.
func (c *hostConnection) appendBacklog(index uint64) {
	h := c.host
	if len(c.backlog) == 0 {
		return
	}
	var parts []hostPart
	size := 0
	c.creditBytes += c.origin.replica.machine.TakeBacklogCredit(h.stream, maxCreditBytes)
	for ; len(c.backlog) > 0 && size < c.creditBytes; c.backlog = c.backlog[1:] {
		if part := c.backlog[0]; h.unsaved[part] {
			parts, size = append(parts, part), size+h.getPartSize(part.track)
		}
	}
	if c.creditBytes = min(c.creditBytes-size, 0); size > 0 {
		c.appendRecord(replication.Slot{Index: index, Track: media.TrackVideoBacklog}, generateData(parts[0], size), parts...)
	}
}

func (c *hostConnection) appendRecord(slot replication.Slot, payload []byte, parts ...hostPart) {
	h := c.host
	record := replication.NewRecord(slot, payload, c.origin.Now().UnixMilli())
	record.Rank = replication.RankTrack(slot.Track, h.listVideoTracks())
	h.appended[slot] = appendedRecord{record.Hash, parts}
	c.origin.charge(appendCost*time.Duration(len(parts)) + scaleCost(ingestCost, record.Size))
	c.origin.replica.machine.Append(h.stream, c.epoch, record)
}
