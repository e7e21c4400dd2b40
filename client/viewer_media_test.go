package client

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/push"
)

func TestOverlappingVideoAfterAGapInTheEntriesIsReportedOnce(t *testing.T) {
	var reported []uint64
	viewer, err := NewViewer(ViewerOptions{
		EdgeURLs: []string{"http://a"}, Channel: "show",
		Trace: ViewerTrace{OnPart: func(part ViewerPart) { reported = append(reported, part.Index) }},
	})
	require.NoError(t, err)
	track := media.VideoTrack(0)
	receivePart := func(stream *viewerStream, index uint64) {
		viewer.handleVideo(0, stream, &receivedPart{Part: push.Part{Track: track, Index: index, Data: []byte{1}}})
	}
	newStream := func() *viewerStream {
		return &viewerStream{streamTracks: streamTracks{video: track}, request: push.Request{From: 12, VideoFrom: 10}, cancel: func() {}}
	}
	first, second := newStream(), newStream()
	receivePart(first, 10)
	receivePart(first, 11)
	// The edge lacks later entries, but still sends the video before them.
	viewer.handleGap(second, push.Gap{Track: media.TrackIndex, From: 12, To: 20, Cause: push.CauseUpstream})
	receivePart(second, 10)
	receivePart(second, 11)
	assert.Equal(t, []uint64{10, 11}, reported)
}
