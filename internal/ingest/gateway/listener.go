package gateway

import (
	"container/list"
	"context"
	"errors"
	"net"
	"sync"
	"time"
)

const (
	// setupTimeout is how long a connection may take to authenticate.
	setupTimeout = 10 * time.Second
	// maxUnauthenticated limits one listener's connections that have not authenticated.
	maxUnauthenticated = 1024
	acceptRetryDelay   = 50 * time.Millisecond
)

// Handler serves one host's connection, which has a deadline of 10 s. It calls
// markAuthenticated once the host has shown a valid key, and sets its own deadlines from then on.
type Handler func(ctx context.Context, conn net.Conn, markAuthenticated func())

// Serve runs handler for each connection until ctx ends, and then waits for
// them. Beyond 1,024 unauthenticated connections it closes the oldest, so idle
// connections cannot keep a host out.
func Serve(ctx context.Context, listener net.Listener, handler Handler) {
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	var handlers sync.WaitGroup
	defer handlers.Wait()
	var mutex sync.Mutex // guards unauthenticated
	var unauthenticated list.List
	for {
		conn, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			// Accept fails while the process is out of file descriptors.
			time.Sleep(acceptRetryDelay)
			continue
		}
		_ = conn.SetDeadline(time.Now().Add(setupTimeout)) // A failure shows in the first read.
		mutex.Lock()
		element := unauthenticated.PushBack(conn)
		if unauthenticated.Len() > maxUnauthenticated {
			go unauthenticated.Remove(unauthenticated.Front()).(net.Conn).Close()
		}
		mutex.Unlock()
		markAuthenticated := func() {
			mutex.Lock()
			defer mutex.Unlock()
			unauthenticated.Remove(element)
		}
		handlers.Go(func() {
			defer conn.Close()
			defer markAuthenticated()
			defer context.AfterFunc(ctx, func() { conn.Close() })()
			handler(ctx, conn, markAuthenticated)
		})
	}
}
