package distribution

import (
	"encoding/binary"
	"fmt"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/plan"
	"github.com/sobel-market/livedge/internal/stage"
	"github.com/sobel-market/livedge/internal/wire"
)

// mode is how much a subscription delivers.
type mode uint8

const (
	// modeClosed ends a subscription.
	modeClosed mode = iota
	// modeNotices delivers no payload, only save notices and announcements.
	modeNotices
	// modeRecords adds live index records.
	modeRecords
	// modeFull adds video, playlists and backfill.
	modeFull

	modeCount
)

// request is the whole state of one subscription. The subscriber sends it when
// it changes and once every refreshInterval.
type request struct {
	channel string
	// id is random. A request with a new id replaces the subscription, and one
	// with the same id and a lower sequence is ignored.
	id, sequence uint64
	interest
	// viewerCount includes the viewers of the subscriber's own subscribers.
	viewerCount int
	ranges      [media.TrackCount]trackRange
}

// interest is the part of a request whose change is sent at once.
type interest struct {
	mode mode
	// depth is the subscriber's distance from its site's owner node, which has 0.
	depth uint8
	// cut applies to the parts before moveIndex, and nextCut to the others.
	cut, nextCut plan.Cut
	moveIndex    uint64
	// demanded are the video tracks that viewers need. optional tracks travel
	// only while the link has room, and are not repaired.
	demanded, optional media.TrackSet
	// joining are the tracks that start at the sender's last keyframe.
	joining   media.TrackSet
	playlists media.TrackSet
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

// dropVideoPositions turns a request that a partition has delayed into a join,
// since its viewers no longer need the video from before the partition.
func (r *request) dropVideoPositions() {
	r.joining = r.demanded
	clear(r.ranges[media.TrackVideo0:])
}

// fetch asks for one saved part that did not arrive. It needs no subscription.
type fetch struct {
	media.PartKey
	cut plan.Cut
	// heldHash is that of the unsaved payload that the asker holds, or 0. If it
	// is the saved one, a notice is the whole answer.
	heldHash uint64
	// isLast marks the last attempt for a video part.
	isLast bool
}

// A batch is formatVersion followed by records, each with one of these tags.
const (
	tagRequest = iota
	tagFetch

	tagCount
)

func (r *request) appendTo(batch []byte) []byte {
	batch = wire.AppendBytes(append(batch, tagRequest), r.channel)
	batch = append(batch, byte(r.mode), r.depth, byte(r.cut), byte(r.nextCut),
		byte(r.demanded), byte(r.optional), byte(r.joining), byte(r.playlists))
	for _, value := range [...]uint64{r.id, r.sequence, r.moveIndex, uint64(r.viewerCount)} {
		batch = binary.AppendUvarint(batch, value)
	}
	for track := range r.getTracks().All() {
		batch = binary.AppendUvarint(binary.AppendUvarint(batch, r.ranges[track].from), r.ranges[track].skip)
	}
	return batch
}

func readRequest(reader *wire.Reader) (r request) {
	r.channel = reader.ReadString()
	r.mode, r.depth = mode(readBelow(reader, "mode", uint8(modeCount))), reader.ReadUint8()
	r.cut, r.nextCut = readCut(reader), readCut(reader)
	for _, tracks := range [...]*media.TrackSet{&r.demanded, &r.optional, &r.joining} {
		*tracks = media.TrackSet(reader.ReadUint8()) & stage.AllRenditions
	}
	r.playlists = media.TrackSet(reader.ReadUint8()).Without(media.TrackIndex)
	r.id, r.sequence, r.moveIndex = reader.ReadUvarint(), reader.ReadUvarint(), reader.ReadUvarint()
	r.viewerCount = int(uint32(reader.ReadUvarint()))
	for track := range r.getTracks().All() {
		r.ranges[track] = trackRange{from: reader.ReadUvarint(), skip: reader.ReadUvarint()}
	}
	return r
}

func (f *fetch) appendTo(batch []byte) []byte {
	batch = append(f.AppendTo(append(batch, tagFetch)), byte(f.cut))
	return wire.AppendBool(binary.AppendUvarint(batch, f.heldHash), f.isLast)
}

// decodeBatch calls onRequest or onFetch for each record, up to the first error.
func decodeBatch(batch []byte, onRequest func(*request), onFetch func(*fetch)) error {
	reader := wire.NewReader(batch)
	for readVersion(&reader); reader.Len() > 0; {
		if readBelow(&reader, "record tag", tagCount) == tagRequest {
			if decoded := readRequest(&reader); reader.Err() == nil {
				onRequest(&decoded)
			}
			continue
		}
		decoded := fetch{PartKey: media.ReadPartKey(&reader), cut: readCut(&reader), heldHash: reader.ReadUvarint(), isLast: reader.ReadBool()}
		if reader.Err() == nil {
			onFetch(&decoded)
		}
	}
	if err := reader.Err(); err != nil {
		return fmt.Errorf("decode a %d-byte batch of requests: %w", len(batch), err)
	}
	return nil
}
