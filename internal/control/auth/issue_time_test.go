package auth

import (
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
)

func TestFractionalIssueTimeDecidesInTheSecondOfADeletion(t *testing.T) {
	const secret = "playback-key-0123456789"
	now, record := time.Unix(1001, 0), &cluster.Channel{LastDeletion: &cluster.Deletion{Time: time.UnixMilli(1000_500)}}
	for issuedAt, expected := range map[float64]bool{1000: false, 1000.25: false, 1000.75: true, 1001: true} {
		token, err := jwt.NewWithClaims(jwt.SigningMethodHS256, jwt.MapClaims{"sub": "ch0", "exp": 2000, "iat": issuedAt}).SignedString([]byte(secret))
		require.NoError(t, err)
		grant, err := verifyGrant([]string{secret}, token, "ch0", now)
		require.NoError(t, err)
		require.Equal(t, expected, grant.AllowsChannel(now, record), "iat %v", issuedAt)
	}
}

func TestTokenOfAnUndoneGenerationDoesNotOutlastADeletion(t *testing.T) {
	const secret = "playback-key-0123456789"
	now, record := time.Unix(1001, 0), &cluster.Channel{LastDeletion: &cluster.Deletion{Time: time.UnixMilli(1000_900)}}
	for age, expected := range map[time.Duration]bool{10 * time.Second: false, 500 * time.Millisecond: true} {
		token, err := signGrant(secret, "ch0", Grant{Expiry: now.Add(time.Hour), Generation: 1, SignedAt: now.Add(-age)})
		require.NoError(t, err)
		grant, err := verifyGrant([]string{secret}, token, "ch0", now)
		require.NoError(t, err)
		require.Equal(t, expected, grant.AllowsChannel(now, record), "age %v", age)
	}
}

func TestNotBeforeHasALeewayAndExpiryHasNone(t *testing.T) {
	const secret = "playback-key-0123456789"
	for _, test := range []struct {
		notBefore, expiry int
		isValid           bool
	}{{1002, 2000, true}, {1030, 2000, true}, {1031, 2000, false}, {900, 1001, true}, {900, 1000, false}} {
		token, err := jwt.NewWithClaims(jwt.SigningMethodHS256, jwt.MapClaims{"sub": "ch0", "exp": test.expiry, "nbf": test.notBefore}).SignedString([]byte(secret))
		require.NoError(t, err)
		_, err = verifyGrant([]string{secret}, token, "ch0", time.Unix(1000, 0))
		require.Equal(t, test.isValid, err == nil, "%+v: %v", test, err)
	}
}
