package distribution

import (
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/sobel-market/livedge/internal/cluster"
	"github.com/sobel-market/livedge/internal/transport"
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
	delay time.Duration
	// cutAt is when the link stopped delivering, or zero.
	cutAt   time.Time
	session uint64
	// queueDelay is added to the round trip that both ends measure.
	queueDelay time.Duration
	droppedAt  time.Time
	// extraSilence delays the detection of a cut, as on a lossy link.
	extraSilence time.Duration
	// videoBitsPerSecond is reported as the link's limit unless it is 0.
	videoBitsPerSecond int64
	ordered            chan func()
	// held are the messages sent in the first second of a cut, which TCP delivers after it.
	held []func()

	videoBytes, audioBytes int
	itemCounts             [itemTypeCount]int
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
					link.session++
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

func (e endpoint) Handle(kind transport.Kind, handler transport.Handler) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.handlers[e.name] == nil {
		e.handlers[e.name] = map[transport.Kind]transport.Handler{}
	}
	e.handlers[e.name][kind] = handler
}

func (e endpoint) Peer(name string) transport.PeerStatus {
	link := e.getLinkSnapshot(e.name, name)
	status := transport.PeerStatus{
		Name: name, Alive: true, Session: link.session, LastHeard: time.Now(), RTT: 2 * link.delay, VideoBitsPerSecond: math.MaxInt64,
	}
	status.MinRTT = status.RTT
	status.RTT += link.queueDelay + e.getLinkSnapshot(name, e.name).queueDelay
	if !link.cutAt.IsZero() {
		status.LastHeard, status.Silent = link.cutAt, time.Since(link.cutAt) > silenceTimeout+link.extraSilence
		status.Alive = !status.Silent
	}
	if link.videoBitsPerSecond != 0 {
		status.Congested, status.VideoBitsPerSecond = true, link.videoBitsPerSecond
	}
	return status
}

func (e endpoint) Send(peer string, message transport.Message) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	link, handler := e.getLink(e.name, peer), e.handlers[peer][message.Kind]
	if !link.cutAt.IsZero() && time.Since(link.cutAt) < time.Second {
		link.held = append(link.held, func() { handler(e.name, message.Header, message.Payload) })
	}
	if !link.cutAt.IsZero() || peer != e.name && e.shouldDrop(link) {
		if message.OnDrop != nil {
			go message.OnDrop()
		}
		return
	}
	if sent, err := decodeItem(message.Header); err == nil {
		link.itemCounts[sent.itemType]++
	}
	arrival := time.Now().Add(link.delay)
	deliver := func() {
		if sleep(e.ctx, time.Until(arrival)) {
			handler(e.name, message.Header, message.Payload)
		}
	}
	if message.Class == transport.Video {
		arrival = arrival.Add(time.Duration(e.random.Int64N(int64(e.videoJitter) + 1)))
	}
	if e.random.Float64() < e.duplicateRate {
		go deliver()
	}
	if message.Class == transport.Video {
		link.videoBytes += len(message.Payload)
		go deliver()
	} else {
		link.audioBytes += len(message.Header) + len(message.Payload)
		link.ordered <- deliver
	}
}
