package ingest

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net/url"
	"slices"

	"github.com/sobel-market/livedge/internal/control/cluster"
)

// relayServerName asks a publish listener for the node's own certificate. The public one need not name any node's host.
const relayServerName = "node.livedge.invalid"

func (s *Service) selectCertificate(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
	if hello.ServerName == relayServerName {
		return s.env.Identity.GetKeyPair(), nil
	}
	return s.env.PublicTLS.GetCertificate(hello)
}

// newRelayTLSConfig returns the configuration with which an encoder's publisher reaches other nodes.
// An encoder can outlast a rotation of the authority, so verifyRelayPeer replaces the check against fixed RootCAs.
func (s *Service) newRelayTLSConfig() *tls.Config {
	return &tls.Config{ServerName: relayServerName, InsecureSkipVerify: true, VerifyConnection: s.verifyRelayPeer}
}

// verifyRelayPeer accepts the certificate of a regional node. A node of an
// earlier release presents its public one, which must name the host of a publish_url.
func (s *Service) verifyRelayPeer(state tls.ConnectionState) error {
	leaf, intermediates := state.PeerCertificates[0], x509.NewCertPool()
	for _, certificate := range state.PeerCertificates[1:] {
		intermediates.AddCert(certificate)
	}
	isValid := func(name string, roots *x509.CertPool) bool {
		_, err := leaf.Verify(x509.VerifyOptions{DNSName: name, Roots: roots, Intermediates: intermediates})
		return name != "" && err == nil
	}
	if !slices.ContainsFunc(s.env.Directory.Members().WithRole(cluster.RoleRegional), func(node cluster.Node) bool {
		publishURL, err := url.Parse(node.PublishURL)
		return isValid(node.Name, s.env.Identity.GetAuthorities()) || err == nil && isValid(publishURL.Hostname(), s.authorities.Get())
	}) {
		return errors.New("the peer has no trusted certificate of a regional node")
	}
	return nil
}
