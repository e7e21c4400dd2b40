package timeline

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/publish"
)

// instantLog saves each part at the next call of settle.
type instantLog struct {
	unsaved    []media.PartKey
	indexBytes int
}

func (l *instantLog) Append(part media.Part) {
	if l.unsaved = append(l.unsaved, part.PartKey); part.Track == media.TrackIndex {
		l.indexBytes += len(part.Payload)
	}
}

func (*instantLog) FindSaved(media.Track, uint64) (notice media.SaveNotice, found bool) {
	return notice, false
}

func (l *instantLog) settle(cutter *Cutter) {
	for _, key := range l.unsaved {
		cutter.HandleSaved(media.SaveNotice{PartKey: key})
	}
	l.unsaved = l.unsaved[:0]
}

// BenchmarkCutter cuts one second of a show with 64 kbit/s of audio and renditions of 2,500, 1,200 and 500 kbit/s.
func BenchmarkCutter(b *testing.B) {
	log := &instantLog{}
	cutter, err := NewCutter(Options{Log: log, ReconnectWindow: time.Minute, Acknowledge: func(publish.Acknowledgement) {}, OnEntrySaved: func(*media.IndexEntry) {}}, testStart)
	require.NoError(b, err)
	cutter.Start(publish.Start{Session: uint64(testStart.UnixMicro()), Version: publish.Version}, testStart)
	require.NoError(b, cutter.Configure(*newAudioConfig(48000)))
	var pictures [][]byte
	var checksums []uint64
	for rendition, bitrate := range []int{2_500_000, 1_200_000, 500_000} {
		require.NoError(b, cutter.Configure(*newVideoConfig(media.VideoTrack(rendition), 320, 180)))
		pictures = append(pictures, (&hostFrame{isPSlice: true, paddingSize: bitrate / 8 / 30}).encodeData())
		checksums = append(checksums, media.HashPayload(pictures[rendition]))
	}
	audio, number := publish.Frame{Track: media.TrackAudio, Keyframe: true, Size: 171, Data: make([]byte, 171)}, uint64(0)
	b.ReportAllocs()
	for b.Loop() {
		for range 30 {
			decodeTime := (time.Duration(number) * time.Second / 30).Round(time.Microsecond)
			now := testStart.Add(decodeTime + testEncoderDelay)
			for ; audio.DecodeTime <= decodeTime && err == nil; audio.Number++ {
				err = cutter.AddFrame(audio, now)
				audio.DecodeTime = media.TicksToDuration(int64(audio.Number+1)*media.AudioFrameSamples, 48000).Round(time.Microsecond)
			}
			for rendition := 0; rendition < len(pictures) && err == nil; rendition++ {
				header := publish.Frame{
					Track: media.VideoTrack(rendition), Number: number, Keyframe: number%30 == 0, DecodeTime: decodeTime, Size: len(pictures[rendition]), Checksum: checksums[rendition],
				}
				if err = cutter.AddFrame(header, now); err == nil {
					err = cutter.AddVideoData(header.Track, number, bytes.Clone(pictures[rendition]))
				}
			}
			if number++; number%3 == 0 {
				log.settle(cutter)
				cutter.Tick(now)
			}
		}
	}
	require.NoError(b, err)
	b.ReportMetric(float64(log.indexBytes)/float64(cutter.nextIndex), "bytes/entry")
}
