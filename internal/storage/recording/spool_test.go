package recording

import (
	"io"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSpoolKeepsFilesWithinItsRoomAndUntilTheyAreIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		spool := NewSpool(t.TempDir())
		write := func(key, content string) (*SpooledFile, error) {
			file, err := spool.Create()
			require.NoError(t, err)
			file.maxBytes = 10
			if _, err = file.Write([]byte(content)); err == nil {
				file.Keep(key)
			}
			return file, err
		}
		first, err := write("a", "123456")
		require.NoError(t, err)
		refused, err := write("b", "abcdef")
		require.ErrorIs(t, err, ErrSpoolFull, "a file with a user stays")
		refused.Release()
		first.Release()
		second, err := write("b", "abcdef")
		require.NoError(t, err)
		require.Nil(t, spool.Find("a"))

		replacement, err := write("b", "xyz")
		require.NoError(t, err)
		content, err := io.ReadAll(second.NewReader())
		require.NoError(t, err)
		require.Equal(t, "abcdef", string(content), "a replaced file stays readable for its user")
		require.NotEqual(t, second.FormatETag(), replacement.FormatETag())
		second.Release()
		replacement.Release()
		time.Sleep(spoolIdleTimeout - time.Second)
		spool.Find("b").Release()
		time.Sleep(spoolIdleTimeout + time.Second)
		require.Nil(t, spool.Find("b"))
		require.Zero(t, spool.usedBytes)
		names, err := os.ReadDir(spool.directory)
		require.NoError(t, err)
		require.Empty(t, names)
	})
}
