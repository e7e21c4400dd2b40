package httpserver

import (
	"sync/atomic"
	"time"

	"github.com/sobel-market/livedge/internal/delivery/httpserver/tlssession"
)

// stream is one request on a connection, with the output that its Exchange has
// produced and the connection has not taken yet.
type stream struct {
	connection *connection
	exchange   Exchange
	// body[bodyPosition:] has pendingSize bytes of shared chunks.
	body         [][]byte
	bodyPosition int
	pendingSize  int
	// inlineBody is the memory of a body with few chunks.
	inlineBody [2][]byte
	// pollTime is when the Exchange produced body.
	pollTime time.Time

	waitList     *waitList
	waitPosition int
	topic        Topic

	isActive, isHead, isUrgent, hasFastPath, isPrivate, hasResponded bool
	// needsPoll is set by a broadcast. isDone is set once the body is complete.
	needsPoll, isDone bool

	// The fields below are used by HTTP/2 only.
	id, targetSize uint32
	sendWindow     int
	// isReceiving is true until the client ends its half of the stream.
	isReceiving bool
	// awaitsBody postpones the first poll. contentLength is noContentLength unless it was declared.
	awaitsBody                  bool
	contentLength               int64
	receivedSize, receiveWindow int32
	progressTime                time.Time
}

func (s *stream) start(request *Request) {
	if s.exchange == nil {
		s.exchange = s.connection.loop.server.options.NewExchange()
	}
	s.isActive, s.needsPoll, s.isDone, s.isUrgent, s.hasResponded = true, true, false, false, false
	s.isHead = string(request.Method) == "HEAD"
	s.exchange.Start(request)
}

// canPoll reports whether the Exchange may have output and the earlier output is gone.
func (s *stream) canPoll() bool { return s.needsPoll && s.pendingSize == 0 }

// poll moves the Exchange's body to s. The result is valid until the loop's next poll.
func (s *stream) poll() *Output {
	loop := s.connection.loop
	output := &loop.output
	output.reset()
	s.exchange.Poll(output)
	if output.status != 0 {
		output.fields, s.isUrgent, s.hasResponded = append(output.fields, loop.dateField), output.isUrgent, true
	}
	s.hasFastPath, s.isPrivate, s.pollTime = output.hasFastPath, output.isPrivate, loop.now
	s.isDone = output.isDone || s.isHead && output.status != 0
	if !s.isHead {
		if s.body == nil {
			s.body = s.inlineBody[:]
		}
		s.body, s.bodyPosition, s.pendingSize = append(s.body[:0], output.chunks...), 0, output.size
	}
	if s.needsPoll = !s.isDone && output.signal == nil; !s.isDone && output.signal != nil {
		list := loop.findWaitList(output.signal)
		list.add(s, output.topic)
		s.connection.planMove(output.signal, list)
	}
	return output
}

// moveBody moves size bytes of the pending body to batch.
func (s *stream) moveBody(batch *batch, size int) {
	if s.hasFastPath && s.connection.batchBytes == maxBatchBytes {
		batch.recordBytes = tlssession.LargeRecordBytes
	}
	for s.pendingSize -= size; size > 0; {
		chunk := s.body[s.bodyPosition]
		if len(chunk) > size {
			chunk, s.body[s.bodyPosition] = chunk[:size], chunk[size:]
		} else {
			s.body[s.bodyPosition] = nil
			s.bodyPosition++
		}
		batch.appendShared(chunk)
		size -= len(chunk)
	}
	// The burst at the start of a long response leaves a large list.
	const maxRetainedChunks = 16
	if s.pendingSize == 0 && cap(s.body) > maxRetainedChunks {
		s.body = nil
	}
}

// finish ends the request, whether or not its response is complete.
func (s *stream) finish() {
	if s.waitList != nil {
		s.waitList.remove(s)
	}
	if s.isActive {
		clear(s.body)
		s.isActive, s.needsPoll, s.awaitsBody, s.pendingSize = false, false, false, 0
		s.exchange.Finish()
	}
}

// waitList has the streams of one loop that wait for one Signal.
type waitList struct {
	loop *loop
	// pending has the topics that were broadcast since the last wakeWaiters.
	pending atomic.Uint32
	// topics has those that have had a waiter since the sweep before the last. No other one wakes the loop.
	topics  atomic.Uint32
	waiters [TopicCount][]*stream
	// wokenCount is the number of waiters that the last broadcast woke.
	wokenCount int
	// recentTopics has those that have had a waiter since the last sweep.
	recentTopics TopicSet
}

func (l *loop) findWaitList(signal *Signal) *waitList {
	list := l.waitLists[signal]
	if list == nil {
		list = &waitList{loop: l}
		l.waitLists[signal] = list
		signal.subscribe(list)
	}
	return list
}

func (w *waitList) getTopics() TopicSet { return TopicSet(w.topics.Load()) }

func (w *waitList) notify(topics TopicSet) {
	if w.pending.Or(uint32(topics)) == 0 {
		w.loop.mailbox.postBroadcast(w, w.loop.server)
	}
}

func (w *waitList) add(waiter *stream, topic Topic) {
	waiter.waitList, waiter.topic, waiter.waitPosition = w, topic, len(w.waiters[topic])
	w.waiters[topic], w.recentTopics = append(w.waiters[topic], waiter), w.recentTopics|1<<topic
	if w.getTopics()&(1<<topic) == 0 {
		w.topics.Or(1 << topic)
		w.notify(1 << topic) // A broadcast may have followed the Poll.
	}
}

func (w *waitList) remove(waiter *stream) {
	waiters := w.waiters[waiter.topic]
	last := len(waiters) - 1
	waiters[last].waitPosition = waiter.waitPosition
	waiters[waiter.waitPosition], waiters[last] = waiters[last], nil
	w.waiters[waiter.topic], waiter.waitList = waiters[:last], nil
}

// wakeWaiters queues the connections of all broadcast topics before any is
// served, so the responses of one connection share one write.
func (w *waitList) wakeWaiters() {
	topics := w.pending.Swap(0)
	w.wokenCount = 0
	for topic, waiters := range w.waiters {
		if topics&(1<<topic) == 0 {
			continue
		}
		w.wokenCount += len(waiters)
		for _, waiter := range waiters {
			waiter.waitList, waiter.needsPoll = nil, true
			w.loop.enqueue(waiter.connection)
		}
		clear(waiters)
		w.waiters[topic] = waiters[:0]
	}
}

// dropUnusedTopics forgets the topics without a waiter since the previous call, and reports whether any remains.
func (w *waitList) dropUnusedTopics() bool {
	for topic, waiters := range w.waiters {
		if len(waiters) > 0 {
			w.recentTopics |= 1 << topic
		}
	}
	w.topics.Store(uint32(w.recentTopics))
	w.recentTopics = 0
	return w.getTopics() != 0
}
