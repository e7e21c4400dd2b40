package distribution

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/network/transport"
	"github.com/sobel-market/livedge/internal/system/starvation"
)

const (
	silenceTimeout  = 350 * time.Millisecond
	minLossInterval = 2500 * time.Millisecond
	siteDelay       = 200 * time.Microsecond
	backhaulDelay   = 10 * time.Millisecond
	regionDelay     = 40 * time.Millisecond
)

// simulatedNetwork connects hubs inside a synctest bubble.
type simulatedNetwork struct {
	ctx     context.Context
	members *cluster.Members

	mutex    sync.Mutex // guards the fields below and all links
	random   *rand.Rand
	links    map[[2]string]*simulatedLink
	handlers map[string]map[transport.Kind]transport.Handler
	// dropRate and duplicateRate apply to every message between two nodes.
	dropRate, duplicateRate float64
	// videoJitter reorders video.
	videoJitter time.Duration
}

// simulatedLink is one direction between two nodes.
type simulatedLink struct {
	// audioDelay is added to delay for transport.Audio.
	delay, audioDelay time.Duration
	// cutAt is when the link stopped delivering, or zero.
	cutAt time.Time
	// peerLag is what the receiver reports of its event loop.
	peerLag        time.Duration
	peerStarvation starvation.Level
	// pausedUntil delays the messages that would arrive before it.
	pausedUntil time.Time
	// queueDelay is added to the round trip that both ends measure.
	queueDelay time.Duration
	droppedAt  time.Time
	// extraSilence delays the detection of a cut, as on a lossy link.
	extraSilence time.Duration
	// videoBitsPerSecond limits the classes that are shed, unless it is 0. demands has those of the last second.
	videoBitsPerSecond int64
	// isCutoffAdvisory admits bandLive beyond the cutoff, as a link does while its backlog is short.
	isCutoffAdvisory bool
	demands          []linkDemand
	ordered          chan func()
	// held are the messages that were sent during a cut. Those within their deadline are delivered after it.
	held []func()

	videoBytes, messageCount int
	// audioBytes and redundantBytes count transport.Audio and transport.RedundantAudio.
	audioBytes, redundantBytes, controlBytes int
	itemCounts                               [itemTypeCount]int
	// payloadBytes counts the payloads of parts and chunks by the item's track.
	payloadBytes [media.TrackCount]int
	// intercept, if set, gets each message of items with its last item, and returns true to take it off the link.
	intercept func(transport.Message, item) bool
}

type linkDemand struct {
	at        time.Time
	priority  transport.Priority
	byteCount int
}

// getCutoff returns the first priority that the demand of the last second leaves no capacity for.
func (l *simulatedLink) getCutoff() transport.Priority {
	l.demands = slices.DeleteFunc(l.demands, func(demand linkDemand) bool { return time.Since(demand.at) >= time.Second })
	slices.SortFunc(l.demands, func(a, b linkDemand) int { return cmp.Compare(a.priority, b.priority) })
	var total int64
	for _, demand := range l.demands {
		if total += 8 * int64(demand.byteCount); l.videoBitsPerSecond != 0 && total > l.videoBitsPerSecond {
			return demand.priority
		}
	}
	return transport.NoCutoff
}

// getLink requires n.mutex.
func (n *simulatedNetwork) getLink(from, to string) *simulatedLink {
	link := n.links[[2]string{from, to}]
	if link != nil {
		return link
	}
	link = &simulatedLink{delay: regionDelay, ordered: make(chan func(), 1<<14)}
	source, _ := n.members.FindNode(from)
	if target, _ := n.members.FindNode(to); source.Site == target.Site {
		link.delay = siteDelay
	} else if source.Region == target.Region {
		link.delay = backhaulDelay
	}
	n.links[[2]string{from, to}] = link
	go func() {
		for {
			select {
			case deliver := <-link.ordered:
				deliver()
			case <-n.ctx.Done():
				return
			}
		}
	}()
	return link
}

// updateLink calls update with the link from one node to another.
func (n *simulatedNetwork) updateLink(from, to string, update func(*simulatedLink)) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	update(n.getLink(from, to))
}

func (n *simulatedNetwork) getLinkSnapshot(from, to string) (snapshot simulatedLink) {
	n.updateLink(from, to, func(link *simulatedLink) { snapshot = *link })
	return snapshot
}

// setCut silently cuts or restores both directions between name and each of others.
func (n *simulatedNetwork) setCut(isCut bool, name string, others ...string) {
	for _, other := range others {
		for _, pair := range [][2]string{{name, other}, {other, name}} {
			n.updateLink(pair[0], pair[1], func(link *simulatedLink) {
				if isCut && link.cutAt.IsZero() {
					link.cutAt = time.Now()
				} else if !isCut && !link.cutAt.IsZero() {
					link.cutAt = time.Time{}
					for _, deliver := range link.held {
						link.ordered <- deliver
					}
					link.held = nil
				}
			})
		}
	}
}

