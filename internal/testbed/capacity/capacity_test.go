package capacity

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/fmp4"
	"github.com/sobel-market/livedge/internal/testbed/synthetic"
)

func makeVideoParts(t *testing.T, channel string) (parts [3][]byte) {
	source, err := synthetic.NewSource(synthetic.Options{Channel: channel, VideoBitrates: []int{300_000}, StartTime: time.Now()})
	require.NoError(t, err)
	for index := range parts {
		var payload []byte
		for range 6 {
			frame := source.Next()
			payload = media.Frame{DecodeTime: int64(frame.Index) * 3000, Duration: 3000, Keyframe: frame.Keyframe, Data: frame.Data}.AppendTo(payload)
		}
		parts[index], err = fmp4.EncodePart(uint64(index), payload)
		require.NoError(t, err)
	}
	return parts
}

func TestCatalogDetectsWrongParts(t *testing.T) {
	parts, track := makeVideoParts(t, "ch0"), &catalog{channel: "ch0"}
	first, err := track.verify(0, parts[0], nil)
	require.NoError(t, err)
	_, err = track.verify(1, parts[1], first)
	require.NoError(t, err)

	corrupted := bytes.Clone(parts[1])
	corrupted[len(corrupted)-9] ^= 1
	for name, test := range map[string]struct {
		number uint64
		data   []byte
	}{
		"duplicate": {0, parts[0]}, "skip": {2, parts[2]}, "corruption": {1, corrupted},
		"truncation": {3, parts[1][:100]}, "other channel": {4, makeVideoParts(t, "ch1")[1]},
	} {
		_, err := track.verify(test.number, test.data, first)
		assert.ErrorIs(t, err, errWrongContent, name)
	}
}

func TestFrameCatalogDetectsWrongFrames(t *testing.T) {
	parts, track := makeVideoParts(t, "ch0"), &frameCatalog{channel: "ch0"}
	receive := func(received frameRun, data []byte) (frameRun, error) {
		run, err := track.verifyFragment(data)
		if err == nil {
			err = track.extendRun(&received, run)
		}
		return received, err
	}
	first, err := receive(frameRun{}, parts[0])
	require.NoError(t, err)
	second, err := receive(first, parts[1])
	require.NoError(t, err)
	assert.EqualValues(t, 12, second.count)

	corrupted := bytes.Clone(parts[1])
	corrupted[len(corrupted)-9] ^= 1
	for name, data := range map[string][]byte{
		"duplicate": parts[0], "skip": parts[2], "corruption": corrupted, "truncation": parts[1][:100], "other channel": makeVideoParts(t, "ch1")[1],
	} {
		_, err := receive(first, data)
		assert.ErrorIs(t, err, errWrongContent, name)
	}
}

func TestRecorderReportsThe99thPercentile(t *testing.T) {
	var delays recorder
	delays.buckets[3].Add(989)
	delays.buckets[700].Add(11)
	assert.Equal(t, 700*time.Millisecond, delays.takeObservation().p99)
	assert.Zero(t, delays.takeObservation().p99)
}

func TestParseCase(t *testing.T) {
	parsed, err := ParseCase("nginx/hls/http2-tls@700")
	require.NoError(t, err)
	assert.Equal(t, Case{ServerNginx, Mode{ProtocolHLS, TransportHTTP2TLS}, 700}, parsed)
	for _, invalid := range []string{"", "nginx/push/http1", "apache/hls/http1", "livedge/hls/http1@", "livedge/hls/http1@0"} {
		_, err := ParseCase(invalid)
		assert.Error(t, err, invalid)
	}
}
