// Package api serves the management API and the console on every node except edges.
package api

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"

	"golang.org/x/sync/singleflight"

	"github.com/sobel-market/livedge/console"
	"github.com/sobel-market/livedge/internal/control/api/httpjson"
	"github.com/sobel-market/livedge/internal/control/auth"
	"github.com/sobel-market/livedge/internal/node/controller"
	"github.com/sobel-market/livedge/internal/node/ingest"
	"github.com/sobel-market/livedge/internal/node/registry"
	"github.com/sobel-market/livedge/internal/node/replica"
	"github.com/sobel-market/livedge/internal/node/service"
	"github.com/sobel-market/livedge/internal/node/shows"
	"github.com/sobel-market/livedge/internal/storage/recording"
)

// Server is the management API of one node. It keeps no state of its own.
type Server struct {
	env          *service.Environment
	registry     *registry.Client
	parts        *replica.Reader
	archiveProbe *shows.ArchiveProbe
	recordings   *recording.Limiter
	spool        *recording.Spool
	downloads    downloads
	apiTokens    *auth.APITokens
	playbackKeys *auth.Secrets
	listener     net.Listener
	// confirmations has the running confirmRecord of each channel.
	confirmations singleflight.Group
}

// New binds the node's APIURL.
func New(env *service.Environment, registryClient *registry.Client) (*Server, error) {
	s := &Server{env: env, registry: registryClient, parts: replica.NewReader(env), archiveProbe: shows.NewArchiveProbe(env)}
	s.recordings, s.spool, s.downloads = recording.NewLimiter(), recording.NewSpool(env.Config.DataDirectory), newDownloads()
	var err error
	if s.apiTokens, err = auth.LoadAPITokens(env.Config.APITokenFile); err != nil {
		return nil, fmt.Errorf("api_token_file: %w", err)
	}
	if s.playbackKeys, err = auth.LoadSecrets(env.Config.PlaybackKeyFile); err != nil {
		return nil, fmt.Errorf("playback_key_file: %w", err)
	}
	if s.listener, err = env.Listen(env.Self.APIURL); err != nil {
		return nil, err
	}
	if strings.HasPrefix(env.Self.APIURL, "https:") {
		s.listener = tls.NewListener(s.listener, env.PublicTLS)
	}
	return s, nil
}

// Run serves until ctx ends.
func (s *Server) Run(ctx context.Context) error {
	routes := http.NewServeMux()
	for scope, handlers := range s.listRoutes() {
		for pattern, handler := range handlers {
			// Nodes and sites need no time, and show the operator what is wrong.
			if !strings.Contains(pattern, " /v1/nodes") && !strings.Contains(pattern, " /v1/sites") {
				handler = s.requireClock(handler)
			}
			routes.Handle(pattern, s.auditChange(pattern, s.requireScope(scope, handler)))
		}
	}
	root := http.NewServeMux()
	root.Handle("/v1/", httpjson.RequireToken(httpjson.DescribeRoutingErrors(routes), func(token string) bool {
		return s.apiTokens.FindScopes(token) != nil
	}))
	root.Handle("GET "+recordingLinkPath+"{id}/recording.mp4", s.requireClock(s.getLinkedRecording))
	root.Handle("GET /console/", console.Handler())
	root.Handle("GET /{$}", http.RedirectHandler("/console/", http.StatusFound))
	return s.env.ServeHTTP(ctx, s.listener, root)
}

