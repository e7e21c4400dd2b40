package srt

import (
	"bytes"
	"errors"
	"time"

	"github.com/sobel-market/livedge/internal/ingest/source"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/media/bitstream"
)

var errNoADTS = errors.New("AAC data has no ADTS header")

// addAudio writes the ADTS frames that data completes.
func (e *elementaryStream) addAudio(data []byte, arrivedAt time.Time) {
	if e.pesSize == 0 && len(e.data) > bitstream.ADTSHeaderSize && bitstream.HasADTSHeader(data) && bytes.Equal(data[:3], e.data[:3]) {
		// A splice has cut the previous frame short.
		e.takeData(len(e.data))
		e.queue.ReportMalformed(false, errPESLength)
	}
	e.pesSize += len(data)
	hasSkipped := false
	for e.data = append(e.data, data...); len(e.data) > bitstream.ADTSHeaderSize; {
		size, sampleRate := bitstream.MeasureADTSFrame(e.data)
		if size > 0 && size > len(e.data) {
			break
		}
		// Without a preceding frame, only the start of a PES or the next header tells a header from data.
		if isExpected := e.audioTime != 0 || len(e.timestamps) > 0 && e.timestamps[0].offset == 0; size > 0 && !isExpected {
			if size+bitstream.ADTSHeaderSize >= len(e.data) {
				break
			} else if !bitstream.HasADTSHeader(e.data[size:]) {
				size = 0
			}
		}
		if size == 0 {
			e.takeData(1)
			e.audioTime, hasSkipped = 0, true
			e.timestamps = e.timestamps[max(countPassedTimestamps(e.timestamps)-1, 0):]
			continue
		}
		if taken, found := e.takeTimestamp(0); found {
			e.audioTime = taken.decodeTime
		}
		if frame := e.takeData(size); e.audioTime != 0 {
			e.queue.WritePacket(source.Packet{DecodeTime: e.audioTime, ArrivedAt: arrivedAt, Data: frame})
			e.audioTime += media.TicksToDuration(media.AudioFrameSamples, uint32(sampleRate))
		} else {
			e.queue.ReportMalformed(false, errNoTimestamp)
		}
	}
	if hasSkipped {
		e.queue.ReportMalformed(false, errNoADTS)
	}
}

// countPassedTimestamps returns the number of timestamps at or before the start of the data.
func countPassedTimestamps(timestamps []timestamp) (count int) {
	for count < len(timestamps) && timestamps[count].offset <= 0 {
		count++
	}
	return count
}
