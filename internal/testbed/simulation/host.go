package simulation

import (
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/replication"
	"github.com/sobel-market/livedge/internal/testbed/emulator"
	"github.com/sobel-market/livedge/internal/testbed/scenario"
)

const (
	partDuration    = 200 * time.Millisecond
	partsPerSegment = 5
	encoderDelay    = 100 * time.Millisecond
	// originPollInterval is how often a host without an origin looks for one.
	originPollInterval = 50 * time.Millisecond
)

// host publishes one channel. Part number i is captured from start + i x partDuration.
type host struct {
	scenario.Channel
	world    *world
	stream   replication.StreamID
	start    time.Duration
	replicas []*node
	uplinks  []*emulator.Flow
	// origin is an index in replicas.
	origin int
	// bitrates has each rendition with the audio, in bit/s, highest first.
	bitrates []int
	// unsaved has the parts, of the first capturedCount numbers, that no origin has acknowledged.
	unsaved map[hostPart]bool
	// appended has the latest record in each slot until it is acknowledged.
	appended      map[replication.Slot]appendedRecord
	capturedCount int
	// capturedFrameCount counts the frames of each track that have reached the origin.
	capturedFrameCount int
	connection         *hostConnection
	// latestEpoch is that of the last origin that started, and originStartCount counts them after the warm-up.
	latestEpoch      uint64
	originStartCount int
}

// startHost places the channel's replicas as the API does, and returns its record.
func (w *world) startHost(channel scenario.Channel) *cluster.Channel {
	h := &host{Channel: channel, world: w, stream: replication.StreamID{Channel: channel.ID}, start: w.drawPhase(partsPerSegment * partDuration)}
	h.unsaved, h.appended = map[hostPart]bool{}, map[replication.Slot]appendedRecord{}
	var names []string
	for _, region := range append([]string{channel.Region}, w.scenario.ListFollowerRegions(channel.Region)...) {
		member := cluster.RankNodes(channel.ID, w.directory.Members().InRegion(cluster.RoleRegional, region))[0]
		names, h.replicas = append(names, member.Name), append(h.replicas, w.nodeByName[member.Name])
		h.uplinks = append(h.uplinks, w.network.NewHostFlow(channel.Region, member))
	}
	for _, n := range h.replicas {
		n.replica.configureStream(h.stream, names)
	}
	for rendition := range channel.Group.LadderKbps {
		h.bitrates = append(h.bitrates, int(1000*channel.Group.GetKbps(rendition)))
	}
	w.hosts, w.hostByChannel[channel.ID] = append(w.hosts, h), h
	w.scheduler.schedule(h.start, h.publish)
	return &cluster.Channel{
		ID: channel.ID, Revision: 1, Region: channel.Region, Budget: delayBudget, ReplicaSet: cluster.ReplicaSet{Replicas: names},
	}
}

// findNumber returns the number of the part that is captured at the time at, which is negative before the show.
func (h *host) findNumber(at time.Duration) int {
	return int((at-h.start+time.Hour)/partDuration - time.Hour/partDuration)
}

// publish passes the new parts to the origin, and schedules the next call.
func (h *host) publish() {
	s := h.world.scheduler
	delay, epoch := h.findOrigin()
	for ; h.capturedCount < h.findNumber(s.now-delay-encoderDelay); h.capturedCount++ {
		for track := range h.listVideoTracks().With(media.TrackAudio).All() {
			h.unsaved[hostPart{h.capturedCount, track}] = true
		}
	}
	for h.start+h.getFrameStart(h.capturedFrameCount+1) <= s.now-delay-encoderDelay {
		h.capturedFrameCount++
	}
	if epoch == 0 {
		h.connection.suspend()
		s.schedule(s.now+originPollInterval, h.publish)
		return
	}
	if h.connection == nil || h.connection.epoch != epoch {
		h.connection = h.connect(h.replicas[h.origin], epoch)
	}
	h.connection.resume()
	next := time.Duration(h.capturedCount+1) * partDuration
	if h.world.hasPushViewers {
		next = min(next, h.getFrameStart(h.capturedFrameCount+1))
	}
	s.schedule(h.start+next+encoderDelay+delay, h.publish)
}

func (h *host) countOriginStart(epoch uint64) {
	w := h.world
	if epoch > h.latestEpoch && w.scheduler.now >= w.scenario.Warmup {
		h.originStartCount++
		w.getSecond().OriginStartCount++
		w.result.MaxOriginStartCount = max(w.result.MaxOriginStartCount, h.originStartCount)
	}
	h.latestEpoch = max(h.latestEpoch, epoch)
}

// findOrigin sets h.origin to the reachable replica that leads in the highest epoch, and returns
// the delay to it and that epoch. If there is none, it returns 0 and asks the first reachable one to lead.
func (h *host) findOrigin() (delay time.Duration, epoch uint64) {
	var first *node
	for index, n := range h.replicas {
		uplinkDelay, isOpen := h.uplinks[index].GetDelay()
		if !isOpen || n.isStopped {
			continue
		} else if first == nil {
			first = n
		}
		if status := n.replica.machine.GetStatus(h.stream); status.Leading && status.Epoch > epoch {
			h.origin, delay, epoch = index, uplinkDelay, status.Epoch
		}
	}
	if epoch == 0 && first != nil {
		first.replica.machine.RequestOrigin(h.stream)
	}
	return delay, epoch
}

func (h *host) listVideoTracks() (tracks media.TrackSet) {
	for rendition := range h.bitrates {
		tracks = tracks.With(media.TrackVideo0 + media.Track(rendition))
	}
	return tracks
}
