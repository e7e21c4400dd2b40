package plan

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/klauspost/compress/snappy"

	"github.com/sobel-market/livedge/internal/protocol/wire"
)

const (
	// formatVersion is the first byte of an encoded report or update.
	formatVersion = 2
	// maxMessageBytes limits a message after decompression.
	maxMessageBytes = 32 << 20
	// maxListLength limits the links and the channels of a report.
	maxListLength = 1 << 16
)

func compressMessage(content []byte) []byte {
	return append([]byte{formatVersion}, snappy.Encode(nil, content)...)
}

func decompressMessage(message []byte) ([]byte, error) {
	if len(message) == 0 || message[0] != formatVersion {
		return nil, fmt.Errorf("message does not have format version %d", formatVersion)
	}
	if size, err := snappy.DecodedLen(message[1:]); err != nil || size > maxMessageBytes {
		return nil, fmt.Errorf("message length is invalid or exceeds %d bytes", maxMessageBytes)
	}
	return snappy.Decode(nil, message[1:])
}

// Encode returns the wire form of r. Durations are truncated to microseconds.
func (r *Report) Encode() []byte {
	var encoder fieldCodec
	encoder.visitReport(r)
	encoder.buffer = binary.AppendUvarint(encoder.buffer, uint64(len(r.Links)))
	for index := range r.Links {
		encoder.visitLink(&r.Links[index])
	}
	encoder.buffer = binary.AppendUvarint(encoder.buffer, uint64(len(r.Channels)))
	var trailer fieldCodec
	for id, channel := range r.Channels {
		encoder.visitString(&id)
		encoder.visitChannel(channel)
		trailer.visitChannelTrailer(channel)
	}
	if r.WriteInterval > 0 {
		trailer.visitDurations(&r.WriteInterval)
	}
	return compressMessage(append(encoder.buffer, trailer.buffer...))
}

// Decode is the inverse of Encode. It reuses the memory of the report that r
// held before, because a controller decodes up to 70,000 channels a second.
func (r *Report) Decode(message []byte) error {
	content, err := decompressMessage(message)
	if err != nil {
		return fmt.Errorf("decode report: %w", err)
	}
	reader := wire.NewReader(content)
	decoder := fieldCodec{reader: &reader}
	decoder.visitReport(r)
	r.Links = make([]LinkReport, reader.ReadCount(maxListLength))
	for index := range r.Links {
		decoder.visitLink(&r.Links[index])
	}
	channelCount := reader.ReadCount(maxListLength)
	r.storage = slices.Grow(r.storage[:0], channelCount)[:channelCount]
	if clear(r.Channels); r.Channels == nil {
		r.Channels = make(map[string]*ChannelReport, channelCount)
	}
	for index := range r.storage {
		channel := &r.storage[index]
		r.Channels[reader.ReadString()] = channel
		decoder.visitChannel(channel)
	}
	hasTrailer := reader.Len() > 0
	for index := range r.storage {
		channel := &r.storage[index]
		if hasTrailer {
			decoder.visitChannelTrailer(channel)
		} else {
			// A node that does not measure the shortfall cannot rule out a fault.
			channel.Shortfall, channel.EntryAge = ShortfallDelivery, Delay{}
			channel.Active.ChunkMilliseconds, channel.ChunkAge = 0, Delay{}
		}
		if err := channel.Active.Validate(); err != nil {
			reader.Fail(err)
		}
	}
	if r.WriteInterval = 0; reader.Len() > 0 {
		decoder.visitDurations(&r.WriteInterval)
	}
	if err := reader.Err(); err != nil {
		return fmt.Errorf("decode report: %w", err)
	}
	return nil
}

// fieldCodec reads each visited field from reader, or appends it to buffer if
// reader is nil, so that the order of the fields is written once.
type fieldCodec struct {
	reader *wire.Reader
	buffer []byte
}

