package api

import (
	"encoding/json"
	"net/http"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/auth"
	"github.com/sobel-market/livedge/internal/node/service/servicetest"
)

func TestTokenOfADeletedChannelDoesNotOpenItsSuccessor(t *testing.T) {
	f := startRegistryFixture(t)
	createToken := func() string {
		var response struct{ Token string }
		require.NoError(t, json.Unmarshal(f.requireStatus(http.StatusCreated, "a", "POST /v1/channels/ch0/playback-tokens", "{}"), &response))
		return response.Token
	}
	signToken := func(issuedAt *jwt.NumericDate) string {
		claims := jwt.RegisteredClaims{Subject: "ch0", IssuedAt: issuedAt, ExpiresAt: jwt.NewNumericDate(time.Now().Add(time.Hour))}
		token, err := jwt.NewWithClaims(jwt.SigningMethodHS256, claims).SignedString([]byte(servicetest.PlaybackKey))
		require.NoError(t, err)
		return token
	}
	expected := map[string]bool{createToken(): false, signToken(nil): false, signToken(jwt.NewNumericDate(time.Now().Add(-time.Second))): false}
	f.requireStatus(http.StatusNoContent, "a", "DELETE /v1/channels/ch0", "")
	f.requireStatus(http.StatusCreated, "a", "POST /v1/channels", `{"id":"ch0","private":true}`)
	expected[createToken()], expected[signToken(jwt.NewNumericDate(time.Now().Add(2*time.Second)))] = true, true

	keys, err := auth.LoadSecrets(f.Node("a").Config.PlaybackKeyFile)
	require.NoError(t, err)
	record, _ := f.Node("a").Directory.FindChannel("ch0")
	for token, isAllowed := range expected {
		grant, err := keys.VerifyGrant(token, "ch0", time.Now())
		require.NoError(t, err)
		require.Equal(t, isAllowed, grant.AllowsChannel(time.Now(), record), "%+v", grant)
	}
}
