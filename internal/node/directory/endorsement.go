package directory

import (
	"fmt"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/network/pki"
)

func formatStatement(endorsement cluster.Endorsement) []byte {
	return fmt.Appendf(nil, "livedge endorsement 1: node %q is added to membership %d", endorsement.Node, endorsement.Revision)
}

// EndorseNode returns the statement of identity that it adds the node called name, which is no edge, to the membership of revision.
func EndorseNode(identity *pki.Identity, name string, revision int64) (endorsement cluster.Endorsement, err error) {
	endorsement = cluster.Endorsement{Node: name, Revision: revision}
	endorsement.CertificateChain, endorsement.Signature, err = identity.Sign(formatStatement(endorsement))
	return endorsement, err
}

// isEndorsed reports whether endorsements lead to the node called name from a member in this node's
// directory that may change the registry. Those from before its membership do not count.
func (s *Service) isEndorsed(name string, endorsements []cluster.Endorsement) bool {
	membership, revision := s.env.Directory.GetMembership()
	isTrusted := map[string]bool{}
	for _, node := range membership.Nodes {
		isTrusted[node.Name] = node.Role != cluster.RoleEdge
	}
	for _, endorsement := range endorsements {
		if endorsement.Revision < revision {
			continue
		}
		signer, err := s.env.Identity.VerifySignature(formatStatement(endorsement), endorsement.CertificateChain, endorsement.Signature)
		if err == nil && isTrusted[signer] {
			isTrusted[endorsement.Node] = true
		}
	}
	return isTrusted[name]
}
