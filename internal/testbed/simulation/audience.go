package simulation

import (
	"bytes"
	"time"

	"github.com/sobel-market/livedge/internal/delivery/distribution"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/hls"
)

const (
	delayBudget = 1500 * time.Millisecond
	// maxAudioAge is that at which players skip audio, and maxStallFreePause the
	// time between two entries that their buffer hides.
	maxAudioAge       = 1800 * time.Millisecond
	maxStallFreePause = 700 * time.Millisecond
	lastMileDelay     = 20 * time.Millisecond
	joinTimeout       = 2 * time.Second
	// An edge keeps a track and a channel for these times after their last viewer.
	trackIdleTimeout   = 4 * time.Second
	channelIdleTimeout = 8 * time.Second
	// historyLength is the number of parts that an audience remembers.
	historyLength = 64
)

// audience is the viewers of one channel on one edge node, who all choose the
// same rendition. It implements distribution.Sink.
type audience struct {
	edge         *edge
	host         *host
	subscription *distribution.Subscription
	viewerCount  int
	// joinedAt is when the first viewer asked for the channel, and usedAt when it last had one.
	joinedAt, usedAt time.Duration
	rendition        int
	trackUsedAt      [media.TrackCount]time.Duration
	// parts has the tracks that have arrived, by index modulo historyLength.
	parts [historyLength]struct {
		index  int
		tracks media.TrackSet
	}
	// indexes has the index of each entry that has arrived, by the number of its parts modulo historyLength.
	indexes [historyLength]struct{ number, index int }
	entryAt time.Duration
	// chunks describes the last chunk of each track.
	chunks [media.TrackCount]struct {
		nextFrame       uint64
		receivedAt, age time.Duration
	}
	// silence is the length of the present gap in the audio.
	silence time.Duration
}

func (a *audience) addPart(track media.Track, index uint64) {
	part := &a.parts[index%historyLength]
	if part.index != int(index) {
		part.index, part.tracks = int(index), 0
	}
	part.tracks = part.tracks.With(track)
}

func (a *audience) PutEntry(entry *media.IndexEntry, _ []byte) {
	a.addPart(media.TrackAudio, entry.Index)
	number := int(entry.Start / partDuration)
	a.indexes[number%historyLength].number, a.indexes[number%historyLength].index = number, int(entry.Index)
	a.entryAt = a.edge.node.scheduler.now
}

func (a *audience) PutVideo(track media.Track, index uint64, _ ...[]byte) { a.addPart(track, index) }

// PutChunk checks that no frame comes twice or has another's bytes.
func (a *audience) PutChunk(chunk *media.Chunk) {
	w, stream := a.host.world, &a.chunks[chunk.Track]
	if chunk.FirstFrame < stream.nextFrame || !bytes.Equal(chunk.Payload, a.host.generateFrame(chunk.Track, int(chunk.FirstFrame)).AppendTo(nil)) {
		w.addViolation("chunks: %v got frame %d of %s after frame %d, or with other bytes", a, chunk.FirstFrame, chunk.Track, stream.nextFrame-1)
	}
	stream.nextFrame, stream.receivedAt, stream.age = chunk.EndFrame(), w.scheduler.now, a.edge.node.Now().Sub(chunk.CaptureTime)
}

func (*audience) AnnounceDelay(time.Duration) {}

func (a *audience) PutPlaylist(media.Track, uint64, hls.Playlist) {}

// findTracks returns the tracks that a viewer has of the part that is age old.
func (a *audience) findTracks(age time.Duration) media.TrackSet {
	number := a.host.findNumber(a.edge.node.scheduler.now - age + a.edge.lag + lastMileDelay)
	if number < 0 || a.indexes[number%historyLength].number != number {
		return 0
	}
	index := a.indexes[number%historyLength].index
	if a.parts[index%historyLength].index != index {
		return 0
	}
	return a.parts[index%historyLength].tracks
}

// selectRendition demands the highest available rendition up to maxBitrate, or else the lowest.
func (a *audience) selectRendition(now time.Duration, maxBitrate int) {
	available := a.subscription.Available()
	for a.rendition = 0; a.rendition < len(a.host.bitrates)-1; a.rendition++ {
		if a.host.bitrates[a.rendition] <= maxBitrate && (a.entryAt == 0 || available.Contains(media.TrackVideo0+media.Track(a.rendition))) {
			break
		}
	}
	if a.viewerCount > 0 {
		a.usedAt, a.trackUsedAt[media.TrackVideo0+media.Track(a.rendition)] = now, now
	}
	demand := distribution.Demand{ViewerCount: max(a.viewerCount, 1)}
	for track := range a.host.listVideoTracks().All() {
		if usedAt := a.trackUsedAt[track]; usedAt > 0 && now-usedAt < trackIdleTimeout {
			demand.Tracks = demand.Tracks.With(track)
		}
	}
	if a.host.world.hasPushViewers {
		demand.Streamed = demand.Tracks.With(media.TrackAudio)
	}
	a.subscription.SetDemand(demand)
}

// samplePlayout adds one partDuration of the audience's viewing to second.
func (a *audience) samplePlayout(now time.Duration, second *Second) {
	if a.viewerCount == 0 || now-a.joinedAt < joinTimeout {
		a.silence = 0
		return
	}
	if a.silence += partDuration; a.findTracks(maxAudioAge).Contains(media.TrackAudio) && now-a.entryAt <= maxStallFreePause {
		a.silence = 0
	}
	if a.silence > second.MaxAudioGap {
		second.MaxAudioGap, second.silentAudience = a.silence, a
	}
	second.SampleCount += a.viewerCount
	if last := &a.chunks[media.VideoTrack(a.rendition)]; last.receivedAt > 0 && now-last.receivedAt < partDuration {
		second.StreamedCount += a.viewerCount
		second.ChunkAgeSum += last.age * time.Duration(a.viewerCount)
	}
	tracks := a.findTracks(delayBudget)
	if tracks.Without(media.TrackAudio) == 0 {
		second.OutOfBudgetCount += a.viewerCount
		second.OutOfBudgetByRegion[a.edge.node.Region] += a.viewerCount
	}
	if !tracks.Contains(media.TrackVideo0) {
		second.ReducedCount += a.viewerCount
		second.reducedAudience = a
	}
}

// String names the channel and the node.
func (a *audience) String() string { return a.host.ID + " on " + a.edge.node.Name }
