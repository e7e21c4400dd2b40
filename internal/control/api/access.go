package api

import (
	"context"
	"crypto/rand"
	"net/http"
	"regexp"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/control/api/httpjson"
	"github.com/sobel-market/livedge/internal/control/auth"
	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/node/directory"
)

const (
	maxStreamKeyLength  = 128
	defaultTokenSeconds = 4 * 3600
	maxTokenSeconds     = 7 * 24 * 3600
	// maxRevokedSubjects bounds a channel's record, which every node holds.
	maxRevokedSubjects = 1000
	// enforcementTimeout covers a direct and a forwarded call to a node that is silent.
	enforcementTimeout = 6 * time.Second
	// maxLiveMediaAge is the age beyond which no edge serves media.
	maxLiveMediaAge = 6 * time.Second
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
	return directory.Enforce(ctx, s.env, channel)
}

// enforceForViewers returns nil once every later entry has the AccessVersion of
// channel, so that an edge with an older record withholds it. It also sends the
// record to the edges, for the media that they already hold. If one does not
// confirm, it waits until that media is too old to be served.
func (s *Server) enforceForViewers(ctx context.Context, channel *cluster.Channel) error {
	isConfirmed := make(chan bool, 1)
	go func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), announcementTimeout)
		defer cancel()
		isConfirmed <- directory.AnnounceToEdges(ctx, s.env, channel)
	}()
	if err := s.enforceForHosts(ctx, channel); err != nil || <-isConfirmed {
		return err
	}
	select {
	case <-time.After(maxLiveMediaAge):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func validateSubject(subject string) error {
	if err := auth.ValidateSubject(subject); err != nil {
		return &httpjson.Error{Status: http.StatusBadRequest, Err: err}
	}
	return nil
}

// setSubjectRevoked serves PUT, which revokes the tokens of a subject, and DELETE, which undoes that.
func (s *Server) setSubjectRevoked(w http.ResponseWriter, r *http.Request) error {
	subject := r.PathValue("subject")
	if err := validateSubject(subject); err != nil {
		return err
	}
	return s.changeChannel(w, r, "", s.enforceForViewers, func(channel *cluster.Channel) error {
		position, isRevoked := slices.BinarySearch(channel.RevokedSubjects, subject)
		switch {
		case isRevoked == (r.Method == http.MethodPut):
		case isRevoked:
			channel.RevokedSubjects = slices.Delete(slices.Clone(channel.RevokedSubjects), position, position+1)
		case !channel.Private:
			return httpjson.Errorf(http.StatusConflict, "channel %q is public, so its viewers need no token", channel.ID)
		case len(channel.RevokedSubjects) >= maxRevokedSubjects:
			return httpjson.Errorf(http.StatusConflict, "channel %q has the maximum of %d revoked subjects", channel.ID, maxRevokedSubjects)
		default:
			channel.RevokedSubjects = slices.Insert(slices.Clone(channel.RevokedSubjects), position, subject)
			channel.AccessVersion++
		}
		return nil
	})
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
		channel.SetStreamKeyHash(cluster.HashStreamKey(streamKey))
		return nil
	})
}

func (s *Server) revokeStreamKey(w http.ResponseWriter, r *http.Request) error {
	return s.changeChannel(w, r, "", s.enforceForHosts, func(channel *cluster.Channel) error {
		channel.SetStreamKeyHash("")
		return nil
	})
}

func (s *Server) createPlaybackToken(w http.ResponseWriter, r *http.Request) error {
	request := struct {
		LifetimeSeconds int    `json:"ttl_seconds"`
		Subject         string `json:"subject"`
	}{LifetimeSeconds: defaultTokenSeconds}
	if err := httpjson.Read(w, r, &request); err != nil {
		return err
	}
	if request.LifetimeSeconds < 1 || request.LifetimeSeconds > maxTokenSeconds {
		return httpjson.Errorf(http.StatusBadRequest, "ttl_seconds %d must be from 1 to %d", request.LifetimeSeconds, maxTokenSeconds)
	}
	if err := validateSubject(request.Subject); err != nil {
		return err
	}
	channel, err := s.findConfirmedChannel(r)
	if err != nil {
		return err
	}
	if slices.Contains(channel.RevokedSubjects, request.Subject) {
		return httpjson.Errorf(http.StatusConflict, "subject %q is revoked in channel %q", request.Subject, channel.ID)
	}
	// A token's expiry has whole seconds, so round up.
	expiry := s.env.Transport.Now().Add(time.Duration(request.LifetimeSeconds+1) * time.Second).Truncate(time.Second).UTC()
	token, err := s.playbackKeys.SignGrant(channel.ID, s.newGrant(request.Subject, channel.Generation, expiry))
	if err != nil {
		return err
	}
	return httpjson.Write(w, http.StatusCreated, map[string]any{"token": token, "expires_at": expiry})
}

// newGrant returns a grant that this cluster signs now.
func (s *Server) newGrant(subject string, generation uint32, expiry time.Time) auth.Grant {
	return auth.Grant{Subject: subject, Generation: generation, Expiry: expiry, SignedAt: s.env.Transport.Now(), ClusterID: s.env.Directory.Members().ClusterID}
}
