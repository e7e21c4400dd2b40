package shows

import (
	"testing"
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

// runShowWithUnsavedVideo returns a function that saves the video, which the archive lacks.
func (s *simulation) runShowWithUnsavedVideo(c *simulatedCluster) (saveVideo func()) {
	c.setRetention(time.Minute)
	c.startNodes()
	c.startHost()
	s.runFor(4 * time.Second)
	unsaved := map[uint64][]byte{}
	c.host.editEntry = func(entry *savedEntry) {
		unsaved[entry.record.Entry.Index] = entry.slots[media.TrackVideo0]
		delete(entry.slots, media.TrackVideo0)
	}
	s.runFor(8 * time.Second)
	c.endShow()
	s.runFor(time.Minute)
	return func() {
		c.update(func() {
			for index, payload := range unsaved {
				c.findEntry(index).slots[media.TrackVideo0] = payload
			}
		})
	}
}

func TestLatePartsAreArchivedAfterAnOutageBeyondTheBacklogReach(t *testing.T) {
	for name, isOfStore := range map[string]bool{"store": true, "cluster": false} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, 0, func(s *simulation, c *simulatedCluster) {
				saveVideo := s.runShowWithUnsavedVideo(c)
				if isOfStore {
					c.setStoreFault(storeRefuses)
				} else {
					c.stopNodes()
				}
				saveVideo()
				s.runFor(2 * media.BacklogReach)
				c.setStoreFault(storeWorks)
				c.startNodes()
				s.runFor(2 * time.Minute)
				s.requireArchive(c)
				s.requireNoHold(c)
			})
		})
	}
}

func TestPartsThatAreNeverSavedHoldNoExpiryAfterTheBacklogReach(t *testing.T) {
	runSimulation(t, 0, func(s *simulation, c *simulatedCluster) {
		s.runShowWithUnsavedVideo(c)
		s.runFor(media.BacklogReach + time.Minute)
		s.requireNoHold(c)
	})
}

func TestPartsThatAreNeverSavedHoldNoExpiryAfterTheirShowIsErasedFromTheArchive(t *testing.T) {
	runSimulation(t, 0, func(s *simulation, c *simulatedCluster) {
		s.runShowWithUnsavedVideo(c)
		for name := range s.store.copyFiles() {
			s.store.overwriteFile(name, nil)
		}
		s.runFor(media.BacklogReach + time.Minute)
		s.requireNoHold(c)
	})
}
