package load

import (
	"bytes"
	"context"
	"crypto/hmac"
	"encoding/gob"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A generator that shares a machine with an edge node reaches it over loopback, and any other node over a
// network that cannot carry a machine's audience. So each session runs on the machine of the node that is
// expected to serve it. The generator's load then follows the cluster's own balancing, as the edge's does.

const (
	// handoverLeadTime is how long before its start a session is planned and handed over.
	handoverLeadTime = time.Second
	handoverTimeout  = 10 * time.Second
	maxHandoverBytes = 1 << 20
	// handoverKeyName is no valid channel ID, so its key is no stream key.
	handoverKeyName = "session handover"
)

var errHandoverRefused = errors.New("refused")

// dispatchSession is runSession, unless it hands the session over to another machine.
func (g *Generator) dispatchSession(ctx context.Context, plan *sessionPlan) (bandwidth int) {
	// The viewers of a lost site try it first, and then stay at the next node.
	position := slices.IndexFunc(plan.Nodes, func(node int) bool { return !g.Scenario.IsStopped(g.nodes[node].Node, plan.Start, plan.Start) })
	if target := plan.Nodes[max(position, 0)]; !g.isBoundTo(target) {
		switch err := g.handOver(ctx, plan, target); {
		case err == nil:
			return plan.InitialBandwidth
		// A handover that is late for the end of the run finds the port closed.
		case errors.Is(err, errHandoverRefused) || errors.Is(err, syscall.ECONNREFUSED) && g.readClock() < g.Scenario.Duration-handoverLeadTime:
			g.invalidate("hand a session over to the generator of %s: %v", g.nodes[target].Name, err)
			return plan.InitialBandwidth
		}
		// The network is saturated. The session runs here, and its late start counts against the run's validity.
	}
	return g.runSession(ctx, plan)
}

func (g *Generator) isBoundTo(node int) bool {
	return slices.Contains(g.Shard.Sites, g.nodes[node].Name)
}

func (g *Generator) handOver(ctx context.Context, plan *sessionPlan, node int) error {
	ctx, cancel := context.WithTimeout(ctx, handoverTimeout)
	defer cancel()
	edgeURL, err := url.Parse(g.nodes[node].HTTPURL)
	if err != nil {
		return err
	}
	var body bytes.Buffer
	if err := gob.NewEncoder(&body).Encode(plan); err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+net.JoinHostPort(edgeURL.Hostname(), strconv.Itoa(g.Shard.HandoverPort)), &body)
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", deriveStreamKey(g.Cluster, handoverKeyName))
	response, err := g.httpClient.Do(request)
	if err != nil {
		return err
	}
	if response.Body.Close(); response.StatusCode != http.StatusNoContent {
		return fmt.Errorf("%w with status %d", errHandoverRefused, response.StatusCode)
	}
	return nil
}

// acceptSessions passes the sessions that other generators hand over to run, until measurement
// is done, and waits for them. All processes of a machine share the port.
func (g *Generator) acceptSessions(measurement context.Context, run func(*sessionPlan)) {
	config := net.ListenConfig{Control: func(_, _ string, socket syscall.RawConn) (err error) {
		if controlErr := socket.Control(func(descriptor uintptr) {
			err = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_REUSEPORT, 1)
		}); controlErr != nil {
			return controlErr
		}
		return err
	}}
	listener, err := config.Listen(measurement, "tcp", ":"+strconv.Itoa(g.Shard.HandoverPort))
	if err != nil {
		g.invalidate("accept sessions from other generators: %v", err)
		return
	}
	var sessions sync.WaitGroup
	defer sessions.Wait()
	key := []byte(deriveStreamKey(g.Cluster, handoverKeyName))
	server := &http.Server{ReadTimeout: handoverTimeout, Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		plan := &sessionPlan{}
		if !hmac.Equal([]byte(request.Header.Get("Authorization")), key) {
			writer.WriteHeader(http.StatusUnauthorized)
		} else if gob.NewDecoder(http.MaxBytesReader(writer, request.Body, maxHandoverBytes)).Decode(plan) != nil {
			writer.WriteHeader(http.StatusBadRequest)
		} else {
			sessions.Go(func() { run(plan) })
			writer.WriteHeader(http.StatusNoContent)
		}
	})}
	go func() { _ = server.Serve(listener) }() // Its senders report a failure.
	<-measurement.Done()
	_ = server.Shutdown(context.WithoutCancel(measurement)) // ReadTimeout bounds the wait.
}
