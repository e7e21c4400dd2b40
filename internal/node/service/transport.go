package service

import (
	"github.com/sobel-market/livedge/internal/network/pki"
	"github.com/sobel-market/livedge/internal/network/transport"
)

// OpenTransport loads the node's certificates, binds its peer port, and sets
// Identity, Transport and PublicTLS. Every other field must be set. The caller runs Transport.
func (e *Environment) OpenTransport() error {
	identity, err := pki.LoadIdentity(e.Config.CAFile, e.Config.CertificateFile, e.Config.KeyFile)
	if err != nil {
		return err
	}
	e.Identity = identity
	if e.PublicTLS, err = pki.LoadPublicConfig(e.Config.PublicCertificateFile, e.Config.PublicKeyFile); err != nil {
		return err
	}
	listener, err := e.Listen(e.Self.PeerAddress)
	if err != nil {
		return err
	}
	e.Transport, err = transport.New(transport.Options{
		Self: e.Self, Directory: e.Directory, Identity: identity, Listener: listener, DialProxy: e.Config.DialProxy,
		Permissions: Permissions, Testing: e.Config.Testing, Logger: e.Logger, Metrics: e.Metrics,
	})
	if err != nil {
		listener.Close()
		return err
	}
	e.Transport.RegisterAdmin(e.Admin)
	e.Ready("clock", e.Transport.CheckClock)
	e.Ready("cluster_id", e.Transport.CheckClusterID)
	return nil
}
