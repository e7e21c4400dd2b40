package srt

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/asticode/go-astits"

	"github.com/sobel-market/livedge/internal/ingest/source"
)

const (
	// flushTimeout is how long a picture that looks complete waits for more data. Otherwise only the next one ends it.
	flushTimeout = 500 * time.Millisecond
	// maxInterleavedAudio is the longest audio that such a picture waits for. A stall of the connection does not count.
	maxInterleavedAudio = 100 * time.Millisecond
	// mediaTimeout is how long an encoder may keep its connection without sending media.
	mediaTimeout = 30 * time.Second
	// maxSkippedBytes is how much consecutive input may lack a sync byte or an entry in the program map.
	maxSkippedBytes = 16 << 20
	// maxTablePackets holds a section of the largest size, 1,024 bytes, that starts anywhere in its first packet.
	maxTablePackets = 7
)

// transportStream demultiplexes the first program of an MPEG transport stream (ISO 13818-1).
//
// The library parses the tables, which it reads through Read. Read assembles the media itself,
// because the library has no size limit, hides losses, and takes each PES for whole frames.
type transportStream struct {
	input   datagramSource
	packets packetSplitter
	latency time.Duration
	queue   *source.Queue
	// program is zero before the first program association table.
	program astits.PATProgram
	// tablePacketCounts counts the packets since the start of a section, for the association table and the program map.
	tablePacketCounts [2]int
	streams           map[uint16]*elementaryStream
	clock             programClock
	// mediaAt is the arrival of the latest media.
	mediaAt time.Time
	// isFlushed is true if the latest datagram is shorter than maxDatagramSize, the largest so far.
	isFlushed                bool
	maxDatagramSize          int
	hasReportedUnknownStream bool
	// inputError ends the stream, unlike the library's errors for damaged tables.
	inputError error
}

// readTransportStream writes the media of input to queue, and returns io.EOF at its end.
// latency is how long input delays each datagram.
func readTransportStream(input datagramSource, latency time.Duration, queue *source.Queue) error {
	s := &transportStream{input: input, latency: latency, queue: queue, streams: map[uint16]*elementaryStream{}, mediaAt: time.Now()}
	defer func() {
		for _, stream := range s.streams {
			stream.finish(s.isFlushed)
		}
	}()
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

// Read copies the next packet of a table to buffer, which has packetSize bytes.
func (s *transportStream) Read(buffer []byte) (int, error) {
	for s.inputError == nil {
		packet := s.packets.takePacket()
		if packet == nil {
			s.inputError = s.readDatagram()
			continue
		}
		if s.packets.hasLostSync {
			s.packets.hasLostSync = false
			s.countLoss(counterPeriod)
		}
		header, payload := parsePacket(packet)
		if stream := s.streams[header.pid]; stream != nil {
			s.mediaAt, s.packets.skippedBytes = time.Now(), 0
			if header.isStart && stream.audioTime != 0 {
				s.flushPassedPictures(stream.audioTime, true)
			}
			if stream.addPacket(header, payload, s.mediaAt.Add(-s.latency)); stream.audioTime != 0 {
				s.flushPassedPictures(stream.audioTime, false)
			}
		} else if s.packets.skippedBytes += packetSize; s.isTablePacket(header) {
			return copy(buffer, packet), nil
		}
	}
	return 0, s.inputError
}

// isTablePacket reports whether a packet can be a part of a table. The library would collect, and parse again and again, a section that never ends.
func (s *transportStream) isTablePacket(header packetHeader) bool {
	if header.pid != astits.PIDPAT && header.pid != s.program.ProgramMapID {
		return false
	}
	count := &s.tablePacketCounts[min(header.pid, 1)]
	if *count++; header.isStart {
		*count = 1
	}
	return *count <= maxTablePackets
}

func (s *transportStream) readDatagram() error {
	if s.packets.skippedBytes > maxSkippedBytes {
		return fmt.Errorf("%d bytes have no H.264 or AAC, expected an MPEG transport stream", maxSkippedBytes)
	} else if time.Since(s.mediaAt) > mediaTimeout {
		return fmt.Errorf("the transport stream has had no H.264 or AAC for %s", mediaTimeout)
	}
	data, lostCount, err := s.input.readDatagram()
	if errors.Is(err, os.ErrDeadlineExceeded) {
		for _, stream := range s.streams {
			stream.flushPicture()
		}
		return nil
	} else if err != nil {
		return err
	}
	if lostCount > 0 {
		s.countLoss(lostCount * maxDatagramPackets)
	}
	s.isFlushed, s.maxDatagramSize = len(data) < s.maxDatagramSize, max(s.maxDatagramSize, len(data))
	s.packets.addDatagram(data, lostCount > 0)
	return nil
}

// countLoss takes the most packets that any stream can have lost.
func (s *transportStream) countLoss(packetCount int) {
	for _, stream := range s.streams {
		stream.maxLostPackets += packetCount
	}
}

// flushPassedPictures flushes each picture that maxInterleavedAudio has followed, up to audioTime.
// Until a PES has ended with a picture, the rest of one may follow the audio's PES, or the audio of the earlier pictures in its own.
func (s *transportStream) flushPassedPictures(audioTime time.Duration, startsPES bool) {
	for _, stream := range s.streams {
		mayContinue := stream.pictures.maxWholeSize == 0 && (!startsPES || stream.pictures.unit.timestamp.decodeTime+maxInterleavedAudio > audioTime || len(stream.data) < stream.pesSize)
		if stream.followingAudioTime == 0 {
			stream.followingAudioTime = audioTime
		} else if audioTime-stream.followingAudioTime >= maxInterleavedAudio && stream.maxLostPackets == 0 && !mayContinue {
			stream.flushEndedPES()
		}
	}
}
