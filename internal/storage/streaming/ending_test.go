package streaming

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/replication"
)

func TestChunksAnnounceTheirEndWhenCapacityBecomesScarce(t *testing.T) {
	const frameInterval, changeTime = 50 * time.Millisecond, time.Second
	const announcedCount = int(media.ChunkEndingTime/frameInterval) - 1
	for name, test := range map[string]struct {
		reduceCapacity func(origin, follower *environment)
		// The counts are of the chunks with IsEnding at each node's hub.
		originCount, followerCount int
	}{
		"origin":           {func(origin, _ *environment) { origin.nodeCapacity = replication.CapacityScarce }, announcedCount, announcedCount},
		"link":             {func(origin, _ *environment) { origin.linkCapacity = replication.CapacityScarce }, announcedCount, announcedCount},
		"follower":         {func(_, follower *environment) { follower.nodeCapacity = replication.CapacityScarce }, 0, announcedCount},
		"exhausted origin": {func(origin, _ *environment) { origin.nodeCapacity = replication.CapacityExhausted }, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			id, tracks := replication.StreamID{Channel: "ch0"}, media.TrackSet(0).With(media.TrackAudio)
			origin, originEnv := newTestMachine()
			follower, followerEnv := newTestMachine()
			transmit := func(from *Machine, env *environment, to *Machine) {
				from.Flush()
				for _, message := range env.sent {
					require.NoError(t, to.Receive("peer", message.Header, message.Payload))
				}
				env.sent = nil
			}
			for frame := range uint64(80) {
				now := time.Duration(frame) * frameInterval
				if now == changeTime {
					test.reduceCapacity(originEnv, followerEnv)
					originEnv.chunks, followerEnv.chunks = nil, nil
				}
				for _, machine := range []*Machine{origin, follower} {
					machine.Tick(now)
					machine.SetDemand(id, tracks)
				}
				transmit(follower, followerEnv, origin)
				if origin.ListStreamedTracks(id) != 0 {
					chunk := media.Chunk{Channel: id.Channel, Track: media.TrackAudio, FirstFrame: frame, FrameCount: 1, Timescale: 1}
					origin.AppendChunks([]*media.SourceChunk{{Chunk: chunk, Times: make([]media.SourceTimes, 1)}}, 0)
				}
				transmit(origin, originEnv, follower)
			}
			countEnding := func(env *environment) (count int) {
				for _, chunk := range env.chunks {
					if chunk.IsEnding {
						count++
					}
				}
				return count
			}
			require.Equal(t, test.originCount, countEnding(originEnv))
			require.Equal(t, test.followerCount, countEnding(followerEnv))
			require.Len(t, followerEnv.chunks, test.followerCount)
		})
	}
}
