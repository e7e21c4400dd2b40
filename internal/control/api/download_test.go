package api

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/storage/recording"
)

func requestFile(t *testing.T, d downloads, content string, isFinal bool, fields ...string) *httptest.ResponseRecorder {
	file, err := recording.NewSpool(t.TempDir()).Create()
	require.NoError(t, err)
	defer file.Release()
	_, err = file.Write([]byte(content))
	require.NoError(t, err)
	request, response := httptest.NewRequest(http.MethodGet, "/recording.mp4", nil), httptest.NewRecorder()
	for index := 0; index < len(fields); index += 2 {
		request.Header.Set(fields[index], fields[index+1])
	}
	d.serveFile(response, request, file, isFinal)
	return response
}

func TestResumedDownloadDoesNotJoinTwoVersions(t *testing.T) {
	d := newDownloads()
	requestFile(t, d, "first", false)
	require.Equal(t, "rst", requestFile(t, d, "first", false, "Range", "bytes=2-").Body.String())
	other := requestFile(t, d, "second", true, "User-Agent", "other")
	for range 2 {
		response := requestFile(t, d, "second", true, "Range", "bytes=2-")
		require.Equal(t, http.StatusOK, response.Code)
		require.Equal(t, "second", response.Body.String())
	}
	require.Equal(t, "cond", requestFile(t, d, "second", true, "Range", "bytes=2-", "If-Range", other.Header().Get("ETag")).Body.String())
	require.Equal(t, "cond", requestFile(t, d, "second", true, "Range", "bytes=2-", "User-Agent", "other").Body.String())
}

func TestDownloadWithoutALengthResumesOnlyIfTheRecordingIsFinal(t *testing.T) {
	for isFinal, expected := range map[bool]int{false: http.StatusOK, true: http.StatusPartialContent} {
		d := newDownloads()
		response := &streamedDownload{Writer: io.Discard, downloads: d, request: httptest.NewRequest(http.MethodGet, "/recording.mp4", nil)}
		// The export finds an absent part only after the response has started.
		for _, isFinalSoFar := range []bool{true, isFinal} {
			response.isFinal = func() bool { return isFinalSoFar }
			_, err := response.Write([]byte("f"))
			require.NoError(t, err)
		}
		require.Equal(t, expected, requestFile(t, d, "first", true, "Range", "bytes=2-").Code, "after a response without a length")
	}
}

func TestDownloadThatStartedAtAnotherNodeDoesNotJoinTwoVersions(t *testing.T) {
	requestFile(t, newDownloads(), "first", false)
	require.Equal(t, http.StatusOK, requestFile(t, newDownloads(), "second", true, "Range", "bytes=2-").Code)
}

func TestDownloadsOfIndistinguishableClientsDoNotJoinTwoVersions(t *testing.T) {
	d := newDownloads()
	first := requestFile(t, d, "first", false)
	requestFile(t, d, "first", false)
	require.Equal(t, "bytes", first.Header().Get("Accept-Ranges"))
	require.Equal(t, "rst", requestFile(t, d, "first", false, "Range", "bytes=2-").Body.String())

	second := requestFile(t, d, "second", false, "Range", "bytes=0-")
	require.Equal(t, []any{http.StatusOK, "none", "second"}, []any{second.Code, second.Header().Get("Accept-Ranges"), second.Body.String()})
	requestFile(t, d, "second", false)
	require.Equal(t, http.StatusOK, requestFile(t, d, "second", false, "Range", "bytes=2-").Code, "the client of the first version resumes")
	require.Equal(t, "cond", requestFile(t, d, "second", false, "Range", "bytes=2-", "If-Range", second.Header().Get("ETag")).Body.String())
}
