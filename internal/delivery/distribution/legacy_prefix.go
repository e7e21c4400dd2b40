package distribution

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/sobel-market/livedge/internal/media"
)

// A node of release 65ef63e sends the start of an open video part in pieces, unasked, and then
// only the rest. This file puts them together during a rolling upgrade. No newer node sends any.

// assembly is a video part that arrives in pieces, in any order.
type assembly struct {
	epoch uint64
	// pieces is ordered by offset.
	pieces []*item
}

// putPiece takes an itemPrefix, or an itemPart with an offset.
func (s *stream) putPiece(r *row, received *item) {
	current := r.slots[received.track]
	if current.isSaved || current.part != nil && received.epoch <= current.epoch || current.prefix != nil && received.epoch < current.prefix.epoch {
		s.settleSlot(r, received.track, false)
		return
	}
	if current.prefix == nil || current.prefix.epoch != received.epoch {
		current.prefix = &assembly{epoch: received.epoch}
	}
	pieces := append(current.prefix.pieces, new(*received)) //nolint:gocritic // The result is stored below.
	slices.SortStableFunc(pieces, func(a, b *item) int { return cmp.Compare(a.offset, b.offset) })
	current.prefix.pieces = pieces
	var payload []byte
	for _, piece := range pieces {
		if piece.offset > uint64(len(payload)) {
			return
		}
		if payload = append(payload[:piece.offset], piece.payload...); piece.itemType != itemPart {
			continue
		}
		if current.prefix, piece.payload = nil, payload; media.HashPayload(payload) != piece.hash {
			s.hub.reportInvalid(s.channel, fmt.Errorf("pieces of part %d of %s do not match its hash", toMediaIndex(r.index), received.track))
			return
		}
		s.putPart(r, piece)
		return
	}
}