// listRoutes returns the handlers by the scope that they need, and by pattern.
func (s *Server) listRoutes() map[auth.Scope]map[string]httpjson.HandlerFunc {
	routes := map[auth.Scope]map[string]httpjson.HandlerFunc{
		auth.ScopeRead: {
			"GET /v1/channels":            s.listChannels,
			"GET /v1/channels/{id}":       s.requireCurrentDirectory(s.getChannel),
			"GET /v1/channels/{id}/show":  s.getShow,
			"GET /v1/channels/{id}/shows": s.listShows,
			"GET /v1/nodes":               s.listNodes,
		},
		auth.ScopeChannels: {
			"POST /v1/channels":                   s.createChannel,
			"PATCH /v1/channels/{id}":             s.updateChannel,
			"DELETE /v1/channels/{id}":            s.deleteChannel,
			"POST /v1/channels/{id}/stream-key":   s.rotateStreamKey,
			"DELETE /v1/channels/{id}/stream-key": s.revokeStreamKey,
		},
		auth.ScopeEnd:    {"POST /v1/channels/{id}/end": s.endChannel},
		auth.ScopeEvents: {"POST /v1/channels/{id}/events": s.createEvent},
		auth.ScopePlayback: {
			"POST /v1/channels/{id}/playback-tokens":              s.createPlaybackToken,
			"PUT /v1/channels/{id}/revoked-subjects/{subject}":    s.setSubjectRevoked,
			"DELETE /v1/channels/{id}/revoked-subjects/{subject}": s.setSubjectRevoked,
		},
		auth.ScopeRecordings: {
			"GET /v1/channels/{id}/parts/{track}/{index}": s.getPart,
			"GET /v1/channels/{id}/recording.mp4":         s.getRecording,
			"GET /v1/channels/{id}/recording.json":        s.getRecordingManifest,
			"POST /v1/channels/{id}/recording-links":      s.createRecordingLink,
		},
		auth.ScopePlacement: {},
		auth.ScopeCluster: {
			"PUT /v1/webhook":               s.putWebhook,
			"GET /v1/webhook":               s.requireCurrentDirectory(s.getWebhook),
			"DELETE /v1/webhook":            s.deleteWebhook,
			"PUT /v1/nodes/{name}":          s.putNode,
			"DELETE /v1/nodes/{name}":       s.removeNodes,
			"PUT /v1/nodes/{name}/drain":    s.setDraining,
			"DELETE /v1/nodes/{name}/drain": s.setDraining,
			"DELETE /v1/sites/{site}":       s.removeNodes,
			"PUT /v1/sites/{site}/drain":    s.setDraining,
			"DELETE /v1/sites/{site}/drain": s.setDraining,
		},
	}
	for pattern, handler := range controller.ListRoutes(s.env, s.registry, s.findConfirmedChannel, ingest.GetTranscodingStatus) {
		scope := auth.ScopePlacement
		if strings.HasPrefix(pattern, http.MethodGet) {
			scope = auth.ScopeRead
		}
		if pattern == "GET /v1/placement" {
			handler = s.requireCurrentDirectory(handler)
		}
		routes[scope][pattern] = handler
	}
	for _, handlers := range routes {
		for pattern, handler := range handlers {
			handlers[pattern] = refuseIgnoredInput(pattern, handler)
		}
	}
	return routes
}

func (s *Server) requireScope(scope auth.Scope, next httpjson.HandlerFunc) httpjson.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) error {
		if !slices.Contains(s.apiTokens.FindScopes(httpjson.ReadBearerToken(r)), scope) {
			return httpjson.Errorf(http.StatusForbidden, "the API token lacks the scope %q", scope)
		}
		return next(w, r)
	}
}

// requireClock keeps next from signing, judging or saving a time that no other node has confirmed.
func (s *Server) requireClock(next httpjson.HandlerFunc) httpjson.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) error {
		if err := s.env.Transport.WaitForClock(r.Context()); err != nil {
			return &httpjson.Error{Status: http.StatusServiceUnavailable, Err: err}
		}
		return next(w, r)
	}
}

var statusByError = map[error]int{
	registry.ErrUnknownChannel: http.StatusNotFound,
	replica.ErrAbsent:          http.StatusNotFound,
	recording.ErrEmpty:         http.StatusNotFound,
	recording.ErrBusy:          http.StatusTooManyRequests,
	ingest.ErrInvalidEvent:     http.StatusBadRequest,
	ingest.ErrNotLive:          http.StatusConflict,
	ingest.ErrTooManyEvents:    http.StatusTooManyRequests,
}

// addStatus gives the errors of other packages their HTTP status.
func addStatus(err error) error {
	for sentinel, status := range statusByError {
		if errors.Is(err, sentinel) {
			return &httpjson.Error{Status: status, Err: err}
		}
	}
	return err
}
