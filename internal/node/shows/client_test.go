package shows

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/sobel-market/livedge/internal/testbed/property"
)

func TestFileRoundTrip(t *testing.T) {
	property.Check(t, func(r *rapid.T) {
		expected := File{
			Status: FileStatus(rapid.Uint8Max(uint8(FileFailed)).Draw(r, "status")), Lifetime: time.Duration(rapid.Uint32().Draw(r, "lifetime")) * time.Millisecond,
			AccessVersion: rapid.Uint64().Draw(r, "accessVersion"), CaptureTime: time.UnixMicro(rapid.Int64().Draw(r, "captureTime")),
			Content: rapid.SliceOfN(rapid.Byte(), 1, 100).Draw(r, "content"),
		}
		actual, err := decodeFile(expected.encode())
		require.NoError(r, err)
		require.Equal(r, expected, actual)
	})
}
