package catalog

import (
	"bytes"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/recording"
)

// A slate resets the decoder. If the pictures after a pause depend on those before it, the pause needs filler that follows from those.

// referenceEntryCount covers the pictures that a decoder holds.
const referenceEntryCount = 8

// LastPicture is the last picture of a run.
type LastPicture struct {
	// Index is that of its entry, and NextNumber follows its frame number in Session.
	Index      uint64        `json:"index"`
	Session    uint64        `json:"session"`
	NextNumber uint64        `json:"next_number"`
	Position   time.Duration `json:"position"`
	// Config is the track's latest configuration.
	Config []byte `json:"config"`
}

// Pause follows LastPicture of Track. The next picture, at End, may be no keyframe.
type Pause struct {
	Track media.Track `json:"track"`
	LastPicture
	End time.Duration `json:"end"`
}

// GetReferenceEntries returns the entries with the pictures that the next one can depend on.
func (p *Pause) GetReferenceEntries() Span {
	return Span{p.Index - min(p.Index-media.FirstIndex(media.GenerationOf(p.Index)), referenceEntryCount-1), p.Index + 1}
}

func (t *Timeline) setLastPicture(track media.Track, picture LastPicture) {
	if t.LastPictures == nil {
		t.LastPictures = map[media.Track]LastPicture{}
	}
	t.LastPictures[track] = picture
}

func (t *Timeline) updateVideoConfig(config media.TrackConfig) {
	if picture := t.LastPictures[config.Track]; !bytes.Equal(picture.Config, config.Data) {
		picture.Config = bytes.Clone(config.Data)
		t.setLastPicture(config.Track, picture)
	}
}

// addPictures takes a run of video from the position first to last.
func (t *Timeline) addPictures(run *recording.Run, first, last time.Duration) {
	latest := t.LastPictures[run.Track]
	added := LastPicture{run.Record.Entry.Index, run.Session, run.First + uint64(run.Count), last, latest.Config}
	if run.Session > latest.Session || run.Session == latest.Session && added.NextNumber > latest.NextNumber {
		t.setLastPicture(run.Track, added)
	}
	// The pictures after a pause can be late, and so follow later ones.
	if hole := t.Holes[run.Track]; hole.isFollowedBy(run) {
		t.addPause(run, hole, first)
		t.Holes[run.Track] = added
	} else if latest.isFollowedBy(run) {
		t.addPause(run, latest, first)
	} else if latest.Session == run.Session && latest.NextNumber < run.First && first-latest.Position >= media.MinPause {
		if t.Holes == nil {
			t.Holes = map[media.Track]LastPicture{}
		}
		t.Holes[run.Track] = latest
	}
}

func (p *LastPicture) isFollowedBy(run *recording.Run) bool {
	return p.Session == run.Session && p.NextNumber == run.First
}

// addPause marks the time between previous and run, which starts at the position first, if that is a Pause. No entry tells whether late frames start with a keyframe.
func (t *Timeline) addPause(run *recording.Run, previous LastPicture, first time.Duration) {
	trackEntry, _ := run.Record.Entry.FindTrack(run.Track)
	if duration := first - previous.Position; trackEntry.Keyframe && !run.IsBacklog || duration < media.MinPause || duration > media.BacklogReach {
		return
	}
	pause := Pause{run.Track, previous, first}
	for index := t.findSegment(pause.Position); index < t.findSegment(pause.End); index++ {
		t.markPause(index, pause)
	}
	t.OpenPauses = append(t.OpenPauses, pause)
}

// markPause adds pause to the segment at index, whose end it covers.
func (t *Timeline) markPause(index int, pause Pause) {
	segment := &t.Segments[index]
	segment.Pauses = append(slices.Clip(segment.Pauses), pause)
	segment.Tracks |= t.Segments[t.findSegment(pause.Position)].Tracks.Without(media.TrackAudio)
	segment.Revision++
}

// cutPauses precedes a cut of the open segment at position.
func (t *Timeline) cutPauses(position time.Duration) {
	t.OpenPauses = slices.DeleteFunc(t.OpenPauses, func(pause Pause) bool { return pause.End < position })
	for _, pause := range t.OpenPauses {
		if pause.Position < position {
			t.markPause(len(t.Segments)-1, pause)
		}
	}
}
