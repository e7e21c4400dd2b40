package distribution

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/stage"
)

const (
	// stepUpHeadroom is the share of a link's rate that a rendition must fit into
	// to return. One that is carried may use the whole rate, which prevents flapping.
	stepUpHeadroom = 0.9
	// spareRateShare is the use of a link's rate below which backfill and repair fit too.
	spareRateShare = 0.75
	// minSpareRate is the least rate in bit/s at which a link has room for another channel.
	minSpareRate = 2_500_000
	// trackOverhead is the rate in bit/s of a track's message headers and fMP4 boxes.
	trackOverhead = 8000
	// Each allocation after a dropped part leaves backoffIncrease more of the
	// rate unused, up to maxBackoff, and each other one backoffDecrease less.
	backoffIncrease = 0.05
	backoffDecrease = 0.01
	maxBackoff      = 0.5
)

// linkClaim is what one subscriber needs of a link.
type linkClaim struct {
	subscriber *subscriber
	channel    string
	// rank orders the claims, highest first.
	rank                           int
	renditions, demanded, optional media.TrackSet
	bitrates                       [media.TrackCount]int
	// carried are the renditions that the link carries: before allocateRenditions
	// those of the previous allocation, and after it the new ones.
	carried media.TrackSet
	// dropped are the tracks of which the transport has dropped a part.
	dropped media.TrackSet
}

// getBitrate returns the video rate of the claim if the link carries only
// allowed. Viewers of a higher rendition then watch the best allowed one.
func (c *linkClaim) getBitrate(allowed media.TrackSet) (bitrate int64) {
	tracks := c.demanded & allowed
	if c.demanded&^allowed != 0 {
		tracks |= allowed & -allowed
	}
	for track := range tracks.All() {
		bitrate += int64(c.bitrates[track]) + trackOverhead
	}
	return bitrate
}

// allocateRenditions divides bitsPerSecond among claims. Every channel gets its
// lowest rendition before any gets a higher one. It reports whether the
// optional tracks fit as well.
func allocateRenditions(claims []linkClaim, bitsPerSecond int64) (fitsOptional bool) {
	slices.SortFunc(claims, func(a, b linkClaim) int {
		return cmp.Or(cmp.Compare(b.rank, a.rank), cmp.Compare(a.channel, b.channel))
	})
	allowed := make([]media.TrackSet, len(claims))
	var total, optionalTotal int64
	for level := range media.MaxRenditions {
		for position := range claims {
			claim, current := &claims[position], allowed[position]
			remaining := claim.renditions &^ current
			if remaining == 0 || bits.OnesCount8(uint8(current)) != level {
				continue
			}
			track := media.Track(bits.Len8(uint8(remaining)) - 1)
			increase, limit := claim.getBitrate(current.With(track))-claim.getBitrate(current), bitsPerSecond
			if claim.demanded&remaining == 0 {
				// Nobody watches this rendition. Offer it only if it would fit.
				if total+int64(claim.bitrates[track]) <= limit {
					allowed[position] = current.With(track)
				}
				continue
			}
			if !claim.carried.Contains(track) {
				limit = int64(stepUpHeadroom * float64(limit))
			}
			if total+increase <= limit {
				allowed[position], total = current.With(track), total+increase
			}
		}
	}
	fitsOptional = true
	for position := range claims {
		claim := &claims[position]
		claim.carried = allowed[position]
		fitsOptional = fitsOptional && claim.demanded&^claim.carried == 0
		for track := range (claim.optional & claim.renditions).All() {
			optionalTotal += int64(claim.bitrates[track])
		}
	}
	return fitsOptional && float64(total+optionalTotal) <= stepUpHeadroom*float64(bitsPerSecond)
}

