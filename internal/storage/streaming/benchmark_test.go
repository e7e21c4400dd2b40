package streaming

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/replication"
)

// loggingEnvironment is an environment with a chunk log.
type loggingEnvironment struct {
	environment
	lastSequence uint64
}

func (e *loggingEnvironment) Write([]byte) uint64 {
	e.lastSequence++
	return e.lastSequence
}

// BenchmarkPart streams a part's audio and video in three chunks each from an origin to a follower, which both
// need them, and then saves the part. It takes 4,000 channels in random order, so their state is not in the cache.
func BenchmarkPart(b *testing.B) {
	const channelCount, chunksPerPart, channelsPerFlush = 4000, 3, 20
	tracks := media.TrackSet(0).With(media.TrackAudio).With(media.TrackVideo0)
	var envs [2]*loggingEnvironment
	var machines [2]*Machine
	for node := range machines {
		envs[node] = &loggingEnvironment{environment: environment{demand: map[replication.StreamID]media.TrackSet{}}}
		machines[node] = NewMachine(envs[node], envs[node])
	}
	exchange := func() {
		for node, machine := range machines {
			machine.OnFlushed(envs[node].lastSequence)
			machine.Flush()
			for _, message := range envs[node].sent {
				if err := machines[1-node].Receive("peer", message.Header, message.Payload); err != nil {
					require.NoError(b, err)
				}
			}
			envs[node].sent, envs[node].chunks = envs[node].sent[:0], envs[node].chunks[:0]
		}
	}
	ids := make([]replication.StreamID, channelCount)
	for index := range ids {
		ids[index].Channel = fmt.Sprint("channel-", index)
		machines[0].SetDemand(ids[index], tracks)
		machines[1].SetDemand(ids[index], tracks)
	}
	exchange()
	rand.New(rand.NewPCG(1, 1)).Shuffle(channelCount, func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
	buildRecord := func(part uint64) *replication.Record {
		record := media.IndexRecord{Entry: media.IndexEntry{Index: part, Session: 1, CaptureTime: time.Unix(1, 0)}}
		for track := range tracks.All() {
			record.Entry.Tracks = append(record.Entry.Tracks, media.TrackEntry{Track: track, Timescale: 1, FirstFrame: part * chunksPerPart, FrameCount: chunksPerPart})
		}
		return new(replication.NewRecord(replication.Slot{Index: part}, record.Encode(), 0))
	}
	payload, times := make([]byte, 300), make([]media.SourceTimes, 1)
	b.ReportAllocs()
	for part := uint64(0); b.Loop(); part++ {
		for frame := part * chunksPerPart; frame < (part+1)*chunksPerPart; frame++ {
			for index, id := range ids {
				var chunks []*media.SourceChunk
				for track := range tracks.All() {
					chunk := media.Chunk{Channel: id.Channel, Track: track, Session: 1, FirstFrame: frame, FrameCount: 1, Timescale: 1, Payload: payload}
					chunks = append(chunks, &media.SourceChunk{Chunk: chunk, Times: times})
				}
				if machines[0].AppendChunks(chunks, 0); index%channelsPerFlush == 0 {
					exchange()
				}
			}
		}
		// The previous part is saved by now.
		held, saved := buildRecord(part), buildRecord(max(part, 1)-1)
		savedVideo := &replication.Record{Slot: replication.Slot{Index: saved.Index, Track: media.TrackVideo0}}
		for _, machine := range machines {
			for _, id := range ids {
				machine.OnHeld(id, held)
			}
			for _, record := range []*replication.Record{saved, savedVideo} {
				for _, id := range ids {
					machine.OnSaved(id, record)
				}
			}
		}
	}
	require.LessOrEqual(b, len(machines[1].streams[ids[0]].held[media.TrackVideo0]), 2*chunksPerPart, "saved parts replace the chunks")
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*channelCount), "ns/part")
}
