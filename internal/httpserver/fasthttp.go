package httpserver

import (
	"context"
	"crypto/tls"
	"io"
	"net"

	"github.com/valyala/fasthttp"
	"golang.org/x/sync/errgroup"
)

// serveFastHTTP serves HTTP/1.1 with fasthttp, for a comparison of speed only: it
// has no write timeout, and does not notice a client that leaves while it waits.
func serveFastHTTP(ctx context.Context, options Options, listeners []Listener) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, listener := range listeners {
		server := &fasthttp.Server{
			Handler: func(request *fasthttp.RequestCtx) { request.Conn().(*fastConnection).serve(ctx, request) },
			// The options below remove work that the event loops do not do either.
			NoDefaultServerHeader: true, NoDefaultContentType: true, DisableHeaderNamesNormalizing: true,
			Concurrency: options.MaxConnections,
		}
		context.AfterFunc(ctx, func() { _ = listener.Close() })
		group.Go(func() error { return server.Serve(fastListener{listener, options}) })
	}
	return group.Wait()
}

type fastListener struct {
	Listener
	options Options
}

func (l fastListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	if configureConnection(connection); l.TLS != nil {
		connection = tls.Server(connection, l.TLS)
	}
	return &fastConnection{
		Conn: connection, exchange: l.options.NewExchange(), isTLS: l.TLS != nil, waiter: goroutineWaiter{woken: make(chan struct{}, 1)},
	}, nil
}

// fastConnection keeps its exchange and its subscription from one request to the next.
type fastConnection struct {
	net.Conn
	isTLS    bool
	exchange Exchange
	waiter   goroutineWaiter
	request  Request
	output   Output
}

func (c *fastConnection) Close() error {
	c.waiter.listenTo(nil)
	return c.Conn.Close()
}

func (c *fastConnection) serve(ctx context.Context, request *fasthttp.RequestCtx) {
	uri := request.URI()
	c.request = Request{Method: request.Method(), Path: uri.PathOriginal(), Query: uri.QueryString(), Host: uri.Host(), IsTLS: c.isTLS}
	c.request.AcceptsGzip = acceptsGzip(request.Request.Header.Peek("Accept-Encoding"))
	c.exchange.Start(&c.request)
	output := &c.output
	output.reset()
	for c.exchange.Poll(output); output.status == 0; c.exchange.Poll(output) {
		if !c.waiter.waitFor(ctx, output.signal, output.topic) {
			c.exchange.Finish()
			return
		}
		output.reset()
	}
	request.SetStatusCode(output.status)
	for _, field := range output.fields {
		request.Response.Header.Set(field.name, field.value)
	}
	if output.isDone && len(output.chunks) == 1 {
		request.Response.SetBodyRaw(output.chunks[0])
		c.exchange.Finish()
		return
	}
	// A hijacked connection gives a long response one write for each Poll.
	request.HijackSetNoResponse(true)
	request.Hijack(func(net.Conn) {
		defer c.exchange.Finish()
		_, err := io.WriteString(c.Conn, "HTTP/1.0 200 OK\r\n\r\n")
		for ; err == nil; c.exchange.Poll(output) {
			chunks := net.Buffers(output.chunks)
			if _, err = chunks.WriteTo(c.Conn); output.isDone || output.signal != nil && !c.waiter.waitFor(ctx, output.signal, output.topic) {
				return
			}
			output.reset()
		}
	})
}
