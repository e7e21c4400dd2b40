package bytecache

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestCacheLoadsOnceAndDropsOldAndUnusedValues(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache := New[string](25_000)
		var loadCount atomic.Int64
		get := func(key string) {
			value, err := cache.Get(key, func() (Entry[string], error) {
				loadCount.Add(1)
				time.Sleep(time.Second)
				return Entry[string]{key + key, 10_000, time.Minute}, nil
			})
			assert.NoError(t, err)
			assert.Equal(t, key+key, value)
		}
		var callers sync.WaitGroup
		for range 1000 {
			callers.Go(func() { get("a") })
		}
		callers.Wait()
		for _, key := range []string{"b", "a", "c", "a"} {
			get(key)
		}
		require.EqualValues(t, 3, loadCount.Load())
		_, found := cache.Find("b")
		require.False(t, found)
		_, err := cache.Get("b", func() (Entry[string], error) { return Entry[string]{Lifetime: time.Hour}, errors.ErrUnsupported })
		require.ErrorIs(t, err, errors.ErrUnsupported)
		time.Sleep(time.Minute)
		cache.RemoveExpired()
		require.Zero(t, cache.usedBytes)
	})
}

func TestFailedLoadOfAnInterfaceValueReturnsItsError(t *testing.T) {
	_, err := New[any](1000).Get("a", func() (Entry[any], error) { return Entry[any]{}, errors.ErrUnsupported })
	require.ErrorIs(t, err, errors.ErrUnsupported)
}
