package ingest

import (
	"context"
	"errors"
	"net"
	"sync"
)

const (
	// maxConnectionBurst is the number of connections that a client opens without waiting. Each tick allows one more.
	maxConnectionBurst = 60
	// maxQueuedConnections limits a client's waiting connections, and so their wait.
	maxQueuedConnections = 16
)

var errConnectionRate = errors.New("this address opens too many connections with this stream key: the limit is 10 a second")

// clientKey has the address, so that another holder of a stream key cannot delay the seller.
type clientKey struct{ channel, streamKey, address string }

// connectionLimiter limits the rate of each client's authenticated connections. It delays
// them, because a refusal would stop an encoder, and would make a loop of connections faster.
type connectionLimiter struct {
	mutex  sync.Mutex // guards queues
	queues map[clientKey]*connectionQueue
}

type connectionQueue struct {
	usedTokenCount int
	// waiters has the result of each waiting connection, oldest first.
	waiters []chan error
}

func (q *connectionQueue) releaseOldest(result error) {
	q.waiters[0] <- result
	q.waiters = q.waiters[1:]
}

// waitForToken returns errConnectionRate only if maxQueuedConnections later connections of the client are waiting.
func (l *connectionLimiter) waitForToken(ctx context.Context, channel, streamKey, remoteAddress string) error {
	address, _, _ := net.SplitHostPort(remoteAddress) // A connection within the process has none.
	select {
	case err := <-l.requestToken(clientKey{channel, streamKey, address}):
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (l *connectionLimiter) requestToken(key clientKey) <-chan error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.queues == nil {
		l.queues = map[clientKey]*connectionQueue{}
	}
	if l.queues[key] == nil {
		l.queues[key] = &connectionQueue{}
	}
	queue, result := l.queues[key], make(chan error, 1)
	if queue.usedTokenCount < maxConnectionBurst {
		queue.usedTokenCount++
		result <- nil
	} else if queue.waiters = append(queue.waiters, result); len(queue.waiters) > maxQueuedConnections {
		queue.releaseOldest(errConnectionRate)
	}
	return result
}

// addTokens gives each client one token. It runs in each tick.
func (l *connectionLimiter) addTokens() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for key, queue := range l.queues {
		if len(queue.waiters) > 0 {
			queue.releaseOldest(nil)
		} else if queue.usedTokenCount--; queue.usedTokenCount == 0 {
			delete(l.queues, key)
		}
	}
}
