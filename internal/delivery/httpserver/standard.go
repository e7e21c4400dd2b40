package httpserver

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

// serveStandard serves with net/http and a goroutine for each request.
func serveStandard(ctx context.Context, options Options, listeners []Listener) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, listener := range listeners {
		server := &http.Server{
			Handler:        standardHandler{options},
			TLSConfig:      listener.TLS.Clone(),
			ReadTimeout:    options.HeaderTimeout,
			IdleTimeout:    options.IdleTimeout,
			MaxHeaderBytes: maxHeaderBytes,
			HTTP2:          &http.HTTP2Config{MaxConcurrentStreams: maxConcurrentStreams, WriteByteTimeout: options.WriteTimeout},
			Protocols:      &http.Protocols{},
			ErrorLog:       slog.NewLogLogger(options.Logger.Handler(), slog.LevelDebug),
			ConnContext: func(ctx context.Context, connection net.Conn) context.Context {
				return context.WithValue(ctx, connectionKey{}, &standardConnection{
					socket:        exclusiveSocket{Socket: configureConnection(connection), remoteAddress: connection.RemoteAddr()},
					privateOutput: privateOutput{changed: sync.NewCond(&sync.Mutex{})},
				})
			},
		}
		server.Protocols.SetHTTP1(true)
		server.Protocols.SetHTTP2(true)
		server.Protocols.SetUnencryptedHTTP2(true)
		context.AfterFunc(ctx, func() { _ = server.Close() })
		group.Go(func() error {
			if listener.TLS != nil {
				return server.ServeTLS(listener, "", "")
			}
			return server.Serve(listener)
		})
	}
	if err := group.Wait(); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// connectionKey is the context key of a request's standardConnection.
type connectionKey struct{}

type standardConnection struct {
	handlerValue, budgetValue atomic.Int64
	socket                    exclusiveSocket
	privateOutput             privateOutput
	// targetBytes is the sum of the targets of the requests in progress.
	targetBytes atomic.Int64
}

type standardHandler struct{ options Options }

func (h standardHandler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if len(request.Host) > maxHostBytes {
		writer.WriteHeader(http.StatusBadRequest)
		return
	}
	connection, targetSize := request.Context().Value(connectionKey{}).(*standardConnection), int64(len(request.RequestURI))
	defer connection.targetBytes.Add(-targetSize)
	if connection.targetBytes.Add(targetSize) > maxActiveTargetBytes {
		writer.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	exchange := h.options.NewExchange()
	converted := Request{
		Method: []byte(request.Method), Path: []byte(request.URL.EscapedPath()), Query: []byte(request.URL.RawQuery),
		Host: []byte(request.Host), IsTLS: request.TLS != nil, BudgetValue: &connection.budgetValue,
	}
	if connection.socket.Socket != nil {
		converted.Socket = &connection.socket
		connection.socket.countRequest(1)
		defer connection.socket.countRequest(-1)
	}
	if !request.Close {
		converted.ConnectionValue = &connection.handlerValue
	}
	for name, values := range request.Header {
		for _, value := range values {
			converted.addField([]byte(name), []byte(value))
		}
	}
	exchange.Start(&converted)
	defer exchange.Finish()

	waiter := &goroutineWaiter{woken: make(chan struct{}, 1)}
	defer waiter.listenTo(nil)
	for output, hasStarted := (Output{}), false; ; output.reset() {
		heldBytes := 0
		if hasStarted {
			exchange.Poll(&output)
		} else {
			heldBytes = connection.privateOutput.pollFirst(exchange, &output)
			hasStarted = output.status != 0
		}
		err := h.writeOutput(writer, &output)
		if connection.privateOutput.release(heldBytes); err != nil || output.isDone || output.status != 0 && request.Method == http.MethodHead {
			return
		}
		if output.signal != nil && !waiter.waitFor(request.Context(), output.signal, output.topic) {
			return
		}
	}
}

func (h standardHandler) writeOutput(writer http.ResponseWriter, output *Output) error {
	if output.status == 0 && output.size == 0 {
		return nil
	}
	controller := http.NewResponseController(writer)
	if err := controller.SetWriteDeadline(time.Now().Add(h.options.WriteTimeout)); err != nil {
		return err
	}
	if output.status != 0 {
		for _, field := range output.fields {
			writer.Header().Add(field.name, field.value)
		}
		if output.isDone {
			writer.Header().Set("Content-Length", strconv.Itoa(output.size))
		}
		writer.WriteHeader(output.status)
	}
	for _, chunk := range output.chunks {
		if _, err := writer.Write(chunk); err != nil {
			return err
		}
	}
	if output.isDone {
		return nil
	}
	return errors.Join(controller.Flush(), controller.SetWriteDeadline(time.Time{}))
}

// goroutineWaiter is the listener of one request's goroutine.
type goroutineWaiter struct {
	signal  *Signal
	pending atomic.Uint32
	woken   chan struct{}
}

func (w *goroutineWaiter) getTopics() TopicSet { return AllTopics }

func (w *goroutineWaiter) notify(topics TopicSet) {
	w.pending.Or(uint32(topics))
	select {
	case w.woken <- struct{}{}:
	default:
	}
}

func (w *goroutineWaiter) listenTo(signal *Signal) {
	if w.signal == signal {
		return
	}
	if w.signal != nil {
		w.signal.unsubscribe(w)
	}
	if w.signal = signal; signal != nil {
		signal.subscribe(w)
		w.notify(AllTopics) // A broadcast may have followed the Poll.
	}
}

// waitFor reports whether topic was broadcast before ctx ended.
func (w *goroutineWaiter) waitFor(ctx context.Context, signal *Signal, topic Topic) bool {
	w.listenTo(signal)
	for w.pending.Swap(0)&(1<<topic) == 0 {
		select {
		case <-w.woken:
		case <-ctx.Done():
			return false
		}
	}
	return true
}
