package api

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"github.com/sobel-market/livedge/internal/control/api/httpjson"
	"github.com/sobel-market/livedge/internal/control/auth"
	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/node/registry"
)

const (
	// recordingLinkPath is outside /v1, because a browser's video element and its downloads send no API token.
	recordingLinkPath     = "/recordings/"
	recordingLinkLifetime = 10 * time.Minute
)

var errInvalidRecordingLink = httpjson.Errorf(http.StatusForbidden, "the recording link is invalid or has expired")

// formatRecordingResource names what a link allows.
func formatRecordingResource(channelID string) string { return "recording/" + channelID }

// isLinkOf reports whether grant is for channel, and not for a deleted one with its ID. A link's subject is the generation in which it was made.
func (s *Server) isLinkOf(channel *cluster.Channel, grant auth.Grant) bool {
	_, err := fmt.Sscan(grant.Subject, &grant.Generation)
	grant.Subject = ""
	return err == nil && channel.GetFirstGeneration() <= grant.Generation && grant.Generation <= channel.Generation && grant.AllowsChannel(s.env.Transport.Now(), channel)
}

func (s *Server) createRecordingLink(w http.ResponseWriter, r *http.Request) error {
	channel, err := s.findConfirmedChannel(r)
	if err != nil {
		return err
	}
	expiry := s.env.Transport.Now().Add(recordingLinkLifetime).Truncate(time.Second).UTC()
	token, err := s.apiTokens.SignGrant(httpjson.ReadBearerToken(r), formatRecordingResource(channel.ID), s.newGrant(fmt.Sprint(channel.Generation), 0, expiry))
	if err != nil {
		return err
	}
	path := recordingLinkPath + channel.ID + "/recording.mp4?" + url.Values{auth.TokenParameter: {token}}.Encode()
	return httpjson.Write(w, http.StatusCreated, map[string]any{"path": path, "expires_at": expiry})
}

func (s *Server) getLinkedRecording(w http.ResponseWriter, r *http.Request) error {
	w.Header().Set("Cache-Control", "no-store")
	query, err := parseQuery(r)
	if err != nil {
		return err
	}
	grant, err := s.apiTokens.VerifyGrant(auth.ScopeRecordings, query.Get(auth.TokenParameter), formatRecordingResource(r.PathValue("id")), s.env.Transport.Now())
	if err != nil {
		return errInvalidRecordingLink
	}
	channel, err := s.findConfirmedChannel(r)
	if errors.Is(err, registry.ErrUnknownChannel) || err == nil && !s.isLinkOf(channel, grant) {
		return errInvalidRecordingLink
	} else if err != nil {
		return err
	}
	query.Del(auth.TokenParameter)
	r = r.Clone(r.Context())
	r.URL.RawQuery = query.Encode()
	return s.writeRecording(w, r, channel)
}