func (c *fieldCodec) visitReport(report *Report) {
	visitIntegers(c, &report.PlanVersion)
	visitIntegers(c, &report.MemoryBytes)
	visitIntegers(c, &report.CoreCount)
	c.visitDurations(&report.Interval, &report.CPUTime)
	c.visitBool(&report.Degraded)
}

func (c *fieldCodec) visitLink(link *LinkReport) {
	c.visitString(&link.Peer)
	c.visitDurations(&link.RoundTrip)
	c.visitBool(&link.Congested)
	visitIntegers(c, &link.ReceivedBytes)
}

func (c *fieldCodec) visitChannel(channel *ChannelReport) {
	c.visitString(&channel.Upstream)
	c.visitBool(&channel.Moving)
	visitIntegers(c, &channel.Active.Cut)
	visitIntegers(c, &channel.Active.RenditionCap)
	visitIntegers(c, &channel.HLSViewers)
	visitIntegers(c, &channel.BackhaulBytes, &channel.MoveBytes, &channel.MemoryBytes)
	c.visitDurations(&channel.LastMileRoundTrip, &channel.PlayerBuffer, &channel.TakeoverAge)
	c.visitString(&channel.ShowState)
	c.visitPlayers(&channel.Players)
	for track := range channel.Viewers {
		visitIntegers(c, &channel.Viewers[track], &channel.Bitrates[track])
	}
	for stage := range channel.StageTime {
		c.visitDurations(&channel.StageTime[stage])
	}
	for _, delay := range []*Delay{&channel.Uplink, &channel.SavedAge, &channel.RelayAge, &channel.ReadyAge, &channel.PlaylistAge} {
		visitIntegers(c, &delay.Count)
		c.visitDurations(&delay.Max)
	}
}

// visitChannelTrailer visits the fields that follow the last channel, in the order of the
// channels. A node of release 65ef63e neither writes nor reads them.
func (c *fieldCodec) visitChannelTrailer(channel *ChannelReport) {
	visitIntegers(c, &channel.Shortfall)
	visitIntegers(c, &channel.EntryAge.Count)
	c.visitDurations(&channel.EntryAge.Max)
	visitIntegers(c, &channel.Active.ChunkMilliseconds)
	visitIntegers(c, &channel.ChunkAge.Count)
	c.visitDurations(&channel.ChunkAge.Max)
}

func (c *fieldCodec) visitPlayers(players *[]PlayerReport) {
	if c.reader == nil {
		c.buffer = binary.AppendUvarint(c.buffer, uint64(len(*players)))
	} else {
		*players = append([]PlayerReport(nil), make([]PlayerReport, c.reader.ReadCount(MaxPlayerReports))...)
	}
	for index := range *players {
		visitIntegers(c, &(*players)[index].Track)
		c.visitDurations(&(*players)[index].Delay)
	}
}

// visitIntegers encodes a negative value as 0.
func visitIntegers[T ~uint8 | ~int | ~int64 | ~uint64](c *fieldCodec, fields ...*T) {
	for _, field := range fields {
		if c.reader != nil {
			*field = T(c.reader.ReadUvarint())
		} else {
			c.buffer = binary.AppendUvarint(c.buffer, uint64(max(*field, 0)))
		}
	}
}

func (c *fieldCodec) visitDurations(fields ...*time.Duration) {
	for _, field := range fields {
		microseconds := field.Microseconds()
		if visitIntegers(c, &microseconds); c.reader != nil {
			*field = time.Duration(microseconds) * time.Microsecond
		}
	}
}

func (c *fieldCodec) visitBool(field *bool) {
	if c.reader != nil {
		*field = c.reader.ReadBool()
	} else {
		c.buffer = wire.AppendBool(c.buffer, *field)
	}
}

func (c *fieldCodec) visitString(field *string) {
	if c.reader != nil {
		*field = c.reader.ReadString()
	} else {
		c.buffer = wire.AppendBytes(c.buffer, *field)
	}
}
