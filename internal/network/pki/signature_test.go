package pki

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestChainIsValidIfTheCertificateIsBackdatedBeforeItsAuthority(t *testing.T) {
	publicKey, key, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	now := time.Now()
	authority := &x509.Certificate{Subject: pkix.Name{CommonName: "authority"}, IsCA: true, BasicConstraintsValid: true, NotBefore: now.Add(-time.Minute), NotAfter: now.Add(time.Hour)}
	var issued []*x509.Certificate
	for _, template := range []*x509.Certificate{authority, {DNSNames: []string{"node"}, NotBefore: now.Add(-time.Hour), NotAfter: now.Add(time.Hour)}} {
		encoded, err := x509.CreateCertificate(rand.Reader, template, authority, publicKey, key)
		require.NoError(t, err)
		certificate, err := x509.ParseCertificate(encoded)
		require.NoError(t, err)
		issued = append(issued, certificate)
	}
	pool := x509.NewCertPool()
	identity := &Identity{authorities: &Reloader[*x509.CertPool]{value: pool}}
	require.Error(t, identity.VerifyChain(issued[1:]))
	pool.AddCert(issued[0])
	require.NoError(t, identity.VerifyChain(issued[1:]))
}
