package distribution

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/sobel-market/livedge/internal/control/plan"
	"github.com/sobel-market/livedge/internal/delivery/stage"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/wire"
)

// mode is how much a subscription delivers.
type mode uint8

const (
	// modeClosed ends a subscription.
	modeClosed mode = iota
	// modeNotices delivers save notices, as transport.RedundantAudio.
	modeNotices
	// modeProbe delivers index records as transport.RedundantAudio, and video in bandDetour.
	modeProbe
	// modeFull delivers index records as transport.Audio, video and playlists.
	modeFull

	modeCount
)

// request is the whole state of one subscription. The subscriber sends it when it changes.
type request struct {
	channel string
	// leaseID is that of the batch.
	leaseID uint64
	interest
	// viewerCount and underservedCount include the viewers of the subscriber's own subscribers.
	viewerCount, underservedCount int
	ranges                        [media.TrackCount]trackRange
}

// interest is the part of a request whose every change is sent.
type interest struct {
	mode mode
	// isDetour puts the video in bandDetour.
	isDetour bool
	// depth is the subscriber's distance from its site's owner node, which has 0.
	depth uint8
	// cut applies to the parts before moveIndex, and nextCut to the others.
	cut, nextCut plan.Cut
	moveIndex    uint64
	// demanded are the video tracks that viewers need. optional tracks travel
	// only while the link has room, and are not repaired.
	demanded, optional media.TrackSet
	// joining are the tracks that start at the sender's last keyframe, or for
	// media.TrackIndex at a segment start that the sender chooses.
	joining   media.TrackSet
	playlists media.TrackSet
	// streamed are the tracks that travel in chunks: media.TrackAudio and any of demanded. In modeNotices, only
	// their notices do. The sender collects the chunks of each chunkLength, a whole number of milliseconds below 256.
	streamed    media.TrackSet
	chunkLength time.Duration
}

// trackRange names the parts of a track that a subscriber lacks.
type trackRange struct {
	// from is the first such part, or 0 if the subscriber has no position.
	from uint64
	// skip has bit n set if part from+n is not needed.
	skip uint64
}

func (r trackRange) skips(index uint64) bool { return r.skip>>(index-r.from)&1 != 0 }

func (i *interest) getTracks() media.TrackSet {
	return (i.demanded | i.optional).With(media.TrackIndex)
}

func (i *interest) getCut(index uint64) plan.Cut {
	if index < i.moveIndex {
		return i.cut
	}
	return i.nextCut
}

func (i *interest) hasPayloads() bool { return i.mode >= modeProbe }

// fetch asks for one saved part that did not arrive. It needs no subscription.
type fetch struct {
	media.PartKey
	cut plan.Cut
	// heldHash is that of the unsaved payload that the asker holds, or 0. If it
	// is the saved one, a notice is the whole answer. It may also be mismatchHash.
	heldHash uint64
}

// mismatchHash is the heldHash of an asker whose chunks of the part do not give its bytes.
const mismatchHash = 1

// A batch is formatVersion and a leasePosition, followed by records, each with one of these tags.
const (
	tagRequest = iota
	tagFetch

	tagCount
)

func (p leasePosition) appendTo(batch []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(append(batch, formatVersion), p.id), p.sequence)
}

func (r *request) appendTo(batch []byte) []byte {
	batch = wire.AppendBool(wire.AppendBytes(append(batch, tagRequest), r.channel), r.isDetour)
	batch = append(batch, byte(r.mode), r.depth, byte(r.cut), byte(r.nextCut),
		byte(r.demanded), byte(r.optional), byte(r.joining), byte(r.playlists))
	// Release 65ef63e reads only the low 32 bits, and so sends whole parts.
	audience := uint64(uint32(r.viewerCount)) | uint64(r.streamed)<<32 | uint64(uint8(r.chunkLength/time.Millisecond))<<40
	audience |= uint64(min(r.underservedCount, maxUnderservedCount)) << 48
	batch = binary.AppendUvarint(binary.AppendUvarint(batch, r.moveIndex), audience)
	for track := range r.getTracks().All() {
		batch = binary.AppendUvarint(binary.AppendUvarint(batch, r.ranges[track].from), r.ranges[track].skip)
	}
	return batch
}

func readRequest(reader *wire.Reader) (r request) {
	r.channel, r.isDetour = reader.ReadString(), reader.ReadBool()
	r.mode, r.depth = mode(readBelow(reader, "mode", uint8(modeCount))), reader.ReadUint8()
	r.cut, r.nextCut = readCut(reader), readCut(reader)
	for _, tracks := range [...]*media.TrackSet{&r.demanded, &r.optional} {
		*tracks = media.TrackSet(reader.ReadUint8()) & stage.AllRenditions
	}
	r.joining = media.TrackSet(reader.ReadUint8()) & r.getTracks()
	r.playlists = media.TrackSet(reader.ReadUint8()).Without(media.TrackIndex)
	r.moveIndex = reader.ReadUvarint()
	audience := reader.ReadUvarint()
	r.viewerCount, r.chunkLength = int(uint32(audience)), time.Duration(uint8(audience>>40))*time.Millisecond
	r.streamed, r.underservedCount = media.TrackSet(audience>>32)&r.demanded.With(media.TrackAudio), int(audience>>48)
	for track := range r.getTracks().All() {
		r.ranges[track] = trackRange{from: reader.ReadUvarint(), skip: reader.ReadUvarint()}
	}
	return r
}

func (f *fetch) appendTo(batch []byte) []byte {
	return binary.AppendUvarint(append(f.AppendTo(append(batch, tagFetch)), byte(f.cut)), f.heldHash)
}

// decodeRequests calls onRequest or onFetch for each record, up to the first
// error. It skips the requests unless accept returns true for the position of the batch.
func decodeRequests(batch []byte, accept func(leasePosition) bool, onRequest func(*request), onFetch func(*fetch)) error {
	reader := wire.NewReader(batch)
	readVersion(&reader)
	position := leasePosition{id: reader.ReadUvarint(), sequence: reader.ReadUvarint()}
	for isAccepted := reader.Err() == nil && accept(position); reader.Len() > 0; {
		if readBelow(&reader, "record tag", tagCount) == tagRequest {
			if decoded := readRequest(&reader); reader.Err() == nil && isAccepted {
				decoded.leaseID = position.id
				onRequest(&decoded)
			}
			continue
		}
		decoded := fetch{PartKey: media.ReadPartKey(&reader), cut: readCut(&reader), heldHash: reader.ReadUvarint()}
		if reader.Err() == nil {
			onFetch(&decoded)
		}
	}
	if err := reader.Err(); err != nil {
		return fmt.Errorf("decode a %d-byte batch of requests: %w", len(batch), err)
	}
	return nil
}
