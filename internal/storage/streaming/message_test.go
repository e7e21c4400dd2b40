package streaming

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/network/transport/link"
	"github.com/sobel-market/livedge/internal/protocol/wire"
	"github.com/sobel-market/livedge/internal/storage/replication"
	"github.com/sobel-market/livedge/internal/testbed/property"
)

// test/frames runs the Machine with the real cutter and replication. These tests cover its messages.

func draw[T any](t *rapid.T) T { return rapid.Make[T]().Draw(t, "value") }

func drawTrack(t *rapid.T) media.Track { return draw[media.Track](t) % media.Track(media.TrackCount) }

// environment is the Effects and Replication of a node with one peer.
type environment struct {
	sent                       []link.Message
	chunks                     []*media.Chunk
	nodeCapacity, linkCapacity replication.StreamingCapacity
	demand                     map[replication.StreamID]media.TrackSet
}

func (e *environment) Send(_ string, message link.Message) { e.sent = append(e.sent, message) }
func (*environment) Now() time.Time                        { return time.Time{} }
func (*environment) Write([]byte) uint64                   { return 1 }
func (*environment) Deliver(string, []byte, []byte)        {}
func (e *environment) OnChunk(chunk *media.Chunk)          { e.chunks = append(e.chunks, chunk) }
func (*environment) OnChunksSaved(*media.ChunkNotice)      {}

func (e *environment) GetStreamingCapacity(string) replication.StreamingCapacity {
	return e.nodeCapacity
}

func (e *environment) OnDemand(id replication.StreamID, tracks media.TrackSet) { e.demand[id] = tracks }

func (*environment) AdmitsChunks(replication.StreamID, string, uint64) bool { return true }

func (e *environment) ListStreamingPeers(peers []replication.StreamingPeer, _ replication.StreamID) []replication.StreamingPeer {
	return append(peers, replication.StreamingPeer{Name: "peer", Capacity: e.linkCapacity})
}

func newTestMachine() (*Machine, *environment) {
	env := &environment{demand: map[replication.StreamID]media.TrackSet{}}
	return NewMachine(env, env), env
}

func TestEveryReferenceRoundTrips(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		sent := &reference{
			key: media.PartKey{Channel: draw[string](t), Track: drawTrack(t), Index: draw[uint64](t)}, epoch: draw[uint64](t), session: draw[uint64](t),
			hash: draw[uint64](t), header: append(draw[[]byte](t), 1), head: draw[[]byte](t), from: "peer", trackEntry: media.TrackEntry{
				Track: drawTrack(t), FirstFrame: draw[uint64](t), FrameCount: rapid.IntRange(0, math.MaxInt32).Draw(t, "count"), StartTicks: draw[int64](t), DurationTicks: draw[int64](t),
			},
		}
		reader := wire.NewReader(sent.appendHeader(nil)[1:])
		require.Equal(t, *sent, readReference(&reader, "peer", sent.head))
		require.NoError(t, reader.Err())
	})
}

func TestEveryLeaseReachesThePeerAndExpires(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		sender, senderEnv := newTestMachine()
		receiver, receiverEnv := newTestMachine()
		id, tracks := draw[replication.StreamID](t), max(draw[media.TrackSet](t), 1)
		sender.SetDemand(id, tracks)
		sender.Flush()
		require.NoError(t, receiver.Receive("peer", senderEnv.sent[0].Header, nil))
		require.Equal(t, map[replication.StreamID]media.TrackSet{id: tracks}, receiverEnv.demand)
		receiver.Tick(leaseDuration)
		require.Zero(t, receiver.ListStreamedTracks(id))
		require.Empty(t, receiver.streams)
	})
}

func TestSplitMessagesNamesTheChannelOfEach(t *testing.T) {
	sender, env := newTestMachine()
	sender.SetDemand(replication.StreamID{Channel: "lease"}, 1)
	notice := media.ChunkNotice{Channel: "notice"}
	notice.Frames[media.TrackAudio].End = 300
	sender.addControl("peer", typeResend, media.PartKey{Channel: "resend", Index: 1 << 40}.AppendTo)
	sender.addControl("peer", typeFlushed, notice.AppendTo)
	sender.Flush()
	chunk := &media.SourceChunk{Chunk: media.Chunk{Channel: "chunk"}}
	var channels []string
	for _, sent := range append(env.sent, link.Message{Header: chunkHeader, Payload: chunk.Encode()},
		link.Message{Header: (&reference{key: media.PartKey{Channel: "reference"}}).appendHeader(nil)}) {
		var joined []byte
		require.NoError(t, SplitMessages(sent.Header, sent.Payload, func(channel, message []byte) {
			channels, joined = append(channels, string(channel)), append(joined, message...)
		}))
		require.Equal(t, sent.Header, joined)
	}
	require.Equal(t, []string{"lease", "resend", "notice", "chunk", "reference"}, channels)
	require.ErrorIs(t, SplitMessages([]byte{typeLease, 9}, nil, nil), wire.ErrTruncated)
}

func TestOriginSendsNoChunkWithoutALease(t *testing.T) {
	machine, env := newTestMachine()
	machine.SetDemand(replication.StreamID{Channel: "show"}, ^media.TrackSet(0))
	machine.AppendChunks([]*media.SourceChunk{{Chunk: media.Chunk{Channel: "show", Track: media.TrackAudio, FrameCount: 1}}}, 0)
	require.Empty(t, env.sent)
}

func TestFollowerReportsAFlushUnlessTheOriginsLeaseLacksTheTrack(t *testing.T) {
	audio, video := media.TrackSet(0).With(media.TrackAudio), media.TrackSet(0).With(media.TrackVideo0)
	for name, test := range map[string]struct {
		leases      []media.TrackSet
		noticeCount int
	}{"no lease yet": {nil, 1}, "the track": {[]media.TrackSet{audio}, 1}, "another track": {[]media.TrackSet{video}, 0}, "a new demand": {[]media.TrackSet{0, audio}, 1}} {
		t.Run(name, func(t *testing.T) {
			follower, env := newTestMachine()
			chunk := media.SourceChunk{Chunk: media.Chunk{Channel: "show", Track: media.TrackAudio, FrameCount: 1, Timescale: 1}, Times: make([]media.SourceTimes, 1)}
			require.NoError(t, follower.Receive("peer", chunkHeader, chunk.Encode()))
			for _, tracks := range test.leases {
				follower.receiveLease("peer", replication.StreamID{Channel: "show"}, tracks, true)
			}
			follower.OnFlushed(1)
			follower.Flush()
			require.Len(t, env.sent, test.noticeCount)
		})
	}
}

func FuzzReceive(f *testing.F) {
	chunk := &media.SourceChunk{Chunk: media.Chunk{Track: media.TrackAudio, FrameCount: 1, Timescale: 1, Payload: []byte{1}}, Times: make([]media.SourceTimes, 1)}
	f.Add(chunkHeader, chunk.Encode())
	f.Add((&reference{}).appendHeader(nil), []byte{})
	f.Add((&media.ChunkNotice{}).AppendTo([]byte{typeFlushed}), []byte{})
	f.Fuzz(func(_ *testing.T, header, payload []byte) {
		machine, _ := newTestMachine()
		_ = machine.Receive("peer", header, payload)
		machine.Tick(time.Minute)
	})
}
