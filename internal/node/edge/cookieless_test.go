package edge

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/node/service/servicetest"
	"github.com/sobel-market/livedge/internal/testbed/knownbug"
)

// A reload that waits for the next part hints the one after it, so the client skips a part.
func TestReloadWithoutCookiesAfterAHintedPartDoesNotWait(t *testing.T) {
	knownbug.ExpectFailure(t, "WRONG-40", func(t *testing.T) {
		f := newFixture(t, servicetest.Options{})
		f.client.Transport, f.client.Jar = &http.Transport{}, nil
		f.putParts(13)
		first := f.startGet("audio/playlist.m3u8?")
		assertPending(t, first)
		last := f.putParts(1)
		assertEndsAt(t, <-first, last)
		hint := f.startGet("audio/%d.m4s?", last.Index+1)
		assertPending(t, hint)
		last = f.putParts(1)
		require.Equal(t, http.StatusOK, (<-hint).status)
		reload := f.startGet("audio/playlist.m3u8?")
		time.Sleep(200 * time.Millisecond)
		f.putParts(1)
		assertEndsAt(t, <-reload, last)
	})
}
