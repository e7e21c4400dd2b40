package media

import (
	"fmt"
	"math"
	"time"

	"github.com/sobel-market/livedge/internal/protocol/wire"
)

// The extension of an entry has the fields that IndexEntry.AppendTo leaves out,
// in the protobuf wire format. New fields of an entry belong here.
const (
	fieldNextEventSequence = 1
	// fieldEvent occurs once for each of Events, in order, or not at all.
	fieldEvent = 2
	// fieldTrack occurs for each track that has a field other than its default.
	fieldTrack          = 3
	fieldIsShed         = 4
	fieldSession        = 5
	fieldIsHandoverDue  = 6
	fieldShowStartIndex = 7
	fieldBacklogDelay   = 8

	fieldEventSequence = 1
	fieldEventPriority = 2

	fieldTrackNumber     = 1
	fieldTrackCodec      = 2
	fieldTrackIsPushOnly = 3
	fieldTrackIsBlank    = 4
	fieldTrackFirstFrame = 5
	fieldTrackFrameCount = 6
	fieldTrackIsDerived  = 7
)

// AppendExtension appends the fields of e that AppendTo leaves out. It appends nothing if all are zero.
func (e *IndexEntry) AppendExtension(buffer []byte) []byte {
	buffer = wire.AppendUintField(buffer, fieldNextEventSequence, e.NextEventSequence)
	buffer = wire.AppendBoolField(buffer, fieldIsShed, e.IsShed)
	buffer = wire.AppendBoolField(wire.AppendUintField(buffer, fieldSession, e.Session), fieldIsHandoverDue, e.IsHandoverDue)
	buffer = wire.AppendUintField(buffer, fieldShowStartIndex, e.ShowStartIndex)
	buffer = wire.AppendUintField(buffer, fieldBacklogDelay, uint64(e.BacklogDelay/time.Second))
	var scratch [32]byte
	eventsStart, hasEventFields := len(buffer), false
	for _, event := range e.Events {
		fields := wire.AppendUintField(scratch[:0], fieldEventSequence, event.Sequence)
		fields = wire.AppendUintField(fields, fieldEventPriority, uint64(event.Priority))
		buffer, hasEventFields = wire.AppendBytesField(buffer, fieldEvent, fields), hasEventFields || len(fields) > 0
	}
	if !hasEventFields {
		buffer = buffer[:eventsStart]
	}
	for _, track := range e.Tracks {
		if track.Codec != CodecDefault || track.IsPushOnly || track.IsBlank || track.IsDerived || track.FirstFrame != 0 || track.FrameCount != 0 {
			fields := wire.AppendUintField(scratch[:0], fieldTrackNumber, uint64(track.Track))
			fields = wire.AppendUintField(fields, fieldTrackCodec, uint64(track.Codec))
			fields = wire.AppendBoolField(wire.AppendBoolField(fields, fieldTrackIsPushOnly, track.IsPushOnly), fieldTrackIsDerived, track.IsDerived)
			fields = wire.AppendUintField(wire.AppendUintField(fields, fieldTrackFirstFrame, track.FirstFrame), fieldTrackFrameCount, uint64(track.FrameCount))
			buffer = wire.AppendBytesField(buffer, fieldTrack, wire.AppendBoolField(fields, fieldTrackIsBlank, track.IsBlank))
		}
	}
	return buffer
}

// DecodeExtension is the inverse of AppendExtension, for an entry from ReadIndexEntry.
func (e *IndexEntry) DecodeExtension(extension []byte) error {
	var reader wire.Reader
	events := e.Events
	for field := range reader.ReadFields(extension) {
		switch {
		case field.Number == fieldNextEventSequence:
			e.NextEventSequence = field.Uint
		case field.Number == fieldIsShed:
			e.IsShed = field.Uint != 0
		case field.Number == fieldSession:
			e.Session = field.Uint
		case field.Number == fieldIsHandoverDue:
			e.IsHandoverDue = field.Uint != 0
		case field.Number == fieldShowStartIndex:
			e.ShowStartIndex = field.Uint
		case field.Number == fieldBacklogDelay:
			e.BacklogDelay = time.Duration(min(field.Uint, uint64(MaxBacklogDelay/time.Second))) * time.Second
		case field.Number == fieldEvent && len(events) > 0:
			events[0].readExtension(&reader, field.Bytes)
			events = events[1:]
		case field.Number == fieldTrack:
			e.readTrackExtension(&reader, field.Bytes)
		}
	}
	if err := reader.Err(); err != nil {
		return fmt.Errorf("decode the extension of entry %d: %w", e.Index, err)
	}
	return nil
}

func (e *Event) readExtension(reader *wire.Reader, message []byte) {
	for field := range reader.ReadFields(message) {
		switch field.Number {
		case fieldEventSequence:
			e.Sequence = field.Uint
		case fieldEventPriority:
			e.Priority = EventPriority(field.Uint)
		}
	}
}

func (e *IndexEntry) readTrackExtension(reader *wire.Reader, message []byte) {
	var track Track
	var codec Codec
	var isPushOnly, isBlank, isDerived bool
	var firstFrame, frameCount uint64
	for field := range reader.ReadFields(message) {
		switch field.Number {
		case fieldTrackNumber:
			track = Track(field.Uint)
		case fieldTrackCodec:
			codec = Codec(field.Uint)
		case fieldTrackIsPushOnly:
			isPushOnly = field.Uint != 0
		case fieldTrackIsBlank:
			isBlank = field.Uint != 0
		case fieldTrackIsDerived:
			isDerived = field.Uint != 0
		case fieldTrackFirstFrame:
			firstFrame = field.Uint
		case fieldTrackFrameCount:
			frameCount = field.Uint
		}
	}
	for position := range e.Tracks {
		if target := &e.Tracks[position]; target.Track == track {
			target.Codec, target.IsPushOnly, target.IsBlank, target.IsDerived = codec, isPushOnly, isBlank, isDerived
			target.FirstFrame, target.FrameCount = firstFrame, int(frameCount&math.MaxInt32)
		}
	}
	for position := range e.Configs {
		if e.Configs[position].Track == track {
			e.Configs[position].Codec = codec
		}
	}
}
