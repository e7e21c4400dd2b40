# Links outlasted the removal of their authority

**Found by** a tester, a model, by reading. A peer with a certificate of a removed authority kept its link for as long as it used it.

**Cause.** Only the handshake checked the certificate.

**Fix.** When the CA file changes, a node checks each connection again. It dials a replacement for one that fails, and closes it after 2 s. In a rotation that is every link, so closing first would silence the cluster for a handshake.

**Cost.** One more signature check for each connection. A rotation's last step fails the calls that are in flight.

**Test.** `TestRemovalOfAnAuthorityEndsTheLinksThatDependOnIt`.

**A regression.** A verifying tester, a model, read that the check used the certificate's backdated start, at which an operator's own new authority is not yet valid. It now also accepts the current time (`TestChainIsValidIfTheCertificateIsBackdatedBeforeItsAuthority`).
