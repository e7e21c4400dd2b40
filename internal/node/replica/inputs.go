package replica

import (
	"sync"

	"github.com/sobel-market/livedge/internal/storage/replication"
	"github.com/sobel-market/livedge/internal/storage/streaming"
)

type linkMessage struct {
	from            string
	header, payload []byte
}

// inputBatch has the messages of one peer, or the flushed writes, for one shard. It returns to inputBatches once it has run.
type inputBatch struct {
	shard             *shard
	from              string
	messages          []replication.Message
	streamingMessages []linkMessage
	writes            []replication.Write
	// run is the method value of apply, which is allocated once.
	run func()
}

var inputBatches sync.Pool

func (b *inputBatch) apply() {
	for index := range b.messages {
		b.shard.receiveMessage(b.from, &b.messages[index])
	}
	for _, message := range b.streamingMessages {
		b.shard.receiveStreamingMessage(message)
	}
	for index := range b.writes {
		b.shard.service.machine.OnFlushed(b.writes[index])
	}
	clear(b.messages)
	clear(b.streamingMessages)
	clear(b.writes)
	b.shard, b.messages, b.streamingMessages, b.writes = nil, b.messages[:0], b.streamingMessages[:0], b.writes[:0]
	inputBatches.Put(b)
}

// inputRouter has the inputBatch of each shard, or nil.
type inputRouter [maxShardCount]*inputBatch

func (r *inputRouter) getBatch(service *Service, channel string) *inputBatch {
	index := service.findShardIndex(channel)
	if r[index] == nil {
		batch, _ := inputBatches.Get().(*inputBatch)
		if batch == nil {
			batch = &inputBatch{}
			batch.run = batch.apply
		}
		r[index], batch.shard = batch, service.shards[index]
	}
	return r[index]
}

func (r *inputRouter) submitBatches() {
	for _, batch := range r {
		if batch != nil {
			batch.shard.submitShared(batch.run)
		}
	}
}

func (s *Service) handleMessages(from string, header, payload []byte) {
	var router inputRouter
	s.countInvalidMessage(replication.Decode(header, payload, func(message replication.Message) {
		batch := router.getBatch(s, message.Stream.Channel)
		batch.from, batch.messages = from, append(batch.messages, message)
	}))
	router.submitBatches()
}

func (s *Service) countInvalidMessage(err error) {
	if err != nil {
		s.metrics.invalidMessages.Inc()
	}
}

func (s *shard) receiveMessage(from string, message *replication.Message) {
	service, stream := s.service, message.Stream
	if !service.senders[from] {
		s.runExclusively(func() { service.senders[from] = true })
	}
	if message.IsPromise() {
		s.voterRevisions[stream.Channel] = max(s.voterRevisions[stream.Channel], message.GetRecordRevision())
	}
	if !service.machine.Receive(from, *message) && service.isKnownChannel(stream.Channel) {
		s.runExclusively(func() { service.addStream(stream) })
		service.machine.Receive(from, *message)
	}
}

func (s *Service) handleStreamingMessage(from string, header, payload []byte) {
	var router inputRouter
	s.countInvalidMessage(streaming.SplitMessages(header, payload, func(channel, header []byte) {
		batch := router.getBatch(s, string(channel))
		batch.streamingMessages = append(batch.streamingMessages, linkMessage{from, header, payload})
	}))
	router.submitBatches()
}

func (s *shard) receiveStreamingMessage(message linkMessage) {
	s.service.countInvalidMessage(s.streaming.Receive(message.from, message.header, message.payload))
	// Replication's effects call the streaming machine, so its proposals wait until that has returned.
	for _, rebuilt := range s.rebuiltMessages {
		s.service.countInvalidMessage(replication.Decode(rebuilt.header, rebuilt.payload, func(message replication.Message) {
			if s.service.findShard(message.Stream.Channel) == s {
				s.receiveMessage(rebuilt.from, &message)
			}
		}))
	}
	clear(s.rebuiltMessages)
	s.rebuiltMessages = s.rebuiltMessages[:0]
}

func (s *Service) handleFlush(writes []replication.Write) {
	if last := &writes[len(writes)-1]; last.Kind == replication.WriteChunk {
		sequence := uint64(last.Time)
		for _, shard := range s.shards {
			shard.submitShared(func() { shard.streaming.OnFlushed(sequence) })
		}
		return
	}
	var router inputRouter
	for index := range writes {
		batch := router.getBatch(s, writes[index].Stream.Channel)
		batch.writes = append(batch.writes, writes[index])
	}
	router.submitBatches()
}
