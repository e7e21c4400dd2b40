package distribution

import (
	"time"

	"github.com/sobel-market/livedge/internal/delivery/stage"
	"github.com/sobel-market/livedge/internal/media"
)

// delivery passes a stream's released rows to the Sink of a Subscription. A nil delivery passes nothing.
type delivery struct {
	stream       *stream
	subscription *Subscription
	demand       Demand
	backfills    [media.TrackCount]uint64
	// floors has the first index of each track that is delivered.
	floors [media.TrackCount]uint64
	// next is the first index whose entry is not delivered.
	next uint64
	// lastEntry is the newest entry that is delivered, or nil.
	lastEntry *media.IndexEntry
	cursors   [media.TrackCount]frameCursor
	// endingAge is the highest age of the chunks with IsEnding since lastEntry, or 0. announcedIncrease follows from it.
	endingAge, announcedIncrease time.Duration
	// retained are the tracks that were demanded when upstream shed them. Their
	// viewers leave, but they stay demanded until withdrawalTime after shedAt,
	// the last entry without them. A link would otherwise seem to have room for them.
	retained media.TrackSet
	shedAt   [media.TrackCount]time.Time
}

func newDelivery(s *stream, subscription *Subscription) *delivery {
	for _, r := range s.window.rows {
		r.delivered = 0
	}
	return &delivery{stream: s, subscription: subscription, next: s.window.oldest}
}

// setDemand starts and stops tracks, and delivers what the stream already has of them.
func (d *delivery) setDemand(demand Demand, backfills [media.TrackCount]uint64) {
	s, previous, previousBackfills := d.stream, d.demand, d.backfills
	d.demand, d.backfills = demand, backfills
	s.need.update()
	for track := range demand.Tracks.All() {
		if !previous.Tracks.Contains(track) {
			if d.floors[track], previousBackfills[track] = 0, 0; s.need.isWarm {
				d.floors[track] = s.window.getJoinIndex(track)
			}
			s.need.requireTrack(track, d.floors[track], !s.need.isWarm)
		}
		if fromIndex := backfills[track]; fromIndex != 0 && fromIndex != previousBackfills[track] {
			d.floors[track] = min(d.floors[track], fromIndex)
			s.need.requireTrack(track, fromIndex, false)
		}
	}
	s.route.applyNeed()
	d.deliverRows()
	for _, r := range s.window.rows {
		for track := range demand.Tracks.All() {
			d.deliverVideo(r, track)
		}
	}
	for track := range demand.Streamed.All() {
		d.deliverChunks(track)
	}
}

// deliverRows passes the released rows that the Sink has not seen to it.
func (d *delivery) deliverRows() {
	if d == nil {
		return
	}
	s, sink := d.stream, d.subscription.sink
	for _, r := range s.window.rows.getRowsFrom(d.next) {
		if r.entry == nil || r.index != d.next && r.entry.PartInSegment != 0 {
			continue
		}
		d.next, r.delivered = r.index+1, r.delivered.With(media.TrackIndex)
		audio, err := r.slots[media.TrackIndex].part.PackageAudio(r.audioConfig, &s.meter.stageTimes)
		if err != nil {
			s.hub.reportInvalid(s.channel, err)
		}
		d.retainShedTracks()
		renditions := stage.ListRenditions(r.entry)
		d.subscription.reachable.Store(uint32(renditions &^ r.shed))
		unavailable := r.shed
		if withdrawn := s.getWithdrawn(); withdrawn != 0 {
			// Its viewers keep a withdrawn track until the keyframe at which a lower one resumes.
			unavailable = r.shed&^s.route.primary.resuming | withdrawn
		}
		d.subscription.available.Store(uint32(getAvailable(renditions, unavailable, s.need.demanded)))
		d.subscription.groupLength.Store(int64(s.placement.getGroupLength()))
		d.announceEnding(r.entry)
		sink.PutEntry(r.entry, audio)
		for track := range d.demand.Playlists.All() {
			if r.playlists != nil && r.playlists[track].Gzip != nil {
				sink.PutPlaylist(track, r.entry.Index, r.playlists[track])
			}
		}
		r.playlists = nil
		d.lastEntry = r.entry
		for _, trackEntry := range r.entry.Tracks {
			if trackEntry.Track == media.TrackAudio || !trackEntry.Present {
				d.cursors[trackEntry.Track].observePart(r.entry, trackEntry)
			}
		}
		for track := range d.demand.Tracks.All() {
			d.deliverVideo(r, track)
		}
		for track := range d.demand.Streamed.All() {
			d.deliverChunks(track)
		}
	}
}

func (d *delivery) retainShedTracks() {
	s := d.stream
	shed := s.route.getShed() & (d.demand.Tracks | d.retained)
	retained := d.retained | shed
	for track := range retained.All() {
		if shed.Contains(track) {
			d.shedAt[track] = s.now
		} else if s.now.Sub(d.shedAt[track]) > withdrawalTime {
			retained = retained.Without(track)
		}
	}
	// Of the tracks that have resumed, only the highest is needed to show that it fits.
	if resumed := retained &^ shed; resumed != 0 {
		retained = shed | resumed&-resumed
	}
	if retained != d.retained {
		d.retained = retained
		s.need.update()
	}
}

// getAvailable returns the renditions that viewers may choose. One that nobody
// demands has not proved that it fits, so it is offered only if all lower ones are.
func getAvailable(renditions, shed, demanded media.TrackSet) (available media.TrackSet) {
	for track := range (renditions &^ shed).All() {
		if lower := renditions >> (track + 1) << (track + 1); demanded.Contains(track) || lower&shed == 0 {
			available = available.With(track)
		}
	}
	return available
}

// deliverVideo passes a demanded part to the Sink once it is saved and its entry is delivered.
func (d *delivery) deliverVideo(r *row, track media.Track) {
	if d == nil || !r.isSaved(track) || !r.delivered.Contains(media.TrackIndex) || r.delivered.Contains(track) || !d.demand.Tracks.Contains(track) || r.index < d.floors[track] {
		return
	}
	r.delivered = r.delivered.With(track)
	if pieces, err := r.slots[track].part.PackageVideo(&d.stream.meter.stageTimes); err != nil {
		d.stream.hub.reportInvalid(d.stream.channel, err)
	} else if trackEntry, _ := r.entry.FindTrack(track); trackEntry.Present {
		d.subscription.sink.PutVideo(track, r.entry.Index, pieces...)
		d.cursors[track].observePart(r.entry, trackEntry)
		d.deliverChunks(track)
	}
}
