package auth

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

// TokenParameter is the query parameter that carries a playback token.
const TokenParameter = "token"

// playbackAudience is the value that a token's "aud" claim must have, if it has that claim.
const playbackAudience = "livedge"

// SignPlaybackToken returns an HS256 JWT that allows watching channel until expiry.
func (s *Secrets) SignPlaybackToken(channel string, expiry time.Time) (string, error) {
	claims := jwt.RegisteredClaims{Subject: channel, ExpiresAt: jwt.NewNumericDate(expiry)}
	return jwt.NewWithClaims(jwt.SigningMethodHS256, claims).SignedString([]byte(s.values.Get()[0]))
}

// VerifyPlaybackToken checks that token allows watching channel at now, and
// returns its expiry. A valid token has only URL-safe characters.
func (s *Secrets) VerifyPlaybackToken(token, channel string, now time.Time) (expiry time.Time, err error) {
	var keys jwt.VerificationKeySet
	for _, value := range s.values.Get() {
		keys.Keys = append(keys.Keys, []byte(value))
	}
	var claims jwt.RegisteredClaims
	_, err = jwt.ParseWithClaims(token, &claims, func(*jwt.Token) (any, error) { return keys, nil },
		jwt.WithValidMethods([]string{jwt.SigningMethodHS256.Name}), jwt.WithSubject(channel),
		jwt.WithExpirationRequired(), jwt.WithTimeFunc(func() time.Time { return now }))
	if err != nil {
		return time.Time{}, fmt.Errorf("playback token for channel %s: %w", channel, err)
	}
	// RFC 7519, section 4.1.3.
	if claims.Audience != nil && !slices.Contains(claims.Audience, playbackAudience) {
		return time.Time{}, fmt.Errorf("playback token for channel %s has an audience other than %q", channel, playbackAudience)
	}
	// Base64 decoding ignores line breaks, which must not reach a playlist.
	if strings.ContainsAny(token, "\r\n") {
		return time.Time{}, fmt.Errorf("playback token for channel %s has a line break", channel)
	}
	return claims.ExpiresAt.Time, nil
}
