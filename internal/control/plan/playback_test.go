package plan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
)

func TestParsePlayerReport(t *testing.T) {
	for cmcd, expected := range map[string]PlayerReport{
		`bl=500,com.livedge-rung=v1,ltc=900,sid="a"`: {media.VideoTrack(1), 900 * time.Millisecond},
		"com.livedge-rung=audio-only,ltc=1700":       {media.TrackAudio, 1700 * time.Millisecond},
		"com.livedge-rung=hold":                      {Track: media.TrackIndex},
	} {
		report, isValid := ParsePlayerReport([]byte(cmcd))
		require.True(t, isValid, cmcd)
		require.Equal(t, expected, report)
	}
	for _, cmcd := range []string{"", "ltc=900", "com.livedge-rung=v0", "com.livedge-rung=v0,ltc=-1", "com.livedge-rung=v0,ltc=99999999999", "com.livedge-rung=slate,ltc=900"} {
		_, isValid := ParsePlayerReport([]byte(cmcd))
		require.False(t, isValid, cmcd)
	}
}
