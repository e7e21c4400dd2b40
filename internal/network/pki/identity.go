package pki

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
)

// Identity is a node's certificate and the authorities that it trusts. Each
// handshake uses the current content of the files.
type Identity struct {
	certificate *Reloader[*tls.Certificate]
	authorities *Reloader[*x509.CertPool]
}

// LoadIdentity reads a node's identity. caFile may hold several authorities,
// which allows one to replace another.
func LoadIdentity(caFile, certificateFile, keyFile string) (*Identity, error) {
	certificate, err := loadCertificate(certificateFile, keyFile)
	if err != nil {
		return nil, err
	}
	authorities, err := NewReloader(func(contents [][]byte) (*x509.CertPool, error) { return parsePool(caFile, contents[0]) }, caFile)
	if err != nil {
		return nil, err
	}
	return &Identity{certificate: certificate, authorities: authorities}, nil
}

// Certificate returns the node's current certificate.
func (i *Identity) Certificate() *x509.Certificate { return i.certificate.Get().Leaf }

// GetKeyPair returns the node's current certificate with its key.
func (i *Identity) GetKeyPair() *tls.Certificate { return i.certificate.Get() }

// GetAuthorities returns the authorities that the node currently trusts.
func (i *Identity) GetAuthorities() *x509.CertPool { return i.authorities.Get() }

// ServerConfig returns a mutual TLS configuration for a listener that offers
// protocols by ALPN.
func (i *Identity) ServerConfig(protocols ...string) *tls.Config {
	return &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		config := i.newConfig()
		config.NextProtos = protocols
		config.ClientAuth, config.ClientCAs = tls.RequireAndVerifyClientCert, i.authorities.Get()
		return config, nil
	}}
}

// ClientConfig returns a mutual TLS configuration for one connection to the
// node called peer. Call it again for each connection.
func (i *Identity) ClientConfig(peer string) *tls.Config {
	config := i.newConfig()
	config.ServerName, config.RootCAs = peer, i.authorities.Get()
	return config
}

func (i *Identity) newConfig() *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{*i.certificate.Get()},
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
}

// PeerName returns the node name in the verified certificate of a connection's
// peer, or "" if there is none.
func PeerName(state tls.ConnectionState) string {
	if len(state.VerifiedChains) == 0 || len(state.PeerCertificates[0].DNSNames) == 0 {
		return ""
	}
	return state.PeerCertificates[0].DNSNames[0]
}

// LoadPublicConfig returns the configuration of a listener for hosts and
// viewers, who present no certificate. Callers may clone and extend it.
func LoadPublicConfig(certificateFile, keyFile string) (*tls.Config, error) {
	certificate, err := loadCertificate(certificateFile, keyFile)
	if err != nil {
		return nil, err
	}
	return &tls.Config{
		MinVersion:     tls.VersionTLS12,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return certificate.Get(), nil },
	}, nil
}

// LoadPool returns the authorities in caFile, for a client of public listeners.
func LoadPool(caFile string) (*x509.CertPool, error) {
	content, err := os.ReadFile(caFile)
	if err != nil {
		return nil, err
	}
	return parsePool(caFile, content)
}

func parsePool(caFile string, content []byte) (*x509.CertPool, error) {
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(content) {
		return nil, fmt.Errorf("%s contains no PEM certificate", caFile)
	}
	return pool, nil
}

func loadCertificate(certificateFile, keyFile string) (*Reloader[*tls.Certificate], error) {
	return NewReloader(func(contents [][]byte) (*tls.Certificate, error) {
		certificate, err := tls.X509KeyPair(contents[0], contents[1])
		if err != nil {
			return nil, fmt.Errorf("load %s and %s: %w", certificateFile, keyFile, err)
		}
		return &certificate, nil
	}, certificateFile, keyFile)
}
