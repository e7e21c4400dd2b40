package ingest

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/replica"
)

// maxPollInterval is the longest interval between a host's batches at which they poll its worker. It covers 15 frames a second.
const maxPollInterval = 80 * time.Millisecond

// originWorker passes one origin's ticks and save notices to its show. Their sources
// serve all channels, so only the worker's own goroutine waits for the channel's mutex.
// That sleeps while the reader of a steady host polls the worker at each batch.
type originWorker struct {
	channel *channel
	origin  *replica.Origin
	// wake has a buffer of one.
	wake chan struct{}
	// isPolled is true if a batch is expected within maxPollInterval. A tick that no batch takes resets it.
	isPolled, isTickDue atomic.Bool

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
	worker := &originWorker{channel: s.retainChannel(origin.Channel()), origin: origin, wake: make(chan struct{}, 1)}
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
		if worker.isTickDue.Swap(true) || !worker.isPolled.Load() {
			worker.isPolled.Store(false)
			notify(worker.wake)
		}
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
	log, hasShow := readInheritedLog(w.origin), make(chan struct{})
	w.startShow(log, w.startOutageRestore(log, recordRefreshed, hasShow))
	close(hasShow)
	for {
		select {
		case <-w.wake:
			w.updateShow(func(current *show) {
				if w.isTickDue.Swap(false) && current.tick() {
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
	if w.notices = append(w.notices, notice); !w.isPolled.Load() {
		notify(w.wake)
	}
}

func (w *originWorker) startShow(log *inheritedLog, recordRefreshed <-chan struct{}) {
	w.channel.mutex.Lock()
	defer w.channel.mutex.Unlock()
	select {
	case <-w.origin.Done():
		// Its successor may already have started.
	default:
		w.channel.replaceShow(newShow(w, log, recordRefreshed))
	}
}

// updateShow passes the queued notices to the origin's show and then calls update, unless that show has been replaced.
func (w *originWorker) updateShow(update func(*show)) {
	w.channel.mutex.Lock()
	defer w.channel.mutex.Unlock()
	if current := w.channel.show; current != nil && current.worker == w {
		current.takeNotices()
		update(current)
	} else {
		w.swapNotices()
	}
}

// swapNotices returns the queued notices, which are valid while the caller holds the channel's mutex.
func (w *originWorker) swapNotices() []media.SaveNotice {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.notices, w.spare = w.spare[:0], w.notices
	return w.spare
}

func (s *show) takeNotices() {
	for _, notice := range s.worker.swapNotices() {
		s.handleSaved(notice)
	}
}

// pollWorker takes the notices and the tick that are due at a batch of the host's control lane, interval after the previous one.
func (s *show) pollWorker(interval time.Duration) {
	if s.takeNotices(); interval > maxPollInterval || s.needsWorker() {
		s.stopPolling()
	} else if s.worker.isPolled.Store(true); s.worker.isTickDue.Swap(false) {
		s.tick() // An origin with a host is needed.
	}
}

// needsWorker reports whether more than acknowledgements wait for the notices, or the host competes for credit in the order of the ticks.
func (s *show) needsWorker() bool {
	return s.host == nil || s.finish != nil || s.entrySaved != nil || s.host.credit.requestedBytes > 0 || len(s.replacedLanes) > 0 || s.cutter.HasUnsavedEvents()
}

// stopPolling makes the worker pass on each notice at once, until the next pollWorker.
func (s *show) stopPolling() {
	if s.worker.isPolled.Swap(false) {
		notify(s.worker.wake)
	}
}
