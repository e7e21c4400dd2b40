// Package api serves the management API and the console on every node except edges.
package api

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/http"
	"strings"

	"github.com/sobel-market/livedge/console"
	"github.com/sobel-market/livedge/internal/api/httpjson"
	"github.com/sobel-market/livedge/internal/auth"
	"github.com/sobel-market/livedge/internal/node/controller"
	"github.com/sobel-market/livedge/internal/node/ingest"
	"github.com/sobel-market/livedge/internal/node/registry"
	"github.com/sobel-market/livedge/internal/node/replica"
	"github.com/sobel-market/livedge/internal/node/service"
	"github.com/sobel-market/livedge/internal/recording"
)

// Server is the management API of one node. It keeps no state of its own.
type Server struct {
	env          *service.Environment
	registry     *registry.Client
	parts        *replica.Reader
	recordings   *recording.Limiter
	apiTokens    *auth.Secrets
	playbackKeys *auth.Secrets
	listener     net.Listener
}

// New binds the node's APIURL.
func New(env *service.Environment, registryClient *registry.Client) (*Server, error) {
	s := &Server{env: env, registry: registryClient, parts: replica.NewReader(env)}
	s.recordings = recording.NewLimiter(s.parts)
	var err error
	if s.apiTokens, err = auth.LoadSecrets(env.Config.APITokenFile); err != nil {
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
	for pattern, handler := range s.listRoutes() {
		routes.Handle(pattern, handler)
	}
	root := http.NewServeMux()
	root.Handle("/v1/", httpjson.RequireToken(httpjson.DescribeRoutingErrors(routes), s.apiTokens.Contains))
	root.Handle("GET /console/", console.Handler())
	root.Handle("GET /{$}", http.RedirectHandler("/console/", http.StatusFound))
	return s.env.ServeHTTP(ctx, s.listener, root)
}

func (s *Server) listRoutes() map[string]httpjson.HandlerFunc {
	routes := map[string]httpjson.HandlerFunc{
		"POST /v1/channels":                           s.createChannel,
		"GET /v1/channels":                            s.listChannels,
		"GET /v1/channels/{id}":                       s.getChannel,
		"PATCH /v1/channels/{id}":                     s.updateChannel,
		"DELETE /v1/channels/{id}":                    s.deleteChannel,
		"GET /v1/channels/{id}/show":                  s.getShow,
		"POST /v1/channels/{id}/events":               s.createEvent,
		"POST /v1/channels/{id}/end":                  s.endChannel,
		"POST /v1/channels/{id}/stream-key":           s.rotateStreamKey,
		"DELETE /v1/channels/{id}/stream-key":         s.revokeStreamKey,
		"POST /v1/channels/{id}/playback-tokens":      s.createPlaybackToken,
		"GET /v1/channels/{id}/parts/{track}/{index}": s.getPart,
		"GET /v1/channels/{id}/recording.mp4":         s.getRecording,
		"GET /v1/channels/{id}/recording.json":        s.getRecordingManifest,
		"PUT /v1/webhook":                             s.putWebhook,
		"GET /v1/webhook":                             s.getWebhook,
		"DELETE /v1/webhook":                          s.deleteWebhook,
		"GET /v1/nodes":                               s.listNodes,
		"PUT /v1/nodes/{name}":                        s.putNode,
		"DELETE /v1/nodes/{name}":                     s.removeNodes,
		"PUT /v1/nodes/{name}/drain":                  s.setDraining,
		"DELETE /v1/nodes/{name}/drain":               s.setDraining,
		"DELETE /v1/sites/{site}":                     s.removeNodes,
		"PUT /v1/sites/{site}/drain":                  s.setDraining,
		"DELETE /v1/sites/{site}/drain":               s.setDraining,
	}
	maps.Copy(routes, controller.ListRoutes(s.env, s.registry, s.findChannel))
	return routes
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
