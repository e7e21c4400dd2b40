package client

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/push"
)

// videoFixture passes parts of the top rendition to a viewer, and has the indexes that it reports.
type videoFixture struct {
	viewer   *Viewer
	reported []uint64
}

func newVideoFixture(t *testing.T) *videoFixture {
	f := new(videoFixture)
	var err error
	f.viewer, err = NewViewer(ViewerOptions{
		EdgeURLs: []string{"http://a"}, Channel: "show",
		Trace: ViewerTrace{OnPart: func(part ViewerPart) { f.reported = append(f.reported, part.Index) }},
	})
	require.NoError(t, err)
	return f
}

func (*videoFixture) newStream() *viewerStream {
	return &viewerStream{streamTracks: streamTracks{video: media.VideoTrack(0)}, request: push.Request{From: 12, VideoFrom: 10}, cancel: func() {}}
}

func (f *videoFixture) receivePart(stream *viewerStream, index uint64) {
	f.viewer.handleVideo(0, stream, &receivedPart{Part: push.Part{Track: stream.video, Index: index, Data: []byte{1}}})
}

func TestOverlappingVideoAfterAGapInTheEntriesIsReportedOnce(t *testing.T) {
	f := newVideoFixture(t)
	first, second := f.newStream(), f.newStream()
	f.receivePart(first, 10)
	f.receivePart(first, 11)
	// The edge lacks later entries, but still sends the video before them.
	f.viewer.handleGap(second, push.Gap{Track: media.TrackIndex, From: 12, To: 20, Cause: push.CauseUpstream})
	f.receivePart(second, 10)
	f.receivePart(second, 11)
	assert.Equal(t, []uint64{10, 11}, f.reported)
}

func TestVideoThatOnlyASlowerStreamDeliversIsReported(t *testing.T) {
	f := newVideoFixture(t)
	ahead, behind := f.newStream(), f.newStream()
	f.receivePart(ahead, 13)
	for index := uint64(10); index <= 14; index++ {
		f.receivePart(behind, index)
	}
	assert.Equal(t, []uint64{13, 10, 11, 12, 14}, f.reported)
}
