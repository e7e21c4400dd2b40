package checker

import (
	"fmt"
	"sync"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/testbed/history"
)

const (
	// ringSize parts are 12.8 s, twice the age up to which a part is served.
	ringSize = 64
	// The result keeps the hash of one part in digestSampling, or of about
	// maxDigestCount parts of each track if that is fewer, for the comparison with
	// the read-back and with other shards.
	digestSampling = 61
	maxDigestCount = 2000
	// A ring of samples has a slot for each frame at 60 fps, for 8 s.
	sampleRingSize   = 512
	sampleSlotLength = 16 * time.Millisecond
	// samplesPerDigest keeps the number of sampled frames near that of sampled parts.
	samplesPerDigest = 8
)

func chooseDigestSampling(channelCount int, duration time.Duration) uint64 {
	return uint64(max(digestSampling, channelCount*int(duration/sampleLength)/maxDigestCount))
}

// witness is the first observation of a part or an entry.
type witness struct {
	index, hash uint64
	node        int
}

type witnessRing [ringSize]witness

// The kinds of things that have one content.
const (
	subjectPart = iota
	subjectEntry
	subjectSegment
	subjectSilence
	subjectCount
)

// channelContents remembers the recent parts and entries of one channel, across viewers.
type channelContents struct {
	mutex sync.Mutex
	rings [subjectCount][media.TrackCount]*witnessRing
	// samples has the first observation of each recent host frame, by capture time.
	samples [media.TrackCount]*[sampleRingSize]history.Sample
}

// findWitness returns the first observation of event's index, which is event
// itself if isNew.
func (c *channelContents) findWitness(subject int, event *history.Event) (first witness, isNew bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	ring := &c.rings[subject][event.Track]
	if *ring == nil {
		*ring = new(witnessRing)
	}
	slot := &(*ring)[event.Index%ringSize]
	if slot.hash != 0 && slot.index == event.Index {
		return *slot, false
	}
	first = witness{event.Index, event.Hash, event.Node}
	if slot.index <= event.Index {
		*slot = first
	}
	return first, true
}

func (c *Checker) checkEntry(event *history.Event) {
	if event.Text != "" {
		c.report(RuleEntryChanged, event, "the playlist of %s is malformed: %s", event.Track, event.Text)
		return
	}
	subject, name := subjectEntry, "part"
	if event.Flags.Has(history.FlagSegment) {
		subject, name = subjectSegment, "segment"
	}
	if first, _ := c.contents[event.Channel].findWitness(subject, event); first.hash != event.Hash {
		c.report(RuleEntryChanged, event, "the listing of %s %s/%d differs from the one that %s sent", name, event.Track, event.Index, c.getNodeName(first.node))
	}
}

// checkContent checks the bytes of a part or a chunk from an edge.
func (c *Checker) checkContent(event *history.Event) {
	if event.Frames.Defect != "" {
		c.report(RuleOneContent, event, "part %s/%d %s", event.Track, event.Index, event.Frames.Defect)
		return
	}
	if event.Frames.Substitute != 0 {
		c.checkSubstitute(*event)
		return
	}
	c.checkSamples(event)
	if event.Kind == history.KindChunk {
		return
	}
	subject := subjectPart
	if event.Flags.Has(history.FlagFallback) {
		if event.Track.IsVideo() {
			return
		}
		subject = subjectSilence
	}
	switch first, isNew := c.contents[event.Channel].findWitness(subject, event); {
	case subject == subjectSilence && event.Frames.Count > 0:
		c.report(RuleOneContent, event, "part %s/%d is marked as silence, and has %d host frames", event.Track, event.Index, event.Frames.Count)
	case isNew && subject == subjectPart:
		c.checkDigest(event)
	case first.hash != event.Hash:
		c.report(RuleOneContent, event, "part %s/%d has hash %x (%d bytes, %d host frames), and had %x at %s",
			event.Track, event.Index, event.Hash, event.Size, event.Frames.Count, first.hash, c.getNodeName(first.node))
	}
}

// checkSubstitute requires a lower rendition, and the bytes of that rendition's canonical URL.
func (c *Checker) checkSubstitute(event history.Event) {
	substitute := event.Frames.Substitute
	if !event.Track.IsVideo() || substitute <= event.Track {
		c.report(RuleOneContent, &event, "part %s/%d is replaced by %s, which is not a lower rendition", event.Track, event.Index, substitute)
		return
	}
	event.Track, event.Frames.Substitute, event.Flags = substitute, 0, event.Flags&^history.FlagFallback
	c.checkContent(&event)
}

func (c *Checker) checkDigest(event *history.Event) {
	if (event.Index+uint64(event.Channel))%c.digestSampling != 0 {
		return
	}
	c.compareDigest(event, fmt.Sprintf("part %s/%s/%d", c.channels[event.Channel].ID, event.Track, event.Index), event.Hash)
}

func (c *Checker) compareDigest(event *history.Event, key string, hash uint64) {
	c.mutex.Lock()
	first, found := c.result.Digests[key]
	if !found {
		c.result.Digests[key] = hash
	}
	c.mutex.Unlock()
	if found && first != hash {
		c.report(RuleOneContent, event, "%s has hash %x, and had %x earlier", key, hash, first)
	}
}

// checkSamples requires one content of each host frame, in every chunk and part that carries it.
func (c *Checker) checkSamples(event *history.Event) {
	for _, sample := range event.Samples {
		switch first, isNew := c.contents[event.Channel].findSample(event.Track, sample); {
		case first.Hash != sample.Hash:
			c.report(RuleOneContent, event, "the frame of %s/%d captured at %s has hash %x, and had %x earlier", event.Track, event.Index, sample.Capture, sample.Hash, first.Hash)
		case isNew && uint64(sample.Capture)*0x9e3779b97f4a7c15>>32%(c.digestSampling*samplesPerDigest) == 0:
			c.compareDigest(event, fmt.Sprintf("frame %s/%s at %s", c.channels[event.Channel].ID, event.Track, sample.Capture), sample.Hash)
		}
	}
}

// findSample returns the first observation of the frame, which is sample itself if isNew.
func (c *channelContents) findSample(track media.Track, sample history.Sample) (first history.Sample, isNew bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.samples[track] == nil {
		c.samples[track] = new([sampleRingSize]history.Sample)
	}
	slot := &c.samples[track][uint64(sample.Capture/sampleSlotLength)%sampleRingSize]
	if slot.Hash != 0 && slot.Capture == sample.Capture {
		return *slot, false
	}
	if slot.Hash == 0 || slot.Capture < sample.Capture {
		*slot = sample
	}
	return sample, true
}
