package ingest

import (
	"crypto/tls"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/publish"
)

// controlLane is a native control connection to the origin, node "a".
type controlLane struct {
	fixture *fixture
	conn    net.Conn
	reader  *publish.Reader
	term    publish.Term
}

func (f *fixture) openControlLane() *controlLane {
	address := strings.TrimPrefix(f.cluster.Node("a").Self.PublishURL, publish.Scheme+"://")
	conn, err := tls.Dial("tcp", address, &tls.Config{RootCAs: f.cluster.Authority.Pool(), NextProtos: []string{publish.ALPN}})
	require.NoError(f, err)
	f.Cleanup(func() { conn.Close() })
	require.NoError(f, conn.SetDeadline(time.Now().Add(testTimeout)))
	lane := &controlLane{fixture: f, conn: conn, reader: publish.NewReader(conn)}
	lane.sendMessages(publish.Hello{Channel: testChannel, StreamKey: testStreamKey}, publish.Claim{})
	for {
		route, err := readMessage[publish.Route](lane)
		require.NoError(f, err)
		if lane.term = route.Term; route.IsOrigin {
			return lane
		}
	}
}

func (l *controlLane) sendMessages(messages ...publish.Message) {
	var buffer []byte
	for _, message := range messages {
		buffer = publish.Append(buffer, message)
	}
	_, err := l.conn.Write(buffer)
	require.NoError(l.fixture, err)
}

// startSession returns once the origin has handled the Start.
func (l *controlLane) startSession(startedAt time.Time) error {
	l.sendMessages(publish.Start{Term: l.term, Session: uint64(startedAt.UnixMicro())}, publish.Ping{})
	_, err := readMessage[publish.Pong](l)
	return err
}

// readMessage skips messages of other types, and returns a Refusal as the error.
func readMessage[Expected publish.Message](lane *controlLane) (expected Expected, err error) {
	for {
		message, err := lane.reader.Read()
		if refusal, isRefusal := message.(publish.Refusal); isRefusal {
			err = refusal
		}
		if expected, isExpected := message.(Expected); isExpected || err != nil {
			return expected, err
		}
	}
}

func TestLateStartOnAnAbandonedConnectionKeepsTheHost(t *testing.T) {
	f := newFixture(t)
	abandoned, current, startedAt := f.openControlLane(), f.openControlLane(), time.Now()
	require.NoError(t, current.startSession(startedAt))
	lateError := abandoned.startSession(startedAt)
	abandoned.conn.Close()

	current.sendMessages(publish.Finish{})
	_, err := readMessage[publish.Finish](current)
	require.NoError(t, err, "the origin ignores the current connection")
	require.Error(t, lateError)
	require.True(t, f.getStatus().HostConnected)
}

func TestOriginClosesTheConnectionThatASessionLeaves(t *testing.T) {
	f := newFixture(t)
	previous, current, startedAt := f.openControlLane(), f.openControlLane(), time.Now()
	require.NoError(t, previous.startSession(startedAt))
	require.NoError(t, current.startSession(startedAt))
	require.NoError(t, previous.conn.SetDeadline(time.Now().Add(idleTimeout/2)))
	_, err := readMessage[publish.Pong](previous)
	require.ErrorIs(t, err, io.EOF)
}

// sendAudio sends the audio frames from number first to before end, each 64 ms long.
func (l *controlLane) sendAudio(first, end uint64) {
	l.sendMessages(publish.Config{Track: media.TrackAudio, Data: []byte{0x14, 0x08}})
	for number := first; number < end; number++ {
		l.sendMessages(publish.Frame{Track: media.TrackAudio, Number: number, DecodeTime: time.Duration(number) * 64 * time.Millisecond, Size: 1, Data: []byte{1}})
	}
}

func TestOriginAnswersWhilePingsWaitBehindAResend(t *testing.T) {
	lane := newFixture(t).openControlLane()
	require.NoError(t, lane.startSession(time.Now()))
	for range 3 {
		time.Sleep(500 * time.Millisecond)
		lane.sendAudio(0, 1)
		_, err := readMessage[publish.Route](lane)
		require.NoError(t, err)
	}
}

func TestSessionFromTheFutureDoesNotRefuseLaterHosts(t *testing.T) {
	f := newFixture(t)
	older, newer := f.openControlLane(), f.openControlLane()
	require.NoError(t, older.startSession(time.Now().Add(maxClockError*9/10)))
	require.NoError(t, newer.startSession(time.Now()))
	_, err := readMessage[publish.Pong](older)
	require.ErrorIs(t, err, client.ErrReplaced)
}
