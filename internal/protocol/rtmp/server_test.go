package rtmp

import (
	"bytes"
	"io"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

var audioMessage = encodePacket(Packet{Data: []byte{1}})

// acceptClient returns a server that has accepted a client with the connect properties, and the buffers of its input and output.
func acceptClient(t *testing.T, properties object) (server *ServerConn, input, output *bytes.Buffer) {
	input, output = bytes.NewBuffer(slices.Concat(clientHandshake, encodeMessages(
		message{kind: typeCommand, body: appendAMF(nil, "connect", 1, properties)},
		message{kind: typeCommand, body: appendAMF(nil, "publish", 2, nil, "ch0?key=secret")},
	))), &bytes.Buffer{}
	server = NewServerConn(struct {
		io.Reader
		io.Writer
	}{input, output})
	_, _, err := server.ReadRequest()
	require.NoError(t, err)
	require.NoError(t, server.Accept())
	output.Next(1 + 2*handshakeSize)
	return server, input, output
}

func readCommands(output *bytes.Buffer) (commands [][]any) {
	chunks := newChunkConn(output)
	for command, err := chunks.readCommand(); err == nil; command, err = chunks.readCommand() {
		commands = append(commands, command)
	}
	return commands
}

func TestLargeMetadataIsSkipped(t *testing.T) {
	server, input, _ := acceptClient(t, object{"app": "live"})
	input.Write(encodeMessages(message{kind: typeData, body: make([]byte, 1<<20)}, message{kind: typeDataAMF3, body: make([]byte, 1<<20)}, audioMessage))
	packet, err := server.ReadPacket()
	require.NoError(t, err)
	require.Equal(t, []byte{1}, packet.Data)
}

func TestConnectResponseStatesTheCodecs(t *testing.T) {
	_, _, output := acceptClient(t, object{"app": "live"})
	properties := getValue[object](readCommands(output)[0], 2)
	require.Equal(t, object{"avc1": 4.0}, properties["videoFourCcInfoMap"])
	require.Equal(t, object{"mp4a": 4.0}, properties["audioFourCcInfoMap"])
}

func TestOnlyAClientThatSupportsItIsAskedToReconnect(t *testing.T) {
	for capabilities, expected := range map[int]any{0: nil, capabilityMultitrack: nil, capabilityReconnect | capabilityModEx: "rtmp://other.test:1935/live"} {
		server, _, output := acceptClient(t, object{"app": "live", "capsEx": capabilities})
		require.NoError(t, server.RequestReconnect("rtmp://other.test:1935"))
		commands := readCommands(output)
		require.Equal(t, expected, getValue[object](commands[len(commands)-1], 3)["tcUrl"])
	}
}

func TestOnePingIsOutstandingUntilItsResponse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, input, output := acceptClient(t, object{"app": "live", "flashVer": "FMLE/3.0 (compatible; Lavf59.27.100)"})
		output.Reset()
		server.Ping()
		request := slices.Clone(output.Bytes())
		time.Sleep(time.Second)
		server.Ping()
		require.Equal(t, request, output.Bytes())
		for _, test := range []struct {
			value              []byte
			roundTrip, pingAge time.Duration
		}{{[]byte{9, 9, 9, 9}, 0, time.Second}, {request[len(request)-4:], time.Second, 0}, {request[len(request)-4:], 0, 0}} {
			input.Write(encodeMessages(message{kind: typeUserControl, body: append([]byte{0, userControlPingResponse}, test.value...)}, audioMessage))
			_, err := server.ReadPacket()
			require.NoError(t, err)
			roundTrip, pingAge := server.TakeRoundTrip()
			require.Equal(t, [2]time.Duration{test.roundTrip, test.pingAge}, [2]time.Duration{roundTrip, pingAge})
		}
	})
}

func TestNegativeDeltaIn24BitsMovesBack(t *testing.T) {
	server := newScriptedConn(
		[]byte{0x04, 0xff, 0xff, 0xf0, 0, 0, 3, typeAudio, 1, 0, 0, 0}, audioMessage.body, // format 0 is absolute
		[]byte{0x84, 0xff, 0xff, 0xf6}, audioMessage.body,
		[]byte{0x84, 0xff, 0xff, 0xff, 0, 0xff, 0xff, 0xff}, audioMessage.body,
	)
	require.NoError(t, server.Accept())
	for _, expected := range []uint32{0xfffff0, 0xfffff0 - 10, 0xfffff0 - 11} {
		packet, err := server.ReadPacket()
		require.NoError(t, err)
		require.Equal(t, expected, packet.Timestamp)
	}
}

func TestCommandValuesMaySwitchToAMF3(t *testing.T) {
	body := slices.Concat([]byte{0}, appendAMF(nil, "connect"),
		[]byte{amfSwitchToAMF3, amf3Integer, 0xff, 0xff, 0xff, 0xff},
		// A dynamic object with one sealed member. Its last value refers to the second string.
		[]byte{amfSwitchToAMF3, amf3Object, 0x1b, 1, 7}, []byte("app"), []byte{amf3String, 9}, []byte("live"),
		[]byte{3, 'a', amf3Array, 5, 1, amf3True, amf3Integer, 0x81, 0x00, 3, 'b', amf3String, 2, 1},
		// An object with the same traits.
		[]byte{amfSwitchToAMF3, amf3Object, 0x01, amf3Null, 1})
	command, err := decodeCommand(message{kind: typeCommandAMF3, body: body})
	require.NoError(t, err)
	require.Equal(t, []any{"connect", -1.0, object{"app": "live", "a": []any{true, 128.0}, "b": "live"}, object{"app": nil}}, command)
	for expected, value := range map[string][]byte{
		"reference 1 exceeds": {amf3String, 2}, "marker 0x11": {0x11}, "nesting depth": bytes.Repeat([]byte{amf3Array, 3, 1}, 40), "externalizable": {amf3Object, 7, 1},
	} {
		_, err := decodeAMF(append([]byte{amfSwitchToAMF3}, value...))
		require.ErrorContains(t, err, expected)
	}
}
