package srt

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/asticode/go-astits"

	"github.com/sobel-market/livedge/internal/ingest/source"
)

const (
	packetSize = astits.MpegTsPacketSize
	syncByte   = 0x47
	// flushTimeout is how long a video PES without a length waits for more data. Otherwise only the next PES ends it.
	flushTimeout = 500 * time.Millisecond
	// maxInterleavedAudio is the longest audio between two packets of one picture. A stall of the connection does not count.
	maxInterleavedAudio = 100 * time.Millisecond
	// mediaTimeout is how long an encoder may keep its connection without sending media.
	mediaTimeout = 30 * time.Second
	// maxSkippedBytes is how much consecutive input may lack a sync byte or an entry in the program map.
	maxSkippedBytes = 16 << 20
)

// deadlineReader is the part of an SRT connection that a transport stream needs.
type deadlineReader interface {
	io.Reader
	SetReadDeadline(time.Time) error
}

// transportStream demultiplexes the first program of an MPEG transport stream (ISO 13818-1).
//
// The library parses the tables, which it reads through Read. Read assembles the media itself,
// because the library has no size limit, hides losses, and drops a PES without a length if a one-packet PES follows it.
type transportStream struct {
	conn    deadlineReader
	input   *bufio.Reader
	latency time.Duration
	queue   *source.Queue
	// mapPID is the PID of the program map, or 0 before the first program association table.
	mapPID  uint16
	streams map[uint16]*elementaryStream
	clock   programClock
	// videoCount is the number of video tracks so far.
	videoCount int
	hasAudio   bool
	// mediaAt is the arrival of the latest media, and skippedBytes counts the input since.
	mediaAt      time.Time
	skippedBytes int
	// inputError ends the stream, unlike the library's errors for damaged tables.
	inputError error
}

// readTransportStream writes the media of conn to queue, and returns io.EOF at its end.
// latency is how long conn delays each datagram.
func readTransportStream(conn deadlineReader, latency time.Duration, queue *source.Queue) error {
	s := &transportStream{conn: conn, input: bufio.NewReader(conn), latency: latency, queue: queue, streams: map[uint16]*elementaryStream{}, mediaAt: time.Now()}
	defer s.flushStreams()
	tables := astits.NewDemuxer(context.Background(), s, astits.DemuxerOptPacketSize(packetSize))
	for s.inputError == nil {
		if table, err := tables.NextData(); err == nil {
			if err := s.applyTable(table); err != nil {
				return err
			}
		}
	}
	return s.inputError
}

func (s *transportStream) applyTable(table *astits.DemuxerData) error {
	if table.PAT != nil {
		for _, program := range table.PAT.Programs {
			// Program 0 is the network information table.
			if program.ProgramNumber != 0 {
				s.mapPID = program.ProgramMapID
				break
			}
		}
	}
	if table.PMT == nil {
		return nil
	}
	for _, declared := range table.PMT.ElementaryStreams {
		switch kind, pid := declared.StreamType, declared.ElementaryPID; {
		case s.streams[pid] != nil:
		case kind == astits.StreamTypeH264Video:
			s.streams[pid] = &elementaryStream{isVideo: true, trackID: uint8(s.videoCount)}
			s.videoCount++
		case kind == astits.StreamTypeAACAudio && !s.hasAudio:
			s.streams[pid], s.hasAudio = &elementaryStream{}, true
		}
	}
	// Another codec is an alternative if its kind of media has a supported track.
	for _, declared := range table.PMT.ElementaryStreams {
		if codec, isVideo := describeCodec(declared); codec != "" && (isVideo && s.videoCount == 0 || !isVideo && !s.hasAudio) {
			return source.UnsupportedCodecError{IsVideo: isVideo, Codec: codec}
		}
	}
	s.queue.ExpectTracks(len(s.streams))
	return nil
}

