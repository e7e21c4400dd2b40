package ingest

import (
	"sync"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/replica"
)

// originWorker passes one origin's ticks and save notices to its show. Their sources
// serve all channels, so only the worker's own goroutine waits for the channel's mutex.
type originWorker struct {
	channel *channel
	origin  *replica.Origin
	// tickDue and noticesQueued have a buffer of one.
	tickDue, noticesQueued chan struct{}

	mutex sync.Mutex // guards notices
	// notices has at most one element for each unsaved part. The show appends no part while the worker waits.
	notices []media.SaveNotice
	// spare is the previous value of notices.
	spare []media.SaveNotice
}

// inheritedLog is an origin's log, with its end as it was before the origin's first entry.
type inheritedLog struct {
	*replica.Origin
	tail      []*media.IndexRecord
	nextIndex uint64
	saved     *replica.SavedSlots
}

// readInheritedLog may wait for other replicas.
func readInheritedLog(origin *replica.Origin) *inheritedLog {
	log := &inheritedLog{Origin: origin, tail: origin.Tail(), nextIndex: origin.NextIndex()}
	if count := len(log.tail); count > 0 {
		log.saved = origin.ReadSavedSlots(log.tail[0].Entry.Index, log.tail[count-1].Entry.Index+1)
	}
	return log
}

// FindSaved implements timeline.Log for the slots of l.tail.
func (l *inheritedLog) FindSaved(track media.Track, index uint64) (media.SaveNotice, bool) {
	return l.saved.FindSaved(track, index)
}

// runOrigin runs the show of origin until that is done.
func (s *Service) runOrigin(origin *replica.Origin) {
	worker := &originWorker{channel: s.retainChannel(origin.Channel()), origin: origin, tickDue: make(chan struct{}, 1), noticesQueued: make(chan struct{}, 1)}
	defer s.releaseChannel(worker.channel)
	s.mutex.Lock()
	s.originWorkers[worker] = struct{}{}
	s.mutex.Unlock()
	worker.run(s.startRecordRefresh(origin))
	s.mutex.Lock()
	delete(s.originWorkers, worker)
	s.mutex.Unlock()
}

// requestTicks visits the workers in random order, in which their hosts get backlog credit.
func (s *Service) requestTicks() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for worker := range s.originWorkers {
		notify(worker.tickDue)
	}
}

// notify wakes the goroutine that receives from wake, which has a buffer of one.
func notify(wake chan<- struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}

func (w *originWorker) run(recordRefreshed <-chan struct{}) {
	// A slot that is saved while the log is read has a notice in the queue.
	w.origin.OnSaved(w.queueNotice)
	w.startShow(readInheritedLog(w.origin), recordRefreshed)
	for {
		select {
		case <-w.noticesQueued:
			w.updateShow(func(*show) {})
		case <-w.tickDue:
			w.updateShow(func(current *show) {
				if current.tick() {
					go w.origin.Release()
					w.channel.replaceShow(nil)
				}
			})
		case <-w.origin.Done():
			w.updateShow(func(*show) { w.channel.replaceShow(nil) })
			return
		}
	}
}

func (w *originWorker) queueNotice(notice media.SaveNotice) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.notices = append(w.notices, notice)
	notify(w.noticesQueued)
}

func (w *originWorker) startShow(log *inheritedLog, recordRefreshed <-chan struct{}) {
	w.channel.mutex.Lock()
	defer w.channel.mutex.Unlock()
	select {
	case <-w.origin.Done():
		// Its successor may already have started.
	default:
		w.channel.replaceShow(newShow(w.channel.service, log, recordRefreshed))
	}
}

// updateShow passes the queued notices to the origin's show and then calls update, unless that show has been replaced.
func (w *originWorker) updateShow(update func(*show)) {
	w.channel.mutex.Lock()
	defer w.channel.mutex.Unlock()
	w.mutex.Lock()
	notices := w.notices
	w.notices, w.spare = w.spare[:0], notices
	w.mutex.Unlock()
	if current := w.channel.show; current != nil && current.origin == w.origin {
		for _, notice := range notices {
			current.handleSaved(notice)
		}
		update(current)
	}
}
