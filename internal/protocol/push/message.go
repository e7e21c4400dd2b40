// Package push defines what livedge's own players exchange with an edge: the
// session document, the push request and the messages of the push stream.
// docs/protocols.md is the specification.
package push

import (
	"encoding/binary"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/wire"
)

const (
	// Version is the protocol version in the session document and in ContentType.
	Version = 1
	// ContentType is the media type of a push response.
	ContentType = "application/vnd.livedge.push.v1"
	// HeartbeatInterval is the longest time for which an edge sends nothing on a
	// push response that is being read.
	HeartbeatInterval = 400 * time.Millisecond
	// MaxMessageSize bounds the body of a message.
	MaxMessageSize = 16 << 20
)

// Type is the first byte of a message. Readers skip types that they do not know.
type Type uint8

// The message types.
const (
	TypeStatus Type = 1 + iota
	TypeEntry
	TypeInit
	TypePart
	TypeGap
	TypeMove
	TypeEnd
	TypeSwitch
	TypeChunk
	// TypePadding has a body without meaning. An edge measures the path with it.
	TypePadding
)

// Message is one of Status, Entry, Init, Part, Chunk, Gap, Switch, Move and End.
type Message interface {
	// AppendTo appends the framed message.
	AppendTo(buffer []byte) []byte
}

// Status is the first message of a response. It is repeated at each segment,
// when a field other than a time changes, and as the heartbeat.
type Status struct {
	// ServerTime is the cluster time at which the edge wrote the message. Only
	// the first Status of a response is certain not to have waited in a queue.
	ServerTime time.Time
	Degraded   bool
	// ContentAge is the time since the end of the newest entry was captured.
	ContentAge time.Duration
	// Available has the tracks that the site can deliver now.
	Available media.TrackSet
	// Isolated is true while the edge reaches no regional node, so another site is
	// likely to have what it lacks. Earlier versions omit the field.
	Isolated bool
	// DelayIncrease, unless 0, announces that frames will soon arrive this much later, in longer chunks
	// or whole parts. It has a resolution of 1 ms. Earlier versions omit the field.
	DelayIncrease time.Duration
}

// Entry is one index entry. It precedes the parts with its index.
type Entry struct{ *media.IndexEntry }

// Init is the initialization section of the following parts of Track.
type Init struct {
	Track   media.Track
	Version uint32
	// Codec is an RFC 6381 codec string.
	Codec string
	Data  []byte
}

// Part is the fMP4 fragment that the part's URL also returns. Data is empty if
// chunks have delivered the part's frames.
type Part struct {
	Track media.Track
	Index uint64
	Data  []byte
}

// Gap states that this response omits indexes [From, To) of Track. A gap on
// media.TrackIndex omits the entries and the parts of all tracks. Chunks of
// those indexes that were sent remain valid. If From equals To, the track's next
// Chunk skips frames.
type Gap struct {
	Track    media.Track
	From, To uint64
	Cause    Cause
}

// Switch announces that the response's video continues on Track, with a keyframe
// or a gap. It needs Request.AllowsSubstitute or Request.MaxRendition.
type Switch struct {
	// Track is media.TrackAudio if the response carries no video until the next Switch.
	Track media.Track
	// Reason is 0 from an edge of an earlier release, which omits the other fields too.
	Reason SwitchReason
	// Index is that of the next Part or Gap of Track. The viewer may already
	// have it, and later ones, of the previous track.
	Index uint64
	// Bandwidth is the edge's estimate for the path in bit/s, or 0 if it has none.
	Bandwidth int
}

// SwitchReason is the reason for a Switch.
type SwitchReason uint8

const (
	// SwitchAvailability means that the renditions that the edge offers have changed.
	SwitchAvailability SwitchReason = 1 + iota
	// SwitchStart names the first video track of a response with Request.MaxRendition.
	SwitchStart
	// SwitchCongestion means that the path does not carry the previous track.
	SwitchCongestion
	// SwitchHeadroom means that the path carries a higher rendition.
	SwitchHeadroom
)

func (r SwitchReason) String() string {
	return findName(uint8(r), "availability", "start", "congestion", "headroom")
}

// Move asks the viewer to continue at another edge. The response goes on until
// the viewer closes it or the edge stops.
type Move struct {
	// URL is the base URL of a suggested edge, and Site its site. Both may be empty.
	URL, Site string
}

// End is the last message of a response.
type End struct{ Reason EndReason }

// Cause is the reason for a Gap.
type Cause uint8

const (
	// CauseHost means that the media did not reach the origin in time.
	CauseHost Cause = 1 + iota
	// CauseUpstream means that the media did not reach the site in time.
	CauseUpstream
	// CauseSlowReader means that the viewer did not read the response in time.
	CauseSlowReader
	// CauseExpired means that the requested position is older than the live window.
	CauseExpired
	// CauseNewGeneration means that the channel continues under a new stream identity.
	CauseNewGeneration
	// CauseKeyframe means that the request asked to start video at a keyframe.
	CauseKeyframe
)

