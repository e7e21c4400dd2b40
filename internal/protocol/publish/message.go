// Package publish encodes the native publish protocol, which
// docs/protocols.md specifies.
package publish

import (
	"encoding/binary"
	"fmt"
	"math"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/wire"
)

const (
	// Scheme is the scheme of a regional node's publish URL.
	Scheme = "livedge"
	// ALPN is the TLS application protocol. All versions of the protocol share it.
	ALPN = "livedge-publish/1"
	// Version is the protocol version of this package. A peer that states none has version 1, and decodes as 0.
	Version = 2

	// MaxVideoFrameSize is the size limit of one access unit.
	MaxVideoFrameSize = 4 << 20
	// MaxAudioFrameSize is the size limit of one AAC frame: 768 bytes for each of 8 channels.
	MaxAudioFrameSize = 6144
	// MaxConfigSize is the size limit of a decoder configuration.
	MaxConfigSize = 2048
	// MaxFragmentSize is the size limit of the data in one video fragment.
	MaxFragmentSize = 16000
	// MaxTimestamp bounds decode times, so that sums of times cannot overflow.
	MaxTimestamp = 20 * 365 * 24 * time.Hour
	// MaxCompositionOffset bounds the magnitude of a composition offset.
	MaxCompositionOffset = 10 * time.Second
	// MaxContinuousStep is the largest change of the capture offset between frames with one discontinuity number.
	MaxContinuousStep = 1500 * time.Millisecond

	maxRouteURLs = 16
)

type messageType uint8

const (
	typeHello messageType = iota + 1
	typeRoute
	typeRefusal
	typePing
	typePong
	typeClaim
	typeStart
	typeConfig
	typeFrame
	typeFragment
	typeAcknowledgement
	typeFinish
	typeStandbys
	typeResume
	typeTargetBitrate
	typeCreditRequest
	typeCredit
	typeSendInterval
)

// Message is one of the message types of this package, by value.
type Message interface {
	appendBody(buffer []byte) ([]byte, messageType)
}

// Lane is the purpose of a connection. A host has one of each to a node.
type Lane uint8

const (
	// LaneControl carries audio, the headers of video frames and all control messages.
	LaneControl Lane = iota
	// LaneVideo carries the data of video frames, and the frames with Frame.IsBacklog.
	LaneVideo
)

// Hello is the host's first message on each connection.
type Hello struct {
	Lane      Lane
	Channel   string
	StreamKey string
}

func (m Hello) appendBody(buffer []byte) ([]byte, messageType) {
	return wire.AppendBytes(wire.AppendBytes(append(buffer, byte(m.Lane)), m.Channel), m.StreamKey), typeHello
}

// Term orders the origins of a channel.
type Term struct {
	Generation uint32
	Epoch      uint64
}

// After reports whether t is later than other.
func (t Term) After(other Term) bool {
	return t.Generation > other.Generation || t.Generation == other.Generation && t.Epoch > other.Epoch
}

func (t Term) appendTo(buffer []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(t.Generation)), t.Epoch)
}

func readTerm(reader *wire.Reader) Term {
	return Term{Generation: uint32(reader.ReadUvarint()), Epoch: reader.ReadUvarint()}
}

// Route tells the host whether the sender is the origin and which nodes may become it.
type Route struct {
	IsOrigin bool
	// Term is set if IsOrigin is true.
	Term Term
	// SelfURL is the sender's publish URL.
	SelfURL string
	// URLs are the publish URLs of the channel's replicas, the likeliest origin first.
	URLs []string
	// Version is the sender's. Only an origin of version 2 or later sends Resume and accepts Frame.IsBacklog.
	Version int
}

func (m Route) appendBody(buffer []byte) ([]byte, messageType) {
	buffer = wire.AppendBytes(m.Term.appendTo(wire.AppendBool(buffer, m.IsOrigin)), m.SelfURL)
	return binary.AppendUvarint(appendURLs(buffer, m.URLs), uint64(m.Version)), typeRoute
}

// Standbys tells the origin which other replicas the host reaches without delay.
type Standbys struct{ URLs []string }

func (m Standbys) appendBody(buffer []byte) ([]byte, messageType) {
	return appendURLs(buffer, m.URLs), typeStandbys
}

