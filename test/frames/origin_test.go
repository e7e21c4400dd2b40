package frames

import (
	"cmp"
	"fmt"
	"math"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/internal/ingest/timeline"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/publish"
	"github.com/sobel-market/livedge/internal/storage/replication"
)

// origin connects a timeline.Cutter to its node and its host, as package node/ingest does. It implements timeline.Log.
type origin struct {
	node   *node
	stream replication.StreamID
	term   publish.Term
	cutter *timeline.Cutter
	// host is the control lane of the current session, and finish its Finish until that is echoed.
	host   *connection
	finish *publish.Finish
	// Until shedsUntil, the host may send only renditionCount renditions live.
	shedsUntil     time.Time
	renditionCount int
	// lastSaved is the latest entry that is saved, or nil.
	lastSaved *media.IndexEntry
}

// updateOrigin makes n.origin agree with the machine.
func (n *node) updateOrigin() {
	stream, previous := n.getStream(), n.origin
	status := n.machine.GetStatus(stream)
	term := publish.Term{Generation: stream.Generation, Epoch: media.FirstIndex(stream.Generation) + status.Epoch}
	if n.origin != nil && (!status.Leading || n.origin.term != term) {
		n.origin = nil
	}
	if n.origin == nil && status.Leading {
		n.startOrigin(stream, term, status)
	}
	for lane := range n.connections {
		if n.origin != previous {
			n.sendRoute(lane)
		}
	}
}

func (n *node) startOrigin(stream replication.StreamID, term publish.Term, status replication.Status) {
	// A tail can be short, so that resent frames precede it.
	var tail []*media.IndexRecord
	for payload, length := status.Top.Payload, []int{25, 150, 1500}[n.random.IntN(3)]; payload != nil && len(tail) < length; {
		record, err := media.DecodeIndexRecord(payload)
		if err != nil {
			n.t.Fatal(err)
		}
		tail = append(tail, record)
		if payload, _ = n.readSlot(media.PartKey{Channel: channelID, Index: record.Entry.Index - 1}); record.Entry.Index == media.FirstIndex(stream.Generation) {
			break
		}
	}
	slices.Reverse(tail)
	n.logf("%s becomes the origin at index %d of generation %d, with a tail of %d", n.name, uint32(status.NextIndex), stream.Generation, len(tail))
	started := &origin{node: n, stream: stream, term: term}
	if len(tail) > 0 {
		started.lastSaved = &tail[len(tail)-1].Entry
	}
	var err error
	n.origin = started
	started.cutter, err = timeline.NewCutter(timeline.Options{
		Channel: channelID, Log: started, Streamer: started, NextIndex: status.NextIndex, Tail: tail, ReconnectWindow: n.reconnectWindow, ContinuesShow: stream.Generation > 0,
		IsSlotLost: func(track media.Track, index uint64) bool {
			return n.machine.GetSlotState(stream, replication.Slot{Index: index, Track: track}) == replication.SlotLost
		},
		GetFirstSavableIndex: func() uint64 { return n.machine.GetFirstSavableIndex(stream) },
		Acknowledge:          func(acknowledgement publish.Acknowledgement) { started.host.send(acknowledgement) },
		AcknowledgeReplaced: func(session uint64, acknowledgement publish.Acknowledgement) {
			for _, lane := range started.listReplacedHosts() {
				if lane.start.Session == session {
					lane.send(acknowledgement)
				}
			}
		},
		OnEntrySaved: func(entry *media.IndexEntry) {
			started.lastSaved = entry
			for _, event := range entry.Events {
				n.savedEvents[event.ID] = entry.CaptureTime.Add(event.Time - entry.Start)
			}
		},
	}, time.Now())
	if err != nil {
		n.t.Error(err)
	}
	started.cutter.InheritBacklogDelay(n.previousBacklogDelay, n.generationStartedAt)
}

func (o *origin) tick() {
	o.grantCredit()
	for _, lane := range o.listReplacedHosts() {
		if !lane.isResumed && lane.replaced.Resume() {
			lane.isResumed = true
			lane.send(publish.Resume{Term: o.term})
		} else if lane.requestedBytes > 0 {
			credit := publish.Credit{Bytes: o.node.machine.TakeBacklogCredit(o.stream, lane.requestedBytes)}
			lane.requestedBytes -= credit.Bytes
			lane.send(credit)
		}
	}
	if o.cutter.Tick(time.Now()); o.finish != nil && o.host != nil && o.cutter.IsSettled() {
		o.host.send(*o.finish)
		o.finish = nil
	}
}

// listReplacedHosts returns their control lanes.
func (o *origin) listReplacedHosts() (lanes []*connection) {
	for lane := range o.node.connections {
		if lane.replaced != nil && lane.start.Term == o.term && lane.lane == publish.LaneControl {
			lanes = append(lanes, lane)
		}
	}
	slices.SortFunc(lanes, func(a, b *connection) int { return cmp.Compare(a.start.Session, b.start.Session) })
	return lanes
}

