package pki

import (
	"crypto"
	"crypto/rand"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"time"
)

// signatureAlgorithms has the algorithm for each type of key.
var signatureAlgorithms = map[x509.PublicKeyAlgorithm]x509.SignatureAlgorithm{x509.ECDSA: x509.ECDSAWithSHA256, x509.RSA: x509.SHA256WithRSA, x509.Ed25519: x509.PureEd25519}

// Sign returns the node's certificate chain in DER, and its signature of message.
func (i *Identity) Sign(message []byte) (chain, signature []byte, err error) {
	certificate, hash := i.certificate.Get(), crypto.SHA256
	if certificate.Leaf.PublicKeyAlgorithm == x509.Ed25519 {
		hash = 0
	}
	signature, err = crypto.SignMessage(certificate.PrivateKey.(crypto.Signer), rand.Reader, message, hash)
	return slices.Concat(certificate.Certificate...), signature, err
}

// VerifySignature returns the name of the node whose Sign returned chain and signature for message. Its certificate may have expired since.
func (i *Identity) VerifySignature(message, chain, signature []byte) (string, error) {
	certificates, err := x509.ParseCertificates(chain)
	if err != nil || len(certificates) == 0 || len(certificates[0].DNSNames) == 0 {
		return "", errors.Join(errors.New("chain has no certificate of a node"), err)
	}
	leaf := certificates[0]
	if err := errors.Join(i.VerifyChain(certificates), leaf.CheckSignature(signatureAlgorithms[leaf.PublicKeyAlgorithm], message, signature)); err != nil {
		return "", fmt.Errorf("verify the signature of node %s: %w", leaf.DNSNames[0], err)
	}
	return leaf.DNSNames[0], nil
}

// VerifyChain checks that a currently trusted authority has issued the first of certificates, which may have expired since.
func (i *Identity) VerifyChain(certificates []*x509.Certificate) error {
	options := x509.VerifyOptions{Roots: i.authorities.Get(), Intermediates: x509.NewCertPool(), CurrentTime: certificates[0].NotBefore}
	for _, intermediate := range certificates[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	if _, err := certificates[0].Verify(options); err == nil {
		return nil
	}
	// NotBefore is backdated, and so can precede that of an operator's own authority.
	options.CurrentTime = time.Now()
	_, err := certificates[0].Verify(options)
	return err
}