func appendURLs(buffer []byte, urls []string) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(urls)))
	for _, url := range urls {
		buffer = wire.AppendBytes(buffer, url)
	}
	return buffer
}

func readURLs(reader *wire.Reader) (urls []string) {
	for range reader.ReadCount(maxRouteURLs) {
		urls = append(urls, reader.ReadString())
	}
	return urls
}

// RefusalCode is the reason for a Refusal.
type RefusalCode uint8

// A host must not retry after a Refusal, except as documented for CodeReplaced and CodeUnknownChannel.
const (
	// CodeUnauthorized: the stream key is wrong, rotated or revoked, or the channel has ended.
	CodeUnauthorized RefusalCode = iota + 1
	// CodeReplaced: a newer session publishes the channel. The host may send its backlog after a Start with IsReplaced.
	CodeReplaced
	// CodeInvalidMedia: a configuration or a frame is unsupported or malformed.
	CodeInvalidMedia
	// CodeUnknownChannel: this node does not know the channel. Another node may.
	CodeUnknownChannel
)

// Refusal is the node's last message on a connection.
type Refusal struct {
	Code   RefusalCode
	Reason string
}

func (m Refusal) appendBody(buffer []byte) ([]byte, messageType) {
	return wire.AppendBytes(append(buffer, byte(m.Code)), m.Reason), typeRefusal
}

func (m Refusal) Error() string { return m.Reason }

// Is matches any Refusal with the same Code.
func (m Refusal) Is(target error) bool {
	other, isRefusal := target.(Refusal)
	return isRefusal && other.Code == m.Code
}

// Ping requests a Pong on the same connection.
type Ping struct{ Value uint64 }

func (m Ping) appendBody(buffer []byte) ([]byte, messageType) {
	return binary.AppendUvarint(buffer, m.Value), typePing
}

// Pong echoes the Value of a Ping and adds the cluster time.
type Pong struct {
	Value uint64
	Time  time.Time
}

func (m Pong) appendBody(buffer []byte) ([]byte, messageType) {
	return binary.AppendVarint(binary.AppendUvarint(buffer, m.Value), m.Time.UnixMicro()), typePong
}

// ClaimReason is why a host sends a Claim. An unknown value counts as ReasonOriginUnreachable.
type ClaimReason uint8

const (
	// ReasonNoOrigin asks the node to become the origin if no other node is.
	ReasonNoOrigin ClaimReason = iota
	// ReasonOriginUnreachable also asks for a handover from an origin that does not hear the host.
	ReasonOriginUnreachable
	// ReasonLateMedia asks the node to replace an origin whose acknowledgements are late.
	ReasonLateMedia
	// ReasonLateSaves asks for the same if the node's link to the origin has a deep queue.
	// The host's own path to the origin is not slow.
	ReasonLateSaves
)

// Claim asks the node to become the origin.
type Claim struct{ Reason ClaimReason }

func (m Claim) appendBody(buffer []byte) ([]byte, messageType) {
	return append(buffer, byte(m.Reason)), typeClaim
}

// Start precedes media on both lanes. Every unacknowledged frame follows it.
type Start struct {
	Term Term
	// Session is the cluster time at which the host started, in microseconds
	// since 1970. The largest session publishes.
	Session uint64
	// FirstUnacknowledged is each track's lowest unacknowledged frame number. That of
	// media.TrackIndex, which has no frames, is 1 once the session has changed its generation.
	FirstUnacknowledged [media.TrackCount]uint64
	// Version is the host's. From version 2 on, the host promises for the whole session:
	//   - The numbers of a track's frames are consecutive, and their decode times rise strictly.
	//   - Discontinuity is shared by all tracks, and never falls as a track's numbers rise. It rises
	//     wherever CaptureOffset changes by more than MaxContinuousStep.
	//   - Audio frames with one Discontinuity and one configuration are a whole number
	//     of frame durations apart, to the microsecond. The origin fills a gap with silence.
	//   - A resent frame is identical in every field and in its data, and has the same configuration.
	//
	// The origin establishes the first three for an earlier host, on each connection.
	Version int
	// IsOnNode is true if the publisher runs on a regional node, so that its unsaved frames are lost with that node.
	IsOnNode bool
	// IsReplaced is true after a Refusal with CodeReplaced. The host then replaces no other, and sends only backlog frames.
	IsReplaced bool
}