// describeCodec returns an empty name for a stream that is neither audio nor video.
func describeCodec(declared *astits.PMTElementaryStream) (name string, isVideo bool) {
	const opusFormat = 'O'<<24 | 'p'<<16 | 'u'<<8 | 's'
	if kind := declared.StreamType; kind.IsVideo() || kind.IsAudio() {
		return kind.String(), kind.IsVideo()
	}
	for _, descriptor := range declared.ElementaryStreamDescriptors {
		if descriptor.Registration != nil && descriptor.Registration.FormatIdentifier == opusFormat {
			return "Opus", false
		} else if descriptor.AC3 != nil || descriptor.EnhancedAC3 != nil {
			return "AC-3", false
		}
	}
	return "", false
}

// Read copies the next packet of a table to buffer, which has packetSize bytes.
func (s *transportStream) Read(buffer []byte) (int, error) {
	for s.inputError == nil {
		packet := s.readPacket()
		if packet == nil {
			continue
		}
		pid := uint16(packet[1]&0x1f)<<8 | uint16(packet[2])
		if stream := s.streams[pid]; stream != nil {
			s.mediaAt, s.skippedBytes = time.Now(), 0
			s.addPacket(stream, packet)
		} else if s.skipBytes(packetSize); pid == astits.PIDPAT || pid == s.mapPID {
			return copy(buffer, packet), nil
		}
	}
	return 0, s.inputError
}

// readPacket returns a packet that is valid until the next call, or nil.
func (s *transportStream) readPacket() []byte {
	if s.input.Buffered() < packetSize {
		if time.Since(s.mediaAt) > mediaTimeout {
			s.inputError = fmt.Errorf("the transport stream has had no H.264 or AAC for %s", mediaTimeout)
		} else {
			s.inputError = s.conn.SetReadDeadline(time.Now().Add(flushTimeout))
		}
		if s.inputError != nil {
			return nil
		}
	}
	packet, err := s.input.Peek(packetSize)
	switch {
	case errors.Is(err, os.ErrDeadlineExceeded):
		s.flushStreams()
	case err != nil:
		s.inputError = err
	case packet[0] != syncByte:
		_, _ = s.input.Discard(1) // Peek has buffered it.
		s.skipBytes(1)
	default:
		_, _ = s.input.Discard(packetSize)
		return packet
	}
	return nil
}

func (s *transportStream) skipBytes(count int) {
	if s.skippedBytes += count; s.skippedBytes > maxSkippedBytes {
		s.inputError = fmt.Errorf("%d bytes have no H.264 or AAC, expected an MPEG transport stream", maxSkippedBytes)
	}
}

func (s *transportStream) addPacket(stream *elementaryStream, packet []byte) {
	if err := stream.addPacket(packet, s.mediaAt.Add(-s.latency), s.writePES); err != nil {
		s.queue.ReportMalformed(stream.isVideo, err)
	}
}

// flushStreams ends each PES that has no length.
func (s *transportStream) flushStreams() {
	for _, stream := range s.streams {
		if stream.isUnbounded() {
			stream.flush(s.writePES)
		}
	}
}

func (s *transportStream) writePES(stream *elementaryStream, pes []byte) {
	header, data, err := parsePES(pes)
	if err != nil {
		s.queue.ReportMalformed(stream.isVideo, err)
	} else if len(data) > 0 {
		packet := source.Packet{IsVideo: stream.isVideo, TrackID: stream.trackID, ArrivedAt: stream.arrivedAt, Data: data}
		// A PES without timestamps continues the previous one's picture or audio.
		if header.hasTimestamps {
			stream.decodeTime, stream.compositionOffset = s.clock.convert(header.decodeTicks, header.presentationTicks)
		}
		packet.DecodeTime, packet.CompositionOffset = stream.decodeTime, stream.compositionOffset
		if s.queue.WritePacket(packet); !stream.isVideo {
			s.flushPassedPictures(stream.decodeTime)
		}
	}
}

// flushPassedPictures ends each PES without a length that maxInterleavedAudio has followed, up to audioTime.
func (s *transportStream) flushPassedPictures(audioTime time.Duration) {
	for _, stream := range s.streams {
		if stream.followingAudioTime == 0 {
			stream.followingAudioTime = audioTime
		} else if stream.isVideo && stream.isUnbounded() && audioTime-stream.followingAudioTime >= maxInterleavedAudio {
			stream.flush(s.writePES)
		}
	}
}
