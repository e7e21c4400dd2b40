package rtmp

import (
	"bytes"
	"io"
	"net"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var testPackets = []Packet{
	{IsVideo: true, IsConfig: true, Keyframe: true, Data: []byte{1, 2, 3}},
	{IsVideo: true, TrackID: 2, IsConfig: true, Keyframe: true, Data: []byte{4, 5}},
	{IsConfig: true, Data: []byte{0x11, 0x90}},
	{IsVideo: true, Keyframe: true, Timestamp: 21, CompositionOffset: 67, Data: bytes.Repeat([]byte{7}, 200_000)},
	{IsVideo: true, TrackID: 2, Timestamp: extendedTimestamp, CompositionOffset: -33, Data: bytes.Repeat([]byte{8}, outgoingChunkSize+1)},
	{Timestamp: 1<<32 - 1, Data: []byte{9}},
}

// newScriptedConn returns a server that reads input and whose output is discarded.
func newScriptedConn(input ...[]byte) *ServerConn {
	return NewServerConn(struct {
		io.Reader
		io.Writer
	}{bytes.NewReader(slices.Concat(input...)), io.Discard})
}

var clientHandshake = append([]byte{protocolVersion}, make([]byte, 2*handshakeSize)...)

// encodeMessages returns the chunks of a client that announces its chunk size and sends messages.
func encodeMessages(messages ...message) []byte {
	var buffer bytes.Buffer
	chunks := newChunkConn(&buffer)
	_ = chunks.writeControl(typeSetChunkSize, outgoingChunkSize)
	for _, sent := range messages {
		_ = chunks.writeMessage(sent)
	}
	return buffer.Bytes()
}

func encodePublishRequest() []byte {
	return encodeMessages(
		message{kind: typeCommand, body: appendAMF(nil, "connect", 1, object{"app": "live"})},
		message{kind: typeCommand, body: appendAMF(nil, "publish", 2, nil, "ch0?key=secret")},
	)
}

func TestClientPublishesToServer(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	clientError := make(chan error, 1)
	go func() {
		conn, err := net.Dial("tcp", listener.Addr().String())
		if !assert.NoError(t, err) {
			return
		}
		defer conn.Close()
		client, err := NewClient(conn, "ch0", "a+b/c d&e%")
		for index := 0; err == nil && index < len(testPackets); index++ {
			err = client.WritePacket(testPackets[index])
		}
		if err == nil {
			err = client.ReadStatus()
		}
		clientError <- err
	}()
	conn, err := listener.Accept()
	require.NoError(t, err)
	defer conn.Close()
	server := NewServerConn(conn)
	channel, streamKey, err := server.ReadRequest()
	require.NoError(t, err)
	assert.Equal(t, []string{"ch0", "a+b/c d&e%"}, []string{channel, streamKey})
	require.NoError(t, server.Accept())
	for _, expected := range testPackets {
		packet, err := server.ReadPacket()
		require.NoError(t, err)
		assert.Equal(t, expected, packet)
	}
	server.Refuse(CodeRejected, io.ErrNoProgress)
	assert.Equal(t, RefusalError(io.ErrNoProgress.Error()), <-clientError)
}

func TestCompressedChunkHeaders(t *testing.T) {
	audio := []byte{legacyAudioAACByte, packetCodedFrames, 1}
	large := append(slices.Clone(audio), make([]byte, 127)...)
	server := newScriptedConn(
		[]byte{0x00, 0x10, 0, 0, 100, 0, 0, 3, typeAudio, 1, 0, 0, 0}, audio, // format 0, two-byte chunk stream ID
		[]byte{0x80, 0x10, 0, 0, 21}, audio, // format 2
		[]byte{0xc0, 0x10}, audio, // format 3 repeats the delta
		[]byte{0x40, 0x10, 0xff, 0xff, 0xff, 0, 0, 130, typeAudio, 1, 0, 0, 0}, large[:128], // format 1, extended delta
		[]byte{0x05, 0, 0, 7, 0, 0, 3, typeAudio, 1, 0, 0, 0}, audio, // another chunk stream in between
		[]byte{0xc0, 0x10}, large[128:], // a continuation without the extended timestamp, as librtmp sends
		[]byte{0x85, 0, 0, 1}, audio,
	)
	require.NoError(t, server.Accept())
	for _, expected := range []uint32{100, 121, 142, 7, 142 + 1<<24, 8} {
		packet, err := server.ReadPacket()
		require.NoError(t, err)
		assert.Equal(t, expected, packet.Timestamp)
	}
}

func TestEnhancedAndAggregateMessages(t *testing.T) {
	for name, test := range map[string]struct {
		kind     uint8
		body     string
		expected []Packet
	}{
		"frame without offset": {typeVideo, "\x93avc1A", []Packet{{IsVideo: true, Keyframe: true, Data: []byte("A")}}},
		"ModEx prefix":         {typeVideo, "\xa7\x02xyz\x01avc1\x00\x00\x05A", []Packet{{IsVideo: true, CompositionOffset: 5, Data: []byte("A")}}},
		"many tracks": {typeVideo, "\xa6\x13avc1\x00\x00\x00\x01A\x01\x00\x00\x02BC", []Packet{
			{IsVideo: true, Data: []byte("A")}, {IsVideo: true, TrackID: 1, Data: []byte("BC")},
		}},
		"many codecs":  {typeAudio, "\x95\x21mp4a\x00\x00\x00\x01Amp4a\x01\x00\x00\x01B", []Packet{{Data: []byte("A")}, {TrackID: 1, Data: []byte("B")}}},
		"metadata":     {typeVideo, "\xd4avc1\x02\x00\x09colorInfo", nil},
		"sequence end": {typeVideo, "\x17\x02\x00\x00\x00", nil},
		"empty":        {typeAudio, "", nil},
		"aggregate": {typeAggregate, "\x08\x00\x00\x03\x00\x00\x10\x00\x00\x00\x00\xaf\x01A\x00\x00\x00\x0e\x08\x00\x00\x03\x00\x00\x25\x00\x00\x00\x00\xaf\x01B\x00\x00\x00\x0e",
			[]Packet{{Data: []byte("A")}, {Timestamp: 21, Data: []byte("B")}}},
	} {
		packets, err := appendPackets(nil, message{kind: test.kind, body: []byte(test.body)})
		require.NoError(t, err, name)
		assert.Equal(t, test.expected, packets, name)
	}
}

func TestUnsupportedCodecIsNamed(t *testing.T) {
	for expected, received := range map[string]message{
		"audio codec MP3":            {kind: typeAudio, body: []byte("\x2f\xff\xfb")},
		"audio codec Opus":           {kind: typeAudio, body: []byte("\x90OpusHead")},
		"video codec Sorenson H.263": {kind: typeVideo, body: []byte("\x12\x00")},
		"video codec H.265 (HEVC)":   {kind: typeVideo, body: []byte("\x90hvc1\x01")},
		"video codec AV1":            {kind: typeVideo, body: []byte("\x96\x00av01\x01\x81")},
	} {
		_, err := appendPackets(nil, received)
		assert.ErrorContains(t, err, expected+" is not supported")
	}
}

func TestLimitsBeforeAuthentication(t *testing.T) {
	var openStreams, hugeMessages []byte
	for id := range byte(maxChunkStreams + 1) {
		openStreams = append(openStreams, 3+id, 0, 0, 0, 0, 0, 0, typeAudio, 0, 0, 0, 0)
		hugeMessages = append(append(hugeMessages, 3+id, 0, 0, 0, 0, 0x40, 0, typeCommand, 0, 0, 0, 0), make([]byte, defaultChunkSize)...)
	}
	for expected, input := range map[string][]byte{
		"nesting depth exceeds the limit 16":          encodeMessages(message{kind: typeCommand, body: bytes.Repeat([]byte{amfObject, 0, 1, 'a'}, 4000)}),
		"size 16385 of a message of type 9 exceeds":   encodeMessages(message{kind: typeVideo, body: make([]byte, maxCommandSize+1)}),
		"exceeds the limit of 32 chunk streams":       openStreams,
		"bytes of incomplete messages exceed":         hugeMessages,
		"65536 bytes without a publish command":       bytes.Repeat(encodeMessages(), 5000),
		"chunk size 0 must be positive":               encodeMessages(message{kind: typeSetChunkSize, body: make([]byte, 4)}),
		"rtmp://host/live/{channel}?key={stream_key}": encodeMessages(message{kind: typeCommand, body: appendAMF(nil, "publish", 2, nil, "secret")}),
		"RTMP playback is not supported":              encodeMessages(message{kind: typeCommand, body: appendAMF(nil, "play", 2, nil, "ch0")}),
	} {
		_, _, err := newScriptedConn(clientHandshake, input).ReadRequest()
		require.ErrorContains(t, err, expected)
		assert.NotContains(t, err.Error(), "secret")
	}
}

func FuzzServerConn(f *testing.F) {
	var messages []message
	for _, packet := range testPackets {
		packet.Data = packet.Data[:1]
		messages = append(messages, encodePacket(packet))
	}
	f.Add(append(encodePublishRequest(), encodeMessages(messages...)...))
	f.Fuzz(func(t *testing.T, input []byte) {
		server := newScriptedConn(clientHandshake, input)
		_, _, err := server.ReadRequest()
		if err == nil {
			err = server.Accept()
		}
		for err == nil {
			var packet Packet
			if packet, err = server.ReadPacket(); err == nil {
				require.NotEmpty(t, packet.Data)
			}
		}
	})
}

func FuzzDecodeAMF(f *testing.F) {
	f.Add(appendAMF(nil, "connect", 1, object{"app": "live", "nested": object{"value": nil}}))
	f.Add([]byte{amfStrictArray, 0xff, 0xff, 0xff, 0xff, amfNull})
	f.Fuzz(func(t *testing.T, input []byte) {
		if values, err := decodeAMF(input); err == nil {
			require.LessOrEqual(t, len(values), len(input))
		}
	})
}

func FuzzAppendPackets(f *testing.F) {
	f.Add(uint8(typeVideo), []byte("\xa7\x02xyz\x06\x13avc1\x00\x00\x00\x01A"))
	f.Add(uint8(typeAggregate), []byte("\x08\x00\x00\x03\x00\x00\x10\x00\x00\x00\x00\xaf\x01A\x00\x00\x00\x0e"))
	f.Fuzz(func(t *testing.T, kind uint8, body []byte) {
		packets, _ := appendPackets(nil, message{kind: kind, body: body})
		require.LessOrEqual(t, len(packets), len(body))
	})
}

func TestAbortedMessagesAllocateInProportionToTheirBytes(t *testing.T) {
	start := append([]byte{0x04, 0, 0, 0, 0x40, 0, 0, typeVideo, 1, 0, 0, 0}, make([]byte, defaultChunkSize)...)
	abort := []byte{0x02, 0, 0, 0, 0, 0, 4, typeAbort, 0, 0, 0, 0, 0, 0, 0, 4}
	input := bytes.Repeat(slices.Concat(start, abort), 200)
	server := newScriptedConn(input)
	require.NoError(t, server.Accept())
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := server.ReadPacket()
	runtime.ReadMemStats(&after)
	require.ErrorIs(t, err, io.EOF)
	assert.Less(t, int(after.TotalAlloc-before.TotalAlloc), 100*len(input))
}

func TestBusyTimeLeavesOutTheWaitBetweenMessages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		server := NewServerConn(struct {
			io.Reader
			io.Writer
		}{reader, io.Discard})
		require.NoError(t, server.Accept())
		go func() {
			data := encodeMessages(encodePacket(testPackets[0]))
			time.Sleep(time.Minute)
			_, _ = writer.Write(data[:len(data)-1])
			time.Sleep(time.Second)
			_, _ = writer.Write(data[len(data)-1:])
		}()
		_, err := server.ReadPacket()
		require.NoError(t, err)
		assert.Equal(t, time.Second, server.TakeBusyTime())
	})
}