// IsResumed reports whether the session has sent frames to an earlier origin.
func (m Start) IsResumed() bool { return m.FirstUnacknowledged != [media.TrackCount]uint64{} }

func (m Start) appendBody(buffer []byte) ([]byte, messageType) {
	buffer = binary.AppendUvarint(m.Term.appendTo(buffer), m.Session)
	for _, number := range m.FirstUnacknowledged {
		buffer = binary.AppendUvarint(buffer, number)
	}
	if buffer = binary.AppendUvarint(buffer, uint64(m.Version)); m.IsOnNode || m.IsReplaced {
		buffer = wire.AppendBool(buffer, m.IsOnNode)
	}
	if m.IsReplaced {
		buffer = wire.AppendBool(buffer, true)
	}
	return buffer, typeStart
}

// Config declares a track and applies to its following frames.
type Config media.TrackConfig

func (m Config) appendBody(buffer []byte) ([]byte, messageType) {
	return binary.AppendUvarint(media.TrackConfig(m).AppendTo(buffer), uint64(m.Codec)), typeConfig
}

// Frame is an audio frame, or a video frame without its data. The numbers of a track's
// frames without IsBacklog rise after each Start, and may skip frames at any time.
type Frame struct {
	Track    media.Track
	Keyframe bool
	// Number counts the frames of Track in the session from 0.
	Number uint64
	// Discontinuity is as in media.SourceFrame.
	Discontinuity uint32
	// DecodeTime is on the host's media clock, which all tracks share.
	DecodeTime        time.Duration
	CompositionOffset time.Duration
	// CaptureOffset is the cluster time of capture minus the session's start minus DecodeTime.
	CaptureOffset time.Duration
	// Size is the length of the frame's data.
	Size int
	// Data is empty for video.
	Data []byte
	// Checksum is the XXH64 of a video frame's data, or 0 if the host sends none.
	Checksum uint64
	// IsBacklog marks a frame that is only for the recording, and is no part of the frame's identity.
	// It travels on the video lane in any order, and the latest Config on that lane applies to it.
	IsBacklog bool
}

func (m Frame) appendBody(buffer []byte) ([]byte, messageType) {
	buffer = binary.AppendUvarint(wire.AppendBool(append(buffer, byte(m.Track)), m.Keyframe), m.Number)
	for _, value := range [...]time.Duration{m.DecodeTime, m.CompositionOffset, m.CaptureOffset} {
		buffer = binary.AppendVarint(buffer, value.Microseconds())
	}
	if buffer = append(binary.AppendUvarint(buffer, uint64(m.Size)), m.Data...); m.Track.IsVideo() {
		buffer = binary.BigEndian.AppendUint64(buffer, m.Checksum)
	}
	return wire.AppendBool(binary.AppendUvarint(buffer, uint64(m.Discontinuity)), m.IsBacklog), typeFrame
}

func readFrame(reader *wire.Reader) Frame {
	frame := Frame{
		Track: readMediaTrack(reader), Keyframe: reader.ReadBool(), Number: reader.ReadUvarint(),
		DecodeTime:        readDuration(reader, "decode time", MaxTimestamp),
		CompositionOffset: readDuration(reader, "composition offset", MaxCompositionOffset),
		CaptureOffset:     readDuration(reader, "capture offset", 2*MaxTimestamp),
	}
	if frame.Track.IsVideo() {
		if frame.Size = readSize(reader, MaxVideoFrameSize); reader.Len() >= 8 {
			frame.Checksum = reader.ReadUint64()
		}
	} else {
		frame.Size = readSize(reader, MaxAudioFrameSize)
		frame.Data = reader.ReadFixed(uint64(frame.Size))
	}
	frame.Discontinuity, frame.IsBacklog = uint32(readOptional(reader, math.MaxUint32)), readOptional(reader, 1) != 0
	return frame
}

