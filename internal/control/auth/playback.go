package auth

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/golang-jwt/jwt/v5"

	"github.com/sobel-market/livedge/internal/control/cluster"
)

// TokenParameter is the query parameter that carries a playback token.
const TokenParameter = "token"

// playbackAudience is the value that a token's "aud" claim must have, if it has that claim.
const playbackAudience = "livedge"

// signedAtTolerance covers the whole seconds of Grant.SignedAt and the difference between two nodes' cluster time.
const signedAtTolerance = 2 * time.Second

// notBeforeLeeway is how far the clock of a token's signer may be ahead of cluster time (RFC 7519, section 4.1.5).
const notBeforeLeeway = 30 * time.Second

// MaxSubjectBytes is the longest subject that can be revoked, and the longest "sub" of OpenID Connect.
const MaxSubjectBytes = 255

// ValidateSubject accepts the subjects that a path can name in a revocation.
func ValidateSubject(subject string) error {
	if len(subject) > MaxSubjectBytes || !utf8.ValidString(subject) || subject == "." || subject == ".." || subject == "/" {
		return fmt.Errorf("subject %.80q must be at most %d bytes of UTF-8, and not \".\", \"..\" or \"/\"", subject, MaxSubjectBytes)
	}
	return nil
}

// Grant is what a playback token allows.
type Grant struct {
	// Subject names the viewer, or is empty. It is the claim "subject", since "sub" is the channel.
	Subject string
	Expiry  time.Time
	// Generation is that of the channel when the token was signed, and IssuedAt the claim "iat". Either may be zero.
	Generation uint32
	IssuedAt   time.Time
	// SignedAt is the cluster time at which the channel had Generation, or zero.
	SignedAt time.Time
	// ClusterID is that of the cluster that has signed the token at SignedAt.
	ClusterID uint64
}

// AllowsChannel is Allows for record. Under the ID of a deleted channel, g must also be newer than the deletion.
func (g Grant) AllowsChannel(now time.Time, record *cluster.Channel) bool {
	deletion := record.LastDeletion
	return g.Allows(now, record.RevokedSubjects) && !g.precedesRestore(record.MinTokenClusterID) &&
		(deletion == nil || g.hasLaterGeneration(deletion) || g.IssuedAt.After(deletion.Time))
}

// precedesRestore reports whether g is known to be older than the restore that assigned clusterID, which is its time in Unix microseconds.
func (g Grant) precedesRestore(clusterID uint64) bool {
	switch restoreSecond := time.UnixMicro(int64(clusterID)).Unix(); {
	case clusterID == 0 || g.ClusterID != 0:
		return g.ClusterID < clusterID
	case !g.SignedAt.IsZero():
		// The token is of the original cluster, or of an API node of an earlier release.
		return g.SignedAt.Unix() <= restoreSecond
	default:
		return !g.IssuedAt.IsZero() && g.IssuedAt.Unix() < restoreSecond
	}
}

// hasLaterGeneration also needs SignedAt, because a restore can lower the channel's generation before a deletion.
func (g Grant) hasLaterGeneration(deletion *cluster.Deletion) bool {
	return g.Generation > deletion.Generation && (g.SignedAt.IsZero() || deletion.Time.Sub(g.SignedAt) < signedAtTolerance)
}

// Allows reports whether g is valid at now, given the channel's sorted revokedSubjects.
func (g Grant) Allows(now time.Time, revokedSubjects []string) bool {
	_, isRevoked := slices.BinarySearch(revokedSubjects, g.Subject)
	return !isRevoked && now.Before(g.Expiry)
}

type playbackClaims struct {
	jwt.RegisteredClaims
	Viewer     string `json:"subject,omitempty"`
	Generation uint32 `json:"generation,omitempty"`
	// IssuedAt replaces that of RegisteredClaims, which drops a fraction of a second.
	IssuedAt  json.Number `json:"iat,omitempty"`
	SignedAt  int64       `json:"signed_at,omitempty"`
	ClusterID uint64      `json:"cluster_id,omitempty"`
}

// GetNotBefore applies notBeforeLeeway. jwt.WithLeeway would also delay the expiry.
func (c playbackClaims) GetNotBefore() (*jwt.NumericDate, error) {
	if c.NotBefore == nil {
		return nil, nil
	}
	return jwt.NewNumericDate(c.NotBefore.Add(-notBeforeLeeway)), nil
}

// SignGrant returns an HS256 JWT that carries grant for channel.
func (s *Secrets) SignGrant(channel string, grant Grant) (string, error) {
	return signGrant(s.values.Get()[0], channel, grant)
}

func signGrant(secret, channel string, grant Grant) (string, error) {
	claims := playbackClaims{jwt.RegisteredClaims{Subject: channel, ExpiresAt: jwt.NewNumericDate(grant.Expiry)}, grant.Subject, grant.Generation, "", max(0, grant.SignedAt.Unix()), grant.ClusterID}
	return jwt.NewWithClaims(jwt.SigningMethodHS256, claims).SignedString([]byte(secret))
}

// VerifyGrant checks that token allows watching channel at now, and returns
// its grant. A valid token has only URL-safe characters.
func (s *Secrets) VerifyGrant(token, channel string, now time.Time) (Grant, error) {
	return verifyGrant(s.values.Get(), token, channel, now)
}

func verifyGrant(secrets []string, token, channel string, now time.Time) (Grant, error) {
	var keys jwt.VerificationKeySet
	for _, value := range secrets {
		keys.Keys = append(keys.Keys, []byte(value))
	}
	var claims playbackClaims
	_, err := jwt.ParseWithClaims(token, &claims, func(*jwt.Token) (any, error) { return keys, nil },
		jwt.WithValidMethods([]string{jwt.SigningMethodHS256.Name}), jwt.WithSubject(channel),
		jwt.WithExpirationRequired(), jwt.WithTimeFunc(func() time.Time { return now }))
	if err != nil {
		return Grant{}, fmt.Errorf("playback token for channel %s: %w", channel, err)
	}
	// RFC 7519, section 4.1.3.
	if claims.Audience != nil && !slices.Contains(claims.Audience, playbackAudience) {
		return Grant{}, fmt.Errorf("playback token for channel %s has an audience other than %q", channel, playbackAudience)
	}
	// Base64 decoding ignores line breaks, which must not reach a playlist.
	if strings.ContainsAny(token, "\r\n") {
		return Grant{}, fmt.Errorf("playback token for channel %s has a line break", channel)
	}
	if err := ValidateSubject(claims.Viewer); err != nil {
		return Grant{}, fmt.Errorf("playback token for channel %s: %w", channel, err)
	}
	grant := Grant{Subject: claims.Viewer, Expiry: claims.ExpiresAt.Time, Generation: claims.Generation, ClusterID: claims.ClusterID}
	if seconds, err := claims.IssuedAt.Float64(); err == nil {
		grant.IssuedAt = time.UnixMilli(int64(seconds * 1000))
	}
	if claims.SignedAt > 0 {
		grant.SignedAt = time.Unix(claims.SignedAt, 0)
	}
	return grant, nil
}
