package history

import (
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/testbed/scenario"
)

// sliceRecorder keeps the events of each session, after those of no session.
type sliceRecorder [][]Event

func (r *sliceRecorder) Record(event *Event) { (*r)[0] = append((*r)[0], *event) }

func (r *sliceRecorder) NewSession() func(*Event) {
	index := len(*r)
	*r = append(*r, nil)
	return func(event *Event) { (*r)[index] = append((*r)[index], *event) }
}

func TestReplay(t *testing.T) {
	path, recorded := filepath.Join(t.TempDir(), "history"), sliceRecorder{nil}
	writer, err := Create(path, []byte("header"), &recorded)
	require.NoError(t, err)
	first, second := writer.NewSession(), writer.NewSession()
	first(&Event{Kind: KindJoin, Viewer: 1, Session: &Session{Bandwidth: []scenario.BandwidthStep{{Kbps: math.Inf(1)}}}})
	second(&Event{Kind: KindJoin, Viewer: 2, Session: &Session{Site: 3}})
	first(&Event{Kind: KindPart, Viewer: 1, Hash: math.MaxUint64, Frames: Frames{Count: 6}})
	writer.Record(&Event{Kind: KindProbe, Node: UnknownNode, Text: "v0/1.m4s"})
	first(&Event{Kind: KindLeave, Viewer: 1, Time: -1})
	second(&Event{Kind: KindLeave, Viewer: 2})
	require.NoError(t, writer.Close([]byte("trailer")))

	replayed := sliceRecorder{nil}
	open := func(header []byte) (Recorder, error) {
		assert.Equal(t, "header", string(header))
		return &replayed, nil
	}
	trailer, err := Replay(path, open)
	require.NoError(t, err)
	assert.Equal(t, "trailer", string(trailer))
	assert.Equal(t, recorded, replayed)

	content, err := os.ReadFile(path)
	require.NoError(t, err)
	content[len(content)-8]++
	for _, length := range []int{0, len(magic), len(content) / 2, len(content)} {
		require.NoError(t, os.WriteFile(path, content[:length], 0o600))
		_, err = Replay(path, open)
		assert.ErrorContains(t, err, path)
	}
}
