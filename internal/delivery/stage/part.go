package stage

import (
	"fmt"
	"time"

	"github.com/sobel-market/livedge/internal/control/plan"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/media/filler"
	"github.com/sobel-market/livedge/internal/protocol/fmp4"
)

// Form is how far along the chain a payload is.
type Form uint8

const (
	// FormSaved is the payload as the replicas store it.
	FormSaved Form = iota
	// FormExtracted is an index record with only its entry and its audio frames.
	FormExtracted
	// FormPackaged is an fMP4 video part, or an index record whose audio is one.
	FormPackaged

	formCount = 3
)

// GetForm returns the form in which track crosses the link at cut.
func GetForm(cut plan.Cut, track media.Track) Form {
	switch {
	case cut.IsRegional(plan.StagePackage):
		return FormPackaged
	case cut.IsRegional(plan.StageAudio) && track == media.TrackIndex:
		return FormExtracted
	}
	return FormSaved
}

// Part is an index record or a video part on its way through the chain. It
// runs each stage at most once. It is not safe for concurrent use.
type Part struct {
	index    uint64
	payloads [formCount][]byte
	// record is set for an index record, and is in recordForm.
	record     *media.IndexRecord
	recordForm Form
	// frames stands for the saved form of a video part, of framesSize bytes, until that is needed.
	frames     []media.Frame
	framesSize int
}

// NewRebuiltPart returns the video part at index with frames, whose saved form has size bytes.
func NewRebuiltPart(index uint64, frames []media.Frame, size int) *Part {
	return &Part{index: index, frames: frames, framesSize: size}
}

// NewPart returns the part of track at index whose payload is in form.
func NewPart(track media.Track, index uint64, form Form, payload []byte) (*Part, error) {
	part := &Part{index: index, recordForm: form}
	part.payloads[form] = payload
	if track != media.TrackIndex {
		return part, nil
	}
	var err error
	if part.record, err = media.DecodeIndexRecord(payload); err != nil {
		return nil, err
	}
	if part.record.Entry.Index != index {
		return nil, fmt.Errorf("index record %d holds entry %d", index, part.record.Entry.Index)
	}
	return part, nil
}

// Share returns a Part in FormSaved for another goroutine, or nil if p would have to decode or encode it. It copies no payload.
func (p *Part) Share() *Part {
	if p.payloads[FormSaved] == nil || p.recordForm != FormSaved {
		return nil
	}
	shared := &Part{index: p.index, payloads: [formCount][]byte{FormSaved: p.payloads[FormSaved]}}
	if p.record != nil {
		shared.record = new(*p.record)
	}
	return shared
}

// Entry returns the entry of an index record.
func (p *Part) Entry() *media.IndexEntry { return &p.record.Entry }

// GetFrames returns the encoded frames at the end of the payload, or nil if they are packaged or not encoded yet.
func (p *Part) GetFrames() []byte {
	switch {
	case p.record == nil:
		return p.payloads[FormSaved]
	case p.recordForm == FormPackaged:
		return nil
	}
	return p.record.Audio
}

// Size returns the number of payload bytes that p holds.
func (p *Part) Size() (size int) {
	for _, payload := range p.payloads {
		size += len(payload)
	}
	return size + p.framesSize
}

// Encode returns the payload in form. It fails for a form that precedes the
// one in which the part arrived, and for malformed frames.
func (p *Part) Encode(form Form, times *Times) ([]byte, error) {
	switch {
	case p.payloads[form] != nil:
	case p.frames != nil && form == FormSaved:
		p.payloads[form], p.frames, p.framesSize = media.EncodeFrames(p.frames), nil, 0
	case p.frames != nil && form == FormPackaged:
		defer times.addSince(plan.StagePackage, time.Now())
		p.payloads[form] = fmp4.AppendPart(nil, p.index, p.frames)
	case p.record != nil && p.recordForm <= form:
		if err := p.convertRecord(form, times); err != nil {
			return nil, err
		}
		p.payloads[form] = p.record.Encode()
	case p.record != nil && p.payloads[FormSaved] != nil:
		// Packaging has replaced the record, so extraction starts again from the saved form.
		saved, err := NewPart(media.TrackIndex, p.index, FormSaved, p.payloads[FormSaved])
		if err != nil {
			return nil, err
		}
		if p.payloads[form], err = saved.Encode(form, times); err != nil {
			return nil, err
		}
	case p.record == nil && form == FormPackaged:
		packaged, err := packageFrames(p.index, p.payloads[FormSaved], times)
		if err != nil {
			return nil, err
		}
		p.payloads[form] = packaged
	default:
		return nil, fmt.Errorf("part %d is not available in form %d", p.index, form)
	}
	return p.payloads[form], nil
}

// DropSavedForm frees the saved form of a video part that is packaged.
func (p *Part) DropSavedForm() { p.payloads[FormSaved], p.frames, p.framesSize = nil, nil, 0 }

// PackageVideo returns pieces whose concatenation is the packaged form of a video part. It copies no frame.
func (p *Part) PackageVideo(times *Times) (pieces [][]byte, err error) {
	if packaged := p.payloads[FormPackaged]; packaged != nil {
		return [][]byte{packaged}, nil
	}
	defer times.addSince(plan.StagePackage, time.Now())
	frames := p.frames
	if frames == nil {
		frames, err = media.DecodeFrames(make([]media.Frame, 0, 16), p.payloads[FormSaved])
	}
	return fmp4.SplitPart(p.index, frames), err
}

// PackageAudio returns the audio of an index record as fMP4: silence in config
// if the track is not present, and nil if the entry has no audio track.
func (p *Part) PackageAudio(config *media.TrackConfig, times *Times) ([]byte, error) {
	trackEntry, found := p.record.Entry.FindTrack(media.TrackAudio)
	if !found || config == nil {
		return nil, nil
	}
	if !trackEntry.Present {
		return packageFrames(p.index, filler.SilencePayload(trackEntry, *config), times)
	}
	err := p.convertRecord(FormPackaged, times)
	return p.record.Audio, err
}

// convertRecord runs audio extraction and packaging until the record is in form.
func (p *Part) convertRecord(form Form, times *Times) error {
	if p.recordForm < FormExtracted && form >= FormExtracted {
		start := time.Now()
		p.record.OriginState, p.recordForm = nil, FormExtracted
		times.addSince(plan.StageAudio, start)
	}
	if p.recordForm < FormPackaged && form == FormPackaged {
		if len(p.record.Audio) > 0 {
			packaged, err := packageFrames(p.index, p.record.Audio, times)
			if err != nil {
				return err
			}
			p.record.Audio = packaged
		}
		p.recordForm = FormPackaged
	}
	return nil
}

func packageFrames(index uint64, frames []byte, times *Times) ([]byte, error) {
	defer times.addSince(plan.StagePackage, time.Now())
	return fmp4.EncodePart(index, frames)
}
