package transport

import (
	"bufio"
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestQueueOrdersByDeadlineOrByRankAndShedsFromTheTop(t *testing.T) {
	var waiting queue
	for _, next := range []item{{deadline: 4, shedOrder: 3}, {deadline: 1, shedOrder: 2}, {deadline: 3, shedOrder: 2}, {deadline: 5, shedOrder: 1}, {deadline: 2, shedOrder: 3}} {
		next.payload = make([]byte, 97)
		waiting.insertInOrder(next)
	}
	listDeadlines := func() (deadlines []time.Duration) {
		for _, queued := range waiting.items[waiting.head:] {
			deadlines = append(deadlines, queued.deadline)
		}
		return deadlines
	}
	require.Equal(t, []time.Duration{1, 2, 3, 4, 5}, listDeadlines())
	waiting.setRanked(true)
	var dropped []time.Duration
	waiting.shed(200, func(shed *item) { dropped = append(dropped, shed.deadline) })
	require.Equal(t, []time.Duration{4, 2, 3}, dropped)
	require.Equal(t, []time.Duration{5, 1}, listDeadlines())
	require.Equal(t, 200, waiting.bytes)
}

// measureDetection watches a peer that is heard after each of gaps and then
// never again, and returns the silence at which it is reported.
func measureDetection(t *testing.T, gaps ...time.Duration) time.Duration {
	var state detector
	var now, heardAt time.Duration
	for _, gap := range append(gaps, time.Hour) {
		for next := heardAt + gap; now+tickInterval < next; {
			now += tickInterval
			state.watch(now, 0)
			if state.update(now, heardAt, 0); state.silent {
				require.Equal(t, time.Hour, gap, "the peer was reported silent before a gap ended")
				return now - heardAt
			}
		}
		heardAt += gap
	}
	return time.Hour
}

func TestSilenceThresholdFollowsRecentGaps(t *testing.T) {
	const millisecond = time.Millisecond
	require.Equal(t, 350*millisecond, measureDetection(t, 100*millisecond, 100*millisecond, 200*millisecond))
	require.Equal(t, 850*millisecond, measureDetection(t, 100*millisecond, 300*millisecond, 450*millisecond))
}

func TestPeerThatDoesNotAnswerIsSilentAlthoughHeard(t *testing.T) {
	var state detector
	state.update(time.Minute, time.Minute, pongTimeout+1)
	require.True(t, state.silent)
}

func TestParseProxy(t *testing.T) {
	settings, err := parseProxy("socks5://127.0.0.1:1080?direct=site", "a")
	require.NoError(t, err)
	require.Equal(t, proxySettings{scheme: "socks5", address: "127.0.0.1:1080", user: "a", directInSite: true}, settings)
	for _, invalid := range []string{"http://user:secret@127.0.0.1:1", "socks5://user:secret@127.0.0.1", "gateway://127.0.0.1:1", "://"} {
		_, err := parseProxy(invalid, "a")
		require.ErrorContains(t, err, "dial_proxy")
		require.NotContains(t, err.Error(), "secret")
	}
}

func FuzzReadFrame(f *testing.F) {
	f.Add(hello{laneVideo, 1, 2, "127.0.0.1:1"}.encode().appendTo(nil))
	f.Add([]byte{byte(kindPing), 0xff, 0xff, 0xff, 0xff, 0x7f, 0})
	f.Fuzz(func(t *testing.T, input []byte) {
		decoded, err := readFrame(bufio.NewReader(bytes.NewReader(input)))
		if err != nil {
			return
		}
		encoded := decoded.appendTo(nil)
		require.Len(t, encoded, decoded.size())
		again, err := readFrame(bufio.NewReader(bytes.NewReader(encoded)))
		require.NoError(t, err)
		require.Equal(t, decoded, again)
		if greeting, err := decodeHello(decoded); err == nil {
			require.Less(t, greeting.lane, laneCount)
		}
	})
}
