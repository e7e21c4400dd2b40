package simulation

import (
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/network/transport/link"
	"github.com/sobel-market/livedge/internal/storage/replication"
)

// streamingEffects is a replica as streaming.Effects.
type streamingEffects replica

func (e *streamingEffects) Send(to string, message link.Message) { e.node.Send(to, message) }

func (e *streamingEffects) Now() time.Time { return e.node.Now() }

// Write lets the chunks of one flush share its cost.
func (e *streamingEffects) Write(encoded []byte) (sequence uint64) {
	e.lastChunkSequence++
	n, isFlushPending := e.node, e.unflushedChunk != 0
	n.charge(scaleCost(diskCost, len(encoded)))
	if e.unflushedChunk = e.lastChunkSequence; !isFlushPending {
		n.scheduler.schedule(n.scheduler.now+flushDuration, func() {
			n.submit(messageCost, func() {
				e.streaming.OnFlushed(e.unflushedChunk)
				e.unflushedChunk = 0
				n.requestFlush()
			})
		})
	}
	return e.lastChunkSequence
}

func (e *streamingEffects) Deliver(from string, header, payload []byte) {
	e.rebuilt = append(e.rebuilt, func() { (*replica)(e).receiveMessages(from, header, payload) })
}

// OnDemand does nothing, because startChunks reads the demand.
func (*streamingEffects) OnDemand(replication.StreamID, media.TrackSet) {}

func (e *streamingEffects) OnChunk(chunk *media.Chunk) {
	e.announcements = append(e.announcements, func() { e.hub.OnChunk(chunk) })
}

func (e *streamingEffects) OnChunksSaved(notice *media.ChunkNotice) {
	e.announcements = append(e.announcements, func() { e.hub.OnChunksSaved(notice) })
}

func (r *replica) receiveStreamingMessage(from string, header, payload []byte) {
	if err := r.streaming.Receive(from, header, payload); err != nil {
		panic(err)
	}
	// Replication's effects call the streaming machine, so its proposals wait until that has returned.
	for _, deliver := range r.rebuilt {
		deliver()
	}
	r.rebuilt = r.rebuilt[:0]
}

// appendChunks streams the frames that have arrived, if they continue the latest entry.
func (c *hostConnection) appendChunks() {
	h := c.host
	end := min(h.capturedFrameCount, (c.nextNumber+1)*h.getFramesPerPart())
	for ; c.nextFrame < end && c.streamed != 0; c.nextFrame++ {
		var chunks []*media.SourceChunk
		for track := range c.streamed.All() {
			chunk := h.generateChunk(track, c.nextFrame)
			chunk.Epoch, chunk.Index = c.epoch, c.nextIndex
			chunks = append(chunks, chunk)
			c.origin.charge(messageCost / 2)
		}
		c.origin.replica.streaming.AppendChunks(chunks, h.listVideoTracks())
		c.origin.requestFlush()
	}
}

// startChunks decides which of present, the tracks of the entry at index, are streamed in the next part.
func (c *hostConnection) startChunks(index uint64, present media.TrackSet) {
	h := c.host
	c.streamed, c.nextIndex, c.nextFrame = present&c.origin.replica.streaming.ListStreamedTracks(h.stream), index+1, (c.nextNumber+1)*h.getFramesPerPart()
}

// renewDemand passes the hub's demand for the chunks of stream to the streaming machine.
func (r *replica) renewDemand(stream replication.StreamID) {
	r.streaming.SetDemand(stream, r.hub.GetChunkDemand(stream.Channel))
	r.streaming.Flush()
}
