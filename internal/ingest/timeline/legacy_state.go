package timeline

import (
	"fmt"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/wire"
)

// In version 1 of the origin state, an element of the optional list that another one of the
// same track follows is an extension. Its lag field holds a signed value above a tag.
const (
	legacyTagBits   = 4
	legacyTagDigest = 2
)

// readLegacyState is readState for a record of release 65ef63e or earlier. Its Parts have no DecodeTimes.
func readLegacyState(record *media.IndexRecord) (state *media.OriginState, counts []int, err error) {
	reader, entry := wire.NewReader(record.OriginState[1:]), &record.Entry
	state = &media.OriginState{Session: reader.ReadUvarint(), IsMapped: reader.ReadBool() && len(entry.Tracks) > 0}
	if state.IsMapped {
		state.Offset = time.Duration(reader.ReadVarint()) * time.Microsecond
		state.CaptureOffset = entry.CaptureTime.Sub(media.GetSessionStart(state.Session)) - (entry.Start - state.Offset)
		for _, trackEntry := range entry.Tracks {
			state.Parts = append(state.Parts, media.PartFrames{Track: trackEntry.Track, First: reader.ReadUvarint()})
			counts = append(counts, int(min(reader.ReadUvarint(), maxFramesPerPart)))
		}
		reader.ReadUvarint() // The mask of the skipped audio frames.
		readLegacyOptions(&reader, state.Parts)
	}
	if err := reader.Err(); err != nil {
		return nil, nil, fmt.Errorf("decode the origin state of entry %d: %w", entry.Index, err)
	}
	return state, counts, nil
}

func readLegacyOptions(reader *wire.Reader, parts []media.PartFrames) {
	var number uint64
	for previous := -1; reader.Len() > 0; {
		position := int(reader.ReadUint8())
		if position >= len(parts) {
			reader.Fail(fmt.Errorf("track position %d must be less than %d", position, len(parts)))
			return
		}
		part := &parts[position]
		if extension := (wire.Field{Uint: number}).Int(); position == previous && extension&(1<<legacyTagBits-1) == legacyTagDigest {
			part.Digest = uint32(extension >> legacyTagBits)
		}
		number, previous = reader.ReadUvarint(), position
		part.Lag, part.IsRepeat = time.Duration(number)*time.Millisecond, reader.ReadBool()
		if repeat := reader.ReadBytes(); len(repeat) > 0 {
			part.Repeat = repeat
		}
	}
}
