package replica

import (
	"slices"

	"github.com/sobel-market/livedge/internal/storage/replication"
	"github.com/sobel-market/livedge/internal/storage/streaming"
)

type linkMessage struct {
	from            string
	header, payload []byte
}

// shardMessages has the encoded messages for each shard, in their order.
type shardMessages [maxShardCount][]byte

func (m *shardMessages) add(shardIndex int, message []byte) {
	if m[shardIndex] == nil {
		m[shardIndex] = slices.Clip(message)
	} else {
		m[shardIndex] = append(m[shardIndex], message...)
	}
}

// submitMessages has each shard call receive with its part of messages.
func (s *Service) submitMessages(messages *shardMessages, from string, payload []byte, receive func(*shard, linkMessage)) {
	for index, shard := range s.shards {
		if messages[index] == nil {
			continue
		}
		if message := (linkMessage{from, messages[index], payload}); shard.tryLockShared() {
			receive(shard, message)
			shard.unlock()
		} else {
			shard.enqueueOrWait(action{run: func() { receive(shard, message) }})
		}
	}
}

func (s *Service) handleMessages(from string, header, payload []byte) {
	var messages shardMessages
	encoded, err := replication.TrimVersion(header)
	if len(s.shards) == 1 {
		messages[0] = encoded
	} else if err == nil {
		err = replication.SplitMessages(encoded, payload, func(channel, message []byte) { messages.add(s.findShardIndex(string(channel)), message) })
	}
	s.countInvalidMessage(err)
	s.submitMessages(&messages, from, payload, (*shard).receiveMessages)
}

func (s *Service) handleStreamingMessage(from string, header, payload []byte) {
	var messages shardMessages
	if len(s.shards) == 1 {
		messages[0] = header
	} else {
		s.countInvalidMessage(streaming.SplitMessages(header, payload, func(channel, message []byte) { messages.add(s.findShardIndex(string(channel)), message) }))
	}
	s.submitMessages(&messages, from, payload, (*shard).receiveStreamingMessages)
}

func (s *Service) countInvalidMessage(err error) {
	if err != nil {
		s.metrics.invalidMessages.Inc()
	}
}

// receiveMessages takes a header without its version.
func (s *shard) receiveMessages(received linkMessage) {
	service, from := s.service, received.from
	if !service.senders[from] {
		s.runExclusively(func() { service.senders[from] = true })
	}
	service.countInvalidMessage(replication.DecodeMessages(received.header, received.payload, func(message replication.Message) {
		stream := message.Stream
		if service.findShard(stream.Channel) != s {
			// Only a reference that names another channel than its proposal gets here.
			service.metrics.invalidMessages.Inc()
			return
		}
		if message.IsPromise() {
			s.voterRevisions[stream.Channel] = max(s.voterRevisions[stream.Channel], message.GetRecordRevision())
		}
		if !service.machine.Receive(from, message) && service.isKnownChannel(stream.Channel) {
			s.runExclusively(func() { service.addStream(stream) })
			service.machine.Receive(from, message)
		}
	}))
}

func (s *shard) receiveStreamingMessages(received linkMessage) {
	s.service.countInvalidMessage(s.streaming.Receive(received.from, received.header, received.payload))
	// Replication's effects call the streaming machine, so its proposals wait until that has returned.
	for _, rebuilt := range s.rebuiltMessages {
		var err error
		rebuilt.header, err = replication.TrimVersion(rebuilt.header)
		s.service.countInvalidMessage(err)
		s.receiveMessages(rebuilt)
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
	var counts [maxShardCount]int
	shardIndexes := make([]uint8, len(writes))
	for index := range writes {
		shardIndexes[index] = uint8(s.findShardIndex(writes[index].Stream.Channel))
		counts[shardIndexes[index]]++
	}
	for shardIndex, shard := range s.shards {
		if counts[shardIndex] == 0 {
			continue
		}
		// The store reuses writes.
		flushed := make([]replication.Write, 0, counts[shardIndex])
		for index := range writes {
			if int(shardIndexes[index]) == shardIndex {
				flushed = append(flushed, writes[index])
			}
		}
		shard.submitShared(func() {
			for index := range flushed {
				s.machine.OnFlushed(flushed[index])
			}
		})
	}
}