// Fragment is a range of a video frame's data. The fragments of one track's
// frame are sent in order, and those of different tracks may interleave.
// Reader reassembles them and returns only complete frames.
type Fragment struct {
	Track  media.Track
	Number uint64
	// Size is the length of the whole frame, and Offset the position of Data in it.
	Size, Offset int
	Data         []byte
}

func (m Fragment) appendBody(buffer []byte) ([]byte, messageType) {
	buffer = binary.AppendUvarint(append(buffer, byte(m.Track)), m.Number)
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(m.Size)), uint64(m.Offset))
	return append(buffer, m.Data...), typeFragment
}

// Acknowledgement gives the final outcome of consecutive frames of one track.
type Acknowledgement struct {
	Track media.Track
	// FirstFrame and FrameCount are the range of frame numbers.
	FirstFrame uint64
	FrameCount int
	// Saved is true if the frames are flushed to disk in two regions. Otherwise
	// they were discarded, and PartIndex and Hash are zero.
	Saved bool
	// PartIndex is the index of the part that holds the frames.
	PartIndex uint64
	// Hash is the XXH64 of the saved part's payload.
	Hash uint64
	// IsBacklog is true if the frames were late. PartIndex is then a result of
	// media.ToBacklogIndex, and Hash is that of the whole media.BacklogRecord.
	IsBacklog bool
}

func (m Acknowledgement) appendBody(buffer []byte) ([]byte, messageType) {
	buffer = binary.AppendUvarint(binary.AppendUvarint(append(buffer, byte(m.Track)), m.FirstFrame), uint64(m.FrameCount))
	buffer = binary.AppendUvarint(wire.AppendBool(buffer, m.Saved), m.PartIndex)
	return wire.AppendBool(binary.BigEndian.AppendUint64(buffer, m.Hash), m.IsBacklog), typeAcknowledgement
}

// Resume answers a Start on the control lane. It follows the acknowledgements of
// all frames from Start.FirstUnacknowledged on that the origin knows to be saved.
type Resume struct {
	// Term is that of the Start.
	Term Term
}

func (m Resume) appendBody(buffer []byte) ([]byte, messageType) {
	return m.Term.appendTo(buffer), typeResume
}

// TargetBitrate advises the host's encoder.
type TargetBitrate struct {
	// Bitrate is for all tracks together, in bit/s. 0 withdraws the advice.
	Bitrate int
}

func (m TargetBitrate) appendBody(buffer []byte) ([]byte, messageType) {
	return binary.AppendUvarint(buffer, uint64(m.Bitrate)), typeTargetBitrate
}

// Finish follows the session's last frame, and makes the origin cut what it
// holds. The origin echoes it when the resulting entries are saved.
type Finish struct {
	// EndShow ends the show at once instead of after the reconnect window.
	EndShow bool
}

func (m Finish) appendBody(buffer []byte) ([]byte, messageType) {
	return wire.AppendBool(buffer, m.EndShow), typeFinish
}

func readMediaTrack(reader *wire.Reader) media.Track {
	track := media.ReadTrack(reader)
	if track != media.TrackAudio && !track.IsVideo() {
		reader.Fail(fmt.Errorf("track %s must be audio or a video rendition", track))
	}
	return track
}

func readDuration(reader *wire.Reader, name string, limit time.Duration) time.Duration {
	microseconds := reader.ReadVarint()
	if microseconds > limit.Microseconds() || microseconds < -limit.Microseconds() {
		reader.Fail(fmt.Errorf("%s %d µs exceeds the limit %s", name, microseconds, limit))
		return 0
	}
	return time.Duration(microseconds) * time.Microsecond
}

func readSize(reader *wire.Reader, limit int) int {
	size := reader.ReadUvarint()
	if size > uint64(limit) {
		reader.Fail(fmt.Errorf("size %d exceeds the limit %d", size, limit))
		return 0
	}
	return int(size)
}

// readOptional reads a trailing field, which is 0 if the peer's version lacks it.
func readOptional(reader *wire.Reader, limit uint64) uint64 {
	if reader.Len() == 0 {
		return 0
	}
	value := reader.ReadUvarint()
	if value > limit {
		reader.Fail(fmt.Errorf("trailing field %d exceeds the limit %d", value, limit))
		return 0
	}
	return value
}
