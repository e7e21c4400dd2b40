package thumbnail

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEncodeNamesFFmpegIfItIsMissing(t *testing.T) {
	t.Setenv("PATH", t.TempDir())
	_, err := Encode(t.Context(), nil, 0)
	require.ErrorIs(t, err, ErrNoFFmpeg)
	require.ErrorContains(t, err, "ffmpeg")
}