// allocateLink sheds or restores renditions on the link to p. Only Run calls it.
func (h *Hub) allocateLink(p *peer) {
	state := p.state.Load()
	if wasAllocated := p.isAllocated.Swap(state.Congested); !state.Congested && !wasAllocated {
		return
	}
	p.mutex.Lock()
	subscribers := slices.Collect(maps.Keys(p.subscribers))
	p.mutex.Unlock()
	claims := make([]linkClaim, 0, len(subscribers))
	for _, sub := range subscribers {
		claims = append(claims, sub.stream.getClaim(sub))
	}
	if slices.ContainsFunc(claims, func(claim linkClaim) bool { return claim.dropped != 0 }) {
		p.backoff = min(p.backoff+backoffIncrease, maxBackoff)
	} else if p.backoff = max(p.backoff-backoffDecrease, 0); !state.Congested {
		p.backoff = 0
	}
	budget := (1 - p.backoff) * float64(state.VideoBitsPerSecond)
	fitsOptional := !state.Congested || allocateRenditions(claims, int64(budget))
	var demandedRate int64
	isShedding := false
	for _, claim := range claims {
		var shed media.TrackSet
		if state.Congested {
			shed = claim.renditions &^ claim.carried
		}
		isShedding = isShedding || shed&claim.demanded != 0
		demandedRate += claim.getBitrate(claim.renditions)
		sub := claim.subscriber
		sub.stream.mutex.Lock()
		h.metrics.shedRenditions.Add(float64(bits.OnesCount8(uint8(shed &^ sub.linkShed & claim.demanded))))
		// The parts that follow a dropped one cannot be decoded.
		sub.linkShed, sub.suspended, sub.isOptionalShed = shed, sub.suspended|shed|claim.dropped, !fitsOptional
		sub.stream.mutex.Unlock()
	}
	p.isShedding.Store(isShedding)
	p.hasSpareRate.Store(state.Congested && float64(demandedRate) <= spareRateShare*budget && budget > minSpareRate)
}

func (s *stream) getClaim(sub *subscriber) linkClaim {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	claim := linkClaim{subscriber: sub, channel: s.channel, bitrates: s.meter.getBitrates(), dropped: media.TrackSet(sub.dropped.Swap(0))}
	if sub.mode != modeFull {
		return claim
	}
	claim.renditions, claim.carried = s.renditions&^s.getShed(), stage.AllRenditions&^sub.linkShed
	claim.demanded, claim.optional = sub.demanded&s.renditions, sub.optional
	if claim.renditions == 0 {
		claim.demanded = 0
	}
	// Only the magnitude of the audience counts, so that the order is stable.
	claim.rank = bits.Len(uint(sub.viewerCount))
	if record, found := s.hub.Directory.FindChannel(s.channel); found {
		claim.rank += record.Priority * bits.UintSize
	}
	return claim
}

// initShedding starts a new subscriber without video if its link is already
// shedding. The next allocation decides what it gets.
func (s *stream) initShedding(sub *subscriber) {
	sub.linkShed, sub.suspended, sub.isOptionalShed = 0, 0, sub.peer.state.Load().Congested
	if sub.peer.isShedding.Load() {
		sub.linkShed, sub.suspended = stage.AllRenditions, stage.AllRenditions
	}
	if sub.linkShed != 0 || sub.isOptionalShed {
		// The last allocation of a congestion may be running without this subscriber.
		sub.peer.isAllocated.Store(true)
	}
}

// resumeTracks resumes the suspended tracks for which the link has room and
// that have a keyframe in the index record of r.
func (s *stream) resumeTracks(sub *subscriber, r *row) {
	if r.index+1 < s.next {
		return
	}
	entry := r.slots[media.TrackIndex].part.Entry()
	for track := range (sub.suspended &^ sub.linkShed).All() {
		trackEntry, isDeclared := entry.FindTrack(track)
		if isDeclared && (!trackEntry.Present || !trackEntry.Keyframe) {
			continue
		}
		sub.suspended = sub.suspended.Without(track)
		if sub.floors[track] = r.index; sub.getTracks().Contains(track) {
			s.sendRange(sub, track, trackRange{from: r.index}, noIndex)
		}
	}
}
