package api

import (
	"context"
	"crypto/rand"
	"net/http"
	"regexp"
	"time"

	"github.com/sobel-market/livedge/internal/api/httpjson"
	"github.com/sobel-market/livedge/internal/auth"
	"github.com/sobel-market/livedge/internal/cluster"
	"github.com/sobel-market/livedge/internal/node/directory"
)

const (
	maxStreamKeyLength  = 128
	defaultTokenSeconds = 4 * 3600
	maxTokenSeconds     = 7 * 24 * 3600
	// enforcementTimeout covers a direct and a forwarded call to a node that is silent.
	enforcementTimeout = 6 * time.Second
)

// streamKeyPattern allows the characters that encoders pass through a URL unchanged.
var streamKeyPattern = regexp.MustCompile(`^[A-Za-z0-9._~-]*$`)

// chooseStreamKey validates requested, or generates a key if it is nil.
func chooseStreamKey(requested *string) (string, error) {
	switch {
	case requested == nil:
		return rand.Text(), nil
	case len(*requested) < auth.MinSecretLength || len(*requested) > maxStreamKeyLength:
		return "", httpjson.Errorf(http.StatusBadRequest, "stream_key has %d characters, expected %d to %d", len(*requested), auth.MinSecretLength, maxStreamKeyLength)
	case !streamKeyPattern.MatchString(*requested):
		return "", httpjson.Errorf(http.StatusBadRequest, "stream_key must have only letters, digits, '.', '_', '~' and '-'")
	}
	return *requested, nil
}

// enforceForHosts returns nil once no host can publish against channel.
func (s *Server) enforceForHosts(ctx context.Context, channel *cluster.Channel) error {
	ctx, cancel := context.WithTimeout(ctx, enforcementTimeout)
	defer cancel()
	return directory.Enforce(ctx, s.env, channel, nil)
}

// enforceForViewers also requires every edge, and the regional nodes from which
// an edge that restarts gets its directory.
func (s *Server) enforceForViewers(ctx context.Context, channel *cluster.Channel) error {
	ctx, cancel := context.WithTimeout(ctx, enforcementTimeout)
	defer cancel()
	var names []string
	for _, node := range s.env.Directory.Members().Nodes {
		if node.Role == cluster.RoleEdge || node.Role == cluster.RoleRegional {
			names = append(names, node.Name)
		}
	}
	return directory.Enforce(ctx, s.env, channel, names)
}

func (s *Server) rotateStreamKey(w http.ResponseWriter, r *http.Request) error {
	var request struct {
		StreamKey *string `json:"stream_key"`
	}
	if err := httpjson.Read(w, r, &request); err != nil {
		return err
	}
	streamKey, err := chooseStreamKey(request.StreamKey)
	if err != nil {
		return err
	}
	return s.changeChannel(w, r, streamKey, s.enforceForHosts, func(channel *cluster.Channel) error {
		channel.StreamKeyHash = cluster.HashStreamKey(streamKey)
		return nil
	})
}

func (s *Server) revokeStreamKey(w http.ResponseWriter, r *http.Request) error {
	return s.changeChannel(w, r, "", s.enforceForHosts, func(channel *cluster.Channel) error {
		channel.StreamKeyHash = ""
		return nil
	})
}

func (s *Server) createPlaybackToken(w http.ResponseWriter, r *http.Request) error {
	request := struct {
		LifetimeSeconds int `json:"ttl_seconds"`
	}{defaultTokenSeconds}
	if err := httpjson.Read(w, r, &request); err != nil {
		return err
	}
	if request.LifetimeSeconds < 1 || request.LifetimeSeconds > maxTokenSeconds {
		return httpjson.Errorf(http.StatusBadRequest, "ttl_seconds %d must be from 1 to %d", request.LifetimeSeconds, maxTokenSeconds)
	}
	channel, err := s.findChannel(r)
	if err != nil {
		return err
	}
	// A token's expiry has whole seconds, so round up.
	expiry := s.env.Transport.Now().Add(time.Duration(request.LifetimeSeconds+1) * time.Second).Truncate(time.Second).UTC()
	token, err := s.playbackKeys.SignPlaybackToken(channel.ID, expiry)
	if err != nil {
		return err
	}
	return httpjson.Write(w, http.StatusCreated, map[string]any{"token": token, "expires_at": expiry})
}