func (n *simulatedNetwork) setFaults(dropRate, duplicateRate float64, videoJitter time.Duration) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.dropRate, n.duplicateRate, n.videoJitter = dropRate, duplicateRate, videoJitter
}

// shouldDrop draws a loss. Losses on a link are minLossInterval apart, so that a
// bounded number of attempts always succeeds. It requires n.mutex.
func (n *simulatedNetwork) shouldDrop(link *simulatedLink) bool {
	if time.Since(link.droppedAt) < minLossInterval || n.random.Float64() >= n.dropRate {
		return false
	}
	link.droppedAt = time.Now()
	return true
}

// endpoint is one node's Network.
type endpoint struct {
	*simulatedNetwork
	name string
}

func (e endpoint) Now() time.Time { return time.Now() }

func (e endpoint) GetLag() time.Duration { return e.getLinkSnapshot(e.name, e.name).peerLag }

func (e endpoint) Handle(kind transport.Kind, handler transport.Handler) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.handlers[e.name] == nil {
		e.handlers[e.name] = map[transport.Kind]transport.Handler{}
	}
	e.handlers[e.name][kind] = handler
}

func (e endpoint) Peer(name string) transport.PeerStatus {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	link, reverse := e.getLink(e.name, name), e.getLink(name, e.name)
	status := transport.PeerStatus{
		Name: name, Alive: true, LastHeard: time.Now(), MinRTT: link.delay + reverse.delay,
		PeerLag: link.peerLag, PeerStarvation: link.peerStarvation, Cutoff: link.getCutoff(), PeerCutoff: reverse.getCutoff(),
	}
	status.RTT = status.MinRTT + link.queueDelay + reverse.queueDelay
	if !link.cutAt.IsZero() {
		status.LastHeard, status.Silent = link.cutAt, time.Since(link.cutAt) > silenceTimeout+link.extraSilence
		status.Alive = !status.Silent
	}
	return status
}

func (e endpoint) ReportDemand(peer string, priority transport.Priority, byteCount int) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	link := e.getLink(e.name, peer)
	if priority.Class() < transport.Video || link.videoBitsPerSecond == 0 {
		return true
	}
	link.demands = append(link.demands, linkDemand{time.Now(), priority, byteCount})
	return priority < link.getCutoff() || link.isCutoffAdvisory && priority < bandDetour.getFirstPriority()
}

func (e endpoint) Send(peer string, message transport.Message) { e.Offer(peer, message) }

func (e endpoint) Offer(peer string, message transport.Message) bool {
	size := len(message.Header) + len(message.Payload)
	if !e.ReportDemand(peer, message.Priority(), size) {
		return false
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	link, handler := e.getLink(e.name, peer), e.handlers[peer][message.Kind]
	drop := func() {
		if message.OnDrop != nil {
			go message.OnDrop()
		}
	}
	if !link.cutAt.IsZero() {
		link.held = append(link.held, func() {
			if time.Now().Before(message.Deadline) {
				handler(e.name, message.Header, message.Payload)
			} else {
				drop()
			}
		})
		return true
	}
	if peer != e.name && e.shouldDrop(link) {
		drop()
		return true
	}
	if message.Kind == replicaKinds.item || message.Kind == relayKinds.item {
		var last item
		_ = decodeItems(message.Header, message.Payload, time.Now(), func(sent item) {
			if link.itemCounts[sent.itemType]++; sent.isPart() || sent.itemType == itemChunk {
				link.payloadBytes[sent.track] += len(sent.payload)
			}
			if last = sent; message.Class == transport.Video {
				link.videoBytes += len(sent.payload)
			}
		})
		if link.intercept != nil && link.intercept(message, last) {
			return true
		}
	}
	arrival := time.Now().Add(max(link.delay, time.Until(link.pausedUntil)))
	deliver := func() {
		if sleep(e.ctx, time.Until(arrival)) {
			handler(e.name, message.Header, message.Payload)
		}
	}
	link.messageCount++
	switch message.Class {
	case transport.Video:
		arrival = arrival.Add(time.Duration(e.random.Int64N(int64(e.videoJitter) + 1)))
		go deliver()
	case transport.Audio:
		arrival = arrival.Add(link.audioDelay)
		link.audioBytes += size
	case transport.RedundantAudio:
		link.redundantBytes += size
	default:
		link.controlBytes += size
	}
	if message.Class != transport.Video {
		link.ordered <- deliver
	}
	if e.random.Float64() < e.duplicateRate {
		link.ordered <- deliver
	}
	return true
}
