// Package pki issues a cluster's certificates and builds TLS configurations
// that reload them from disk.
package pki

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"os"
	"time"

	"github.com/google/renameio/v2"
)

const (
	authorityValidity = 10 * 365 * 24 * time.Hour
	nodeValidity      = 365 * 24 * time.Hour
	// backdating makes a new certificate valid on nodes whose clocks are behind.
	backdating = 24 * time.Hour
)

// KeyPair is a PEM-encoded certificate and its private key.
type KeyPair struct {
	CertificatePEM []byte
	KeyPEM         []byte
}

// Save replaces each file atomically. Only the owner can read keyFile.
func (p KeyPair) Save(certificateFile, keyFile string) error {
	if err := renameio.WriteFile(keyFile, p.KeyPEM, 0o600); err != nil {
		return err
	}
	return renameio.WriteFile(certificateFile, p.CertificatePEM, 0o644)
}

// Authority is a cluster's certificate authority.
type Authority struct {
	KeyPair
	certificate *x509.Certificate
	key         crypto.PrivateKey
}

// NewAuthority generates a self-signed authority.
func NewAuthority() (*Authority, error) {
	pair, err := createKeyPair(&x509.Certificate{
		Subject:               pkix.Name{CommonName: "livedge cluster CA " + rand.Text()[:8]},
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
	}, authorityValidity, nil)
	if err != nil {
		return nil, err
	}
	return parseAuthority(pair)
}

// LoadAuthority reads the files that Authority.Save wrote.
func LoadAuthority(certificateFile, keyFile string) (*Authority, error) {
	certificatePEM, err := os.ReadFile(certificateFile)
	if err != nil {
		return nil, err
	}
	keyPEM, err := os.ReadFile(keyFile)
	if err != nil {
		return nil, err
	}
	return SelectAuthority(certificatePEM, keyPEM)
}

// SelectAuthority returns the authority of keyPEM. During a rotation, bundlePEM has several certificates.
func SelectAuthority(bundlePEM, keyPEM []byte) (*Authority, error) {
	authority, err := parseAuthority(KeyPair{bundlePEM, keyPEM})
	for block, rest := pem.Decode(bundlePEM); err != nil && block != nil; block, rest = pem.Decode(rest) {
		authority, err = parseAuthority(KeyPair{pem.EncodeToMemory(block), keyPEM})
	}
	return authority, err
}

func parseAuthority(pair KeyPair) (*Authority, error) {
	parsed, err := tls.X509KeyPair(pair.CertificatePEM, pair.KeyPEM)
	if err != nil {
		return nil, fmt.Errorf("parse certificate authority: %w", err)
	}
	return &Authority{KeyPair: pair, certificate: parsed.Leaf, key: parsed.PrivateKey}, nil
}

// Pool returns a pool that trusts only this authority.
func (a *Authority) Pool() *x509.CertPool {
	pool := x509.NewCertPool()
	pool.AddCert(a.certificate)
	return pool
}

// Issue returns a client and server certificate for the node called name, which
// is its common name and first DNS name. hosts adds DNS names and IP addresses.
func (a *Authority) Issue(name string, hosts ...string) (KeyPair, error) {
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: name},
		DNSNames:    []string{name},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	for _, host := range hosts {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return createKeyPair(template, nodeValidity, a)
}

// createKeyPair signs template with issuer, or with the new key if issuer is nil.
func createKeyPair(template *x509.Certificate, validity time.Duration, issuer *Authority) (KeyPair, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return KeyPair{}, fmt.Errorf("generate key: %w", err)
	}
	if issuer == nil {
		issuer = &Authority{certificate: template, key: key}
	}
	template.NotBefore, template.NotAfter = time.Now().Add(-backdating), time.Now().Add(validity)
	certificateDER, err := x509.CreateCertificate(rand.Reader, template, issuer.certificate, key.Public(), issuer.key)
	if err != nil {
		return KeyPair{}, fmt.Errorf("sign certificate for %q: %w", template.Subject.CommonName, err)
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return KeyPair{}, fmt.Errorf("encode key: %w", err)
	}
	return KeyPair{
		CertificatePEM: pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateDER}),
		KeyPEM:         pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}),
	}, nil
}
