// Package whip accepts hosts that publish H.264 and Opus over WebRTC, with the signalling of RFC 9725.
package whip

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"mime"
	"net"
	"net/http"
	"runtime"
	"strings"
	"sync"
	"time"

	"github.com/pion/ice/v4"
	"github.com/pion/logging"

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/internal/ingest/opus"
	"github.com/sobel-market/livedge/internal/ingest/source"
)

const (
	sdpMediaType = "application/sdp"
	maxOfferSize = 64 << 10
	// receiveBufferSize holds the keyframes of many hosts. The kernel limits it to net.core.rmem_max.
	receiveBufferSize = 8 << 20
)

// silentLoggers keeps the library from logging what any sender can cause.
var silentLoggers = &logging.DefaultLoggerFactory{Writer: io.Discard}

// FormatURL returns the WHIP endpoint of channel on the node at ingestURL.
func FormatURL(ingestURL, channel string) string { return ingestURL + "/whip/" + channel }

// Server receives the media of all sessions on one UDP socket.
type Server struct {
	// host is the name or address under which hosts reach the socket.
	host       string
	mux        *ice.UDPMuxDefault
	converters converterLimiter
	// videoReorderTimeout is retransmissionTimeout, except in tests.
	videoReorderTimeout time.Duration
	// sessions maps the path of each session's URL to its *session.
	sessions sync.Map
	// handlers is read-locked while a session is served.
	handlers sync.RWMutex
}

// Listen binds the UDP address. Answers name its port, with the addresses of host.
func Listen(address, host string) (*Server, error) {
	conn, err := net.ListenPacket("udp", address)
	if err != nil {
		return nil, fmt.Errorf("listen for WebRTC on %s: %w", address, err)
	}
	if err := conn.(*net.UDPConn).SetReadBuffer(receiveBufferSize); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return &Server{
		host: host, videoReorderTimeout: retransmissionTimeout, mux: ice.NewUDPMuxDefault(ice.UDPMuxParams{UDPConn: conn, Logger: silentLoggers.NewLogger("")}),
		converters: converterLimiter{maxChannelCount: maxConvertersPerCore * runtime.NumCPU(), sessionCounts: map[string]int{}},
	}, nil
}

// Close waits for the sessions, whose context must have ended, and releases the socket.
func (s *Server) Close() {
	s.handlers.Lock()
	defer s.handlers.Unlock()
	_ = s.mux.Close() // It fails only if the socket is closed.
}

// NewHandler returns the HTTP routes under /whip/. It runs serveSession with ctx for each offer.
func (s *Server) NewHandler(ctx context.Context, serveSession func(context.Context, source.Request, source.Connection)) http.Handler {
	routes := http.NewServeMux()
	routes.HandleFunc("POST /whip/{channel}", func(w http.ResponseWriter, r *http.Request) {
		s.serveOffer(w, r, func(request source.Request, started *session) { serveSession(ctx, request, started) })
	})
	routes.HandleFunc("DELETE /whip/{channel}/{session}", s.serveDelete)
	// RFC 9725, 4.1 and 4.2: clients use GET to check an endpoint, and OPTIONS for CORS.
	serveEmpty := func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusNoContent) }
	routes.HandleFunc("GET /whip/", serveEmpty)
	routes.HandleFunc("OPTIONS /whip/", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Accept-Post", sdpMediaType)
		w.Header().Set("Access-Control-Allow-Methods", "GET, POST, PATCH, DELETE")
		w.Header().Set("Access-Control-Allow-Headers", "Authorization, Content-Type, If-Match")
	})
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Access-Control-Allow-Origin", "*")
		w.Header().Set("Access-Control-Expose-Headers", "Location")
		routes.ServeHTTP(w, r)
	})
}

func (s *Server) serveOffer(w http.ResponseWriter, r *http.Request, serveSession func(source.Request, *session)) {
	if mediaType, _, _ := mime.ParseMediaType(r.Header.Get("Content-Type")); mediaType != sdpMediaType {
		http.Error(w, "Content-Type must be "+sdpMediaType, http.StatusUnsupportedMediaType)
		return
	}
	offer, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxOfferSize))
	if err != nil {
		http.Error(w, fmt.Sprintf("read the offer, of at most %d bytes: %v", maxOfferSize, err), http.StatusBadRequest)
		return
	}
	request := source.Request{Protocol: "whip", IsByteStream: true, HasFinalDecodeTimes: true, RemoteAddress: r.RemoteAddr, Channel: r.PathValue("channel")}
	if scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") {
		request.StreamKey = strings.TrimSpace(token)
	}
	// The random element of the path is the credential for ending the session.
	path, started := FormatURL("", request.Channel)+"/"+rand.Text(), newSession(s, request.Channel, string(offer))
	s.sessions.Store(path, started)
	s.handlers.RLock()
	go func() {
		defer s.handlers.RUnlock()
		defer s.sessions.Delete(path)
		serveSession(request, started)
	}()
	result := <-started.responses
	if result.err != nil {
		writeRefusal(w, result.err)
		return
	}
	w.Header().Set("Content-Type", sdpMediaType)
	w.Header().Set("Location", path)
	w.WriteHeader(http.StatusCreated)
	_, _ = io.WriteString(w, result.answer) // A host that misses the answer never connects, which ends the session.
}

func (s *Server) serveDelete(w http.ResponseWriter, r *http.Request) {
	if found, exists := s.sessions.LoadAndDelete(r.URL.Path); exists {
		found.(*session).markEnded()
	} else {
		http.Error(w, "the session does not exist or has ended", http.StatusNotFound)
	}
}

func writeRefusal(w http.ResponseWriter, reason error) {
	status := http.StatusServiceUnavailable
	switch {
	case errors.Is(reason, client.ErrUnauthorized):
		status = http.StatusUnauthorized
		w.Header().Set("WWW-Authenticate", "Bearer")
	case errors.Is(reason, client.ErrUnknownChannel):
		status = http.StatusNotFound
	case errors.As(reason, new(offerError)):
		status = http.StatusBadRequest
	case errors.Is(reason, opus.ErrNoFFmpeg):
		status = http.StatusNotImplemented
	}
	http.Error(w, reason.Error(), status)
}