// grantCredit draws a shortage of CPU time about every 15 s, which withholds renditions and credit for up to 5 s.
func (o *origin) grantCredit() {
	if o.host == nil {
		return
	}
	credit := publish.Credit{RenditionCount: media.MaxRenditions}
	if o.node.random.IntN(600) == 0 && !o.node.neverSheds {
		o.shedsUntil, o.renditionCount = time.Now().Add(time.Duration(o.node.random.IntN(5000))*time.Millisecond), o.node.random.IntN(media.MaxRenditions)
	}
	if time.Now().Before(o.shedsUntil) {
		credit.RenditionCount = o.renditionCount
	} else if o.host.requestedBytes > 0 && !time.Now().Before(o.node.creditWithheldUntil) {
		credit.Bytes = o.node.machine.TakeBacklogCredit(o.stream, min(o.host.requestedBytes, cmp.Or(o.node.maxCreditBytesPerSecond, math.MaxInt)))
		if o.node.maxCreditBytesPerSecond > 0 {
			o.node.creditWithheldUntil = time.Now().Add(time.Second)
		}
	}
	if o.host.requestedBytes > 0 {
		o.cutter.NoteCreditWait(time.Now())
	}
	if o.host.requestedBytes -= credit.Bytes; credit != o.host.sentCredit || credit.Bytes > 0 {
		o.host.sentCredit = credit
		o.host.send(credit)
	}
}

func (o *origin) Append(part media.Part) {
	_, slot := replication.SplitKey(part.PartKey)
	record := replication.NewRecord(slot, part.Payload, time.Now().UnixMilli())
	if decoded, err := media.DecodeIndexRecord(part.Payload); slot.IsEntry() && err == nil {
		record.EndsShow = decoded.Entry.EndOfShow
	}
	o.node.machine.Append(o.stream, uint64(uint32(o.term.Epoch)), record)
}

func (o *origin) FindSaved(track media.Track, index uint64) (media.SaveNotice, bool) {
	slot, machine := replication.Slot{Index: index, Track: track}, o.node.machine
	record, isStored := o.node.records[o.stream.Key(slot)]
	isSaved := isStored && machine.GetSlotState(o.stream, slot) == replication.SlotSaved && !machine.IsUnconfirmed(o.stream, slot)
	return media.SaveNotice{PartKey: o.stream.Key(slot), Size: record.Size, Hash: record.Hash}, isSaved
}

// uplink is the hosts' path to the cluster.
type uplink struct {
	// Nothing passes until cutUntil, and no video data until videoCutUntil.
	cutUntil, videoCutUntil time.Time
}

// connection is a node's end of one lane.
type connection struct {
	conn        net.Conn
	lane        publish.Lane
	start       publish.Start
	claimsUntil time.Time
	// requestedBytes of credit are not granted yet.
	requestedBytes int
	sentCredit     publish.Credit
	// configs apply to the frames on a video lane.
	configs [media.TrackCount]media.TrackConfig
	// outbox is nil once the connection is closed.
	outbox chan queuedMessage
	// replaced is set from a Start with IsReplaced on, and isResumed once that is answered.
	replaced  *timeline.ReplacedHost
	isResumed bool
}

type queuedMessage struct {
	dueAt   time.Time
	encoded []byte
}

func (c *connection) send(message publish.Message) {
	if c != nil && c.outbox != nil {
		c.outbox <- queuedMessage{time.Now().Add(roundTrip / 2), publish.Append(nil, message)}
	}
}

func (c *connection) close() {
	if c.conn.Close(); c.outbox != nil {
		close(c.outbox)
		c.outbox = nil
	}
}

func formatURL(name string) string { return publish.Scheme + "://" + name + ":1" }

// connect is client.PublisherOptions.Connect.
func (c *cluster) connect(address string) net.Conn {
	// The handshake takes a round trip.
	time.Sleep(roundTrip)
	c.waitForUplink(false)
	hostEnd, nodeEnd := net.Pipe()
	go c.findNode(strings.TrimSuffix(address, ":1")).serveConnection(&connection{conn: nodeEnd, outbox: make(chan queuedMessage, 1<<12)})
	return hostEnd
}

func (c *cluster) waitForUplink(isVideo bool) {
	for {
		c.mutex.Lock()
		delay := time.Until(c.uplink.cutUntil)
		if isVideo {
			delay = max(delay, time.Until(c.uplink.videoCutUntil))
		}
		c.mutex.Unlock()
		if delay <= 0 {
			return
		}
		time.Sleep(delay)
	}
}