func (c Cause) String() string {
	return findName(uint8(c), "host", "upstream", "slow_reader", "expired", "new_generation", "keyframe")
}

// EndReason is the reason for an End.
type EndReason uint8

const (
	// EndOfShow follows the parts of a show's last entry.
	EndOfShow EndReason = 1 + iota
	// EndChannelClosed means that an operator ended or deleted the channel.
	EndChannelClosed
	// EndUnauthorized means that the playback token expired or became necessary.
	EndUnauthorized
	// EndShutdown means that the edge is stopping. Another edge can continue.
	EndShutdown
)

func (r EndReason) String() string {
	return findName(uint8(r), "end_of_show", "channel_closed", "unauthorized", "shutdown")
}

// findName returns the name of value in an enumeration that starts at 1.
func findName(value uint8, names ...string) string {
	if value == 0 || int(value) > len(names) {
		return "unknown"
	}
	return names[value-1]
}

func appendFrame(buffer []byte, messageType Type, body []byte) []byte {
	return wire.AppendBytes(append(buffer, byte(messageType)), body)
}

// AppendTo implements Message.
func (s Status) AppendTo(buffer []byte) []byte {
	body := binary.AppendUvarint(make([]byte, 0, 24), uint64(s.ServerTime.UnixMicro()))
	body = binary.AppendUvarint(body, uint64(max(0, s.ContentAge.Milliseconds())))
	body = wire.AppendBool(append(wire.AppendBool(body, s.Degraded), byte(s.Available)), s.Isolated)
	return appendFrame(buffer, TypeStatus, binary.AppendUvarint(body, uint64(s.DelayIncrease.Milliseconds())))
}

// AppendTo implements Message.
func (e Entry) AppendTo(buffer []byte) []byte {
	body := binary.AppendUvarint(e.IndexEntry.AppendTo(make([]byte, 0, 512)), e.NextEventSequence)
	body = binary.AppendUvarint(wire.AppendBool(body, e.IsHandoverDue), e.Session)
	for _, track := range e.Tracks {
		// Viewers get filler for a track that is not present, and a derived track has the numbers of another.
		if e.Session == 0 || track.FrameCount == 0 || !track.Present || track.IsDerived {
			body = append(body, 0)
		} else {
			body = binary.AppendUvarint(binary.AppendUvarint(body, uint64(track.FrameCount)), track.FirstFrame)
		}
	}
	if e.ShowStartIndex > 0 {
		body = binary.AppendUvarint(body, e.ShowStartIndex)
	}
	return appendFrame(buffer, TypeEntry, body)
}

// AppendTo implements Message.
func (i Init) AppendTo(buffer []byte) []byte {
	body := wire.AppendBytes(binary.AppendUvarint([]byte{byte(i.Track)}, uint64(i.Version)), i.Codec)
	return appendFrame(buffer, TypeInit, append(body, i.Data...))
}

// AppendTo implements Message.
func (p Part) AppendTo(buffer []byte) []byte {
	return append(p.AppendHeader(buffer, len(p.Data)), p.Data...)
}

// AppendHeader appends the message without its data, of which dataSize bytes must follow. It ignores p.Data.
func (p Part) AppendHeader(buffer []byte, dataSize int) []byte {
	fields := binary.AppendUvarint(append(make([]byte, 0, 16), byte(p.Track)), p.Index)
	buffer = binary.AppendUvarint(append(buffer, byte(TypePart)), uint64(len(fields)+dataSize))
	return append(buffer, fields...)
}

// AppendTo implements Message.
func (g Gap) AppendTo(buffer []byte) []byte {
	body := append(make([]byte, 0, 24), byte(g.Track), byte(g.Cause))
	return appendFrame(buffer, TypeGap, binary.AppendUvarint(binary.AppendUvarint(body, g.From), g.To))
}

// AppendTo implements Message.
func (s Switch) AppendTo(buffer []byte) []byte {
	body := append(make([]byte, 0, 24), byte(s.Track), byte(s.Reason))
	return appendFrame(buffer, TypeSwitch, binary.AppendUvarint(binary.AppendUvarint(body, s.Index), uint64(s.Bandwidth)))
}

// PaddingSize is the size of the message of AppendPadding, with its framing.
const PaddingSize = 512

// AppendPadding appends a message of TypePadding.
func AppendPadding(buffer []byte) []byte {
	const framingSize = 3
	return appendFrame(buffer, TypePadding, make([]byte, PaddingSize-framingSize))
}

// AppendTo implements Message.
func (m Move) AppendTo(buffer []byte) []byte {
	return appendFrame(buffer, TypeMove, wire.AppendBytes(wire.AppendBytes(nil, m.URL), m.Site))
}

// AppendTo implements Message.
func (e End) AppendTo(buffer []byte) []byte {
	return appendFrame(buffer, TypeEnd, []byte{byte(e.Reason)})
}
