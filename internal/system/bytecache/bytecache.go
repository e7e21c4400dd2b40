// Package bytecache is a least-recently-used cache that is bounded in bytes, and loads each missing value once.
package bytecache

import (
	"container/list"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
)

// entryOverhead is what an entry costs beyond its key and its value, in bytes.
const entryOverhead = 256

// Entry is a value with its size in bytes and the time for which it may be served.
type Entry[Value any] struct {
	Value    Value
	Size     int
	Lifetime time.Duration
}

type storedEntry[Value any] struct {
	Entry[Value]
	key      string
	storedAt time.Time
}

// Cache is safe for concurrent use.
type Cache[Value any] struct {
	maxBytes int
	loads    singleflight.Group

	mutex    sync.Mutex // guards the fields below
	elements map[string]*list.Element
	// order has each *storedEntry, the most recently used first.
	order     list.List
	usedBytes int
}

// New returns an empty cache that keeps at most maxBytes.
func New[Value any](maxBytes int) *Cache[Value] {
	return &Cache[Value]{maxBytes: maxBytes, elements: map[string]*list.Element{}}
}

// Find returns the value of key if it is within its lifetime.
func (c *Cache[Value]) Find(key string) (value Value, found bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	element := c.elements[key]
	if element == nil || c.removeIfExpired(element) {
		return value, false
	}
	c.order.MoveToFront(element)
	return element.Value.(*storedEntry[Value]).Value, true
}

// Get is Find, but calls load for a missing value. Concurrent callers share one call. An error is not cached.
func (c *Cache[Value]) Get(key string, load func() (Entry[Value], error)) (Value, error) {
	result, err, _ := c.loads.Do(key, func() (any, error) {
		if value, found := c.Find(key); found {
			return value, nil
		}
		entry, err := load()
		if err == nil {
			c.Put(key, entry)
		}
		return entry.Value, err
	})
	value, _ := result.(Value) // A nil interface has no type.
	return value, err
}

// RemoveExpired frees the memory of the values that are past their lifetime.
func (c *Cache[Value]) RemoveExpired() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, element := range c.elements {
		c.removeIfExpired(element)
	}
}

// Put replaces the value of key.
func (c *Cache[Value]) Put(key string, entry Entry[Value]) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if replaced := c.elements[key]; replaced != nil {
		c.remove(replaced)
	}
	entry.Size += len(key) + entryOverhead
	c.elements[key] = c.order.PushFront(&storedEntry[Value]{entry, key, time.Now()})
	for c.usedBytes += entry.Size; c.usedBytes > c.maxBytes; {
		c.remove(c.order.Back())
	}
}

func (c *Cache[Value]) removeIfExpired(element *list.Element) bool {
	stored := element.Value.(*storedEntry[Value])
	if time.Since(stored.storedAt) < stored.Lifetime {
		return false
	}
	c.remove(element)
	return true
}

func (c *Cache[Value]) remove(element *list.Element) {
	stored := c.order.Remove(element).(*storedEntry[Value])
	delete(c.elements, stored.key)
	c.usedBytes -= stored.Size
}