func (n *node) serveConnection(lane *connection) {
	go func(outbox <-chan queuedMessage) {
		for message := range outbox {
			time.Sleep(time.Until(message.dueAt))
			n.waitForUplink(false)
			_, _ = lane.conn.Write(message.encoded) // A failure shows in the next read.
		}
	}(lane.outbox)
	reader := publish.NewReader(lane.conn)
	hello, err := reader.ReadHello()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if lane.lane = hello.Lane; err == nil && n.machine != nil {
		n.connections[lane] = true
		n.sendRoute(lane)
	}
	for n.connections[lane] && err == nil {
		n.mutex.Unlock()
		var message publish.Message
		message, err = reader.Read()
		n.waitForUplink(lane.lane == publish.LaneVideo)
		if n.mutex.Lock(); err == nil && lane.outbox != nil {
			n.handleMessage(lane, message)
		}
	}
	if n.origin != nil && n.origin.host == lane {
		n.origin.host = nil
	}
	delete(n.connections, lane)
	lane.close()
}

func (n *node) sendRoute(lane *connection) {
	route := publish.Route{SelfURL: formatURL(n.name), Version: publish.Version}
	for _, name := range nodeNames {
		route.URLs = append(route.URLs, formatURL(name))
	}
	if position := slices.Index(nodeNames, n.machine.GetStatus(n.getStream()).Origin); position > 0 {
		route.URLs[0], route.URLs[position] = route.URLs[position], route.URLs[0]
	}
	if n.origin != nil {
		route.IsOrigin, route.Term = true, n.origin.term
	}
	if lane.lane == publish.LaneControl {
		lane.send(route)
	}
}

func (n *node) handleMessage(lane *connection, message publish.Message) {
	if *tracesMessages {
		n.logf("%s receives on lane %d: %.200s", n.name, lane.lane, fmt.Sprintf("%T%+v", message, message))
	}
	switch message := message.(type) {
	case publish.Ping:
		lane.send(publish.Pong{Value: message.Value, Time: time.Now()})
	case publish.Claim:
		lane.claimsUntil = time.Now().Add(time.Second)
	case publish.Start:
		if lane.start, lane.requestedBytes, lane.sentCredit = message, 0, (publish.Credit{}); n.origin != nil && message.Term == n.origin.term {
			n.origin.startSession(lane)
		}
	}
	if o := n.origin; o != nil && lane.start.Term == o.term && (lane.replaced != nil || lane.start.Session == o.cutter.Session() && (lane == o.host || lane.lane == publish.LaneVideo)) {
		if err := o.handleMessage(lane, message); err != nil {
			n.t.Errorf("the origin refuses the host: %v", err)
		}
	}
}

func (o *origin) startSession(lane *connection) {
	if lane.start.IsReplaced {
		// The hosts of a schedule never capture at the same time.
		lane.replaced, lane.isResumed = o.cutter.NewReplacedHost(lane.start, time.Now()), false
		return
	}
	replaced, current := publish.Refusal{Code: publish.CodeReplaced, Reason: client.ErrReplaced.Error()}, o.cutter.Session()
	if lane.start.Session < cmp.Or(current, o.node.previousSession) {
		lane.send(replaced)
		return
	}
	if o.node.previousSession = lane.start.Session; o.host != nil && o.host.start.Session != lane.start.Session {
		o.host.send(replaced)
		o.host = nil
	}
	if lane.lane == publish.LaneControl {
		o.host, o.finish = lane, nil
	} else if lane.start.Session == current {
		return
	}
	if o.cutter.Start(lane.start, time.Now()); lane == o.host {
		lane.send(publish.Resume{Term: o.term})
	}
}

func (o *origin) handleMessage(lane *connection, message publish.Message) error {
	if _, isRequest := message.(publish.CreditRequest); lane.replaced != nil && lane.lane == publish.LaneControl && !isRequest {
		return nil
	}
	switch message := message.(type) {
	case publish.Fragment:
		if lane.replaced != nil {
			return lane.replaced.AddVideoData(message.Track, message.Number, message.Data)
		}
		return o.cutter.AddVideoData(message.Track, message.Number, message.Data)
	case publish.Config:
		if lane.configs[message.Track] = media.TrackConfig(message); lane.lane == publish.LaneControl {
			return o.cutter.Configure(media.TrackConfig(message))
		}
	case publish.Frame:
		if lane.replaced != nil {
			return lane.replaced.AddBacklogFrame(message, lane.configs[message.Track], time.Now())
		} else if lane.lane == publish.LaneVideo {
			return o.cutter.AddBacklogFrame(message, lane.configs[message.Track], time.Now())
		}
		return o.cutter.AddFrame(message, time.Now())
	case publish.CreditRequest:
		lane.requestedBytes += message.Bytes
	case publish.Finish:
		o.finish = &message
		o.cutter.Finish(message.EndShow, time.Now())
	}
	return nil
}
