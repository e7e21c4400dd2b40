package replay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/testbed/knownbug"
)

func TestPicturesAfterAPauseBeyondTheBacklogReachFollowNoSlate(t *testing.T) {
	knownbug.ExpectFailure(t, "WRONG-30", func(t *testing.T) {
		const pause = media.BacklogReach + 30*time.Second
		log := newScriptedLog(t)
		log.startSession(showStart)
		log.saveEntries(12)
		log.pause, log.end = pause, log.end.Add(pause)
		log.saveEntries(20)
		log.saveHold(1, true)
		pictures, _ := log.readReplay(log.shows.GetLatest())
		require.Len(t, listHostPictures(pictures), log.pictureCount)
		requireNoDependenceOnASlate(t, pictures)
	})
}
