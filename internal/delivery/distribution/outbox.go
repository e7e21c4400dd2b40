package distribution

import (
	"sync/atomic"
	"time"

	"github.com/sobel-market/livedge/internal/network/transport"
)

const (
	// maxBatchBytes ends a batch. A message is delivered only when all its
	// datagrams are, so in a longer one each loss would delay several channels.
	maxBatchBytes = 1200
	// The link drops a message that it has not delivered within its lifetime.
	audioLifetime = 2 * time.Second
	videoLifetime = 1500 * time.Millisecond
)

// dropRecord has the time at which a link last refused or dropped a message of one kind.
type dropRecord struct {
	unixNanoseconds atomic.Int64
	// onDrop is the OnDrop of such messages.
	onDrop func()
}

func (d *dropRecord) start(network Network) {
	d.onDrop = func() { d.unixNanoseconds.Store(network.Now().UnixNano()) }
}

func (d *dropRecord) isRecent(now time.Time) bool {
	return now.Sub(time.Unix(0, d.unixNanoseconds.Load())) <= outageThreshold
}

// outbox has what the next flush sends to a peer. The peer's mutex guards it.
type outbox struct {
	isFlushScheduled bool
	messages         []transport.Message
	// requests, audio and redundant are the open batches, or nil.
	requests, audio, redundant []byte
}

func (p *peer) scheduleFlush() {
	if !p.isFlushScheduled {
		p.isFlushScheduled = true
		p.hub.unflushedPeers.push(p)
	}
}

func (p *peer) queueMessage(message transport.Message) {
	p.messages = append(p.messages, message)
	p.scheduleFlush()
}

// queueItem adds an item other than video to the batch of class, which is
// transport.Audio or transport.RedundantAudio. A payload that does not fit
// ends the batch, and is not copied.
func (p *peer) queueItem(outgoing *item, class transport.Class, now time.Time) {
	if p.passLocally(outgoing, now) {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	batch := p.getBatch(class)
	if *batch == nil {
		*batch = newItemHeader(now, maxBatchBytes/8)
		p.scheduleFlush()
	}
	start := len(*batch)
	if start+len(outgoing.payload) < maxBatchBytes {
		*batch = outgoing.appendTo(*batch)
		p.hub.metrics.sentBytes[outgoing.itemType].Add(float64(len(*batch) - start))
		return
	}
	*batch = outgoing.appendWithoutPayload(*batch)
	p.hub.metrics.sentBytes[outgoing.itemType].Add(float64(len(*batch) - start + len(outgoing.payload)))
	p.closeItems(class, outgoing.payload, now)
}

func (o *outbox) getBatch(class transport.Class) *[]byte {
	if class == transport.Audio {
		return &o.audio
	}
	return &o.redundant
}

func (p *peer) closeItems(class transport.Class, payload []byte, now time.Time) {
	if batch := p.getBatch(class); *batch != nil {
		p.queueMessage(transport.Message{
			Kind: p.hub.Tier.getDownstreamKinds().item, Class: class, Header: *batch, Payload: payload,
			Deadline: now.Add(audioLifetime), OnDrop: p.audioDrops.onDrop,
		})
		*batch = nil
	}
}

func (p *peer) closeRequests(now time.Time) {
	if p.requests != nil {
		p.queueMessage(transport.Message{
			Kind: p.hub.Tier.getUpstreamKinds().request, Class: transport.Control, Header: p.requests, Deadline: now.Add(leaseTimeout),
		})
		p.requests = nil
	}
}

// flush sends the outbox. Calls must not be concurrent.
func (p *peer) flush() {
	now := p.hub.Network.Now()
	p.mutex.Lock()
	p.closeRequests(now)
	p.closeItems(transport.Audio, nil, now)
	p.closeItems(transport.RedundantAudio, nil, now)
	messages := p.messages
	p.messages, p.isFlushScheduled = nil, false
	p.mutex.Unlock()
	for _, message := range messages {
		p.hub.Network.Send(p.name, message)
	}
}

func newVideoMessage(priority videoPriority, now time.Time) transport.Message {
	return transport.Message{Class: transport.Video, ShedRank: priority.rank, ShedKey: priority.key, Deadline: now.Add(videoLifetime)}
}

// offerVideo is offerItems for one item of a video part.
func (p *peer) offerVideo(outgoing *item, priority videoPriority, onDrop func(), now time.Time) bool {
	if p.passLocally(outgoing, now) {
		return true
	}
	message := newVideoMessage(priority, now)
	message.Header, message.Payload, message.OnDrop = outgoing.appendWithoutPayload(newItemHeader(now, 96+len(outgoing.channel))), outgoing.payload, onDrop
	return p.offerItems(message, outgoing.itemType)
}

// offerItems passes a message with items of itemType to the link at once, and reports whether the link has accepted it.
func (p *peer) offerItems(message transport.Message, itemType itemType) bool {
	if message.Kind = p.hub.Tier.getDownstreamKinds().item; !p.hub.Network.Offer(p.name, message) {
		if message.Class == transport.Video {
			p.videoDrops.onDrop()
		}
		return false
	}
	p.hub.metrics.sentBytes[itemType].Add(float64(len(message.Header) + len(message.Payload)))
	return true
}
