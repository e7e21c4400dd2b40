package transport

import (
	"fmt"
	"slices"

	"github.com/sobel-market/livedge/internal/control/cluster"
)

// RoleVoter is the role of a node that is not a member, but passes the check of SetVoterCheck.
const RoleVoter cluster.Role = "voter"

// Permissions lists the roles that may use each handler. A peer's role is that
// of its certificate's name in this node's directory, and a node that is not a member has none.
type Permissions struct {
	Methods map[string][]cluster.Role
	Kinds   map[Kind][]cluster.Role
	// Default applies to the methods and kinds that are not listed.
	Default []cluster.Role
}

// SetVoterCheck gives RoleVoter to each node outside the membership for which isVoter,
// which must not block, returns true.
func (t *Transport) SetVoterCheck(isVoter func(name string) bool) { t.isVoter.Store(&isVoter) }

// FindRole returns the role of the node called name, or "" if it has none.
func (t *Transport) FindRole(name string) cluster.Role {
	if node, isMember := t.directory.Members().FindNode(name); isMember {
		return node.Role
	}
	if isVoter := t.isVoter.Load(); isVoter != nil && (*isVoter)(name) {
		return RoleVoter
	}
	return ""
}

// hasAnyRole reports whether from is this node or has one of roles. Nil roles are the default ones.
func (t *Transport) hasAnyRole(from string, roles []cluster.Role) bool {
	if roles == nil {
		roles = t.permissions.Default
	}
	return from == t.self.Name || slices.Contains(roles, t.FindRole(from))
}

// authorizeMessage reports whether from may send messages of kind.
func (t *Transport) authorizeMessage(from string, kind Kind) bool {
	switch kind {
	case kindRequest, kindResponse, kindCancel:
		// authorizeCall checks a request. The other two affect only a call between the two nodes.
		return true
	case kindClockRequest, kindClockResponse:
		return t.FindRole(from) != ""
	}
	if t.hasAnyRole(from, t.permissions.Kinds[kind]) {
		return true
	}
	t.metrics.refusals.Inc()
	return false
}

// authorizeCall returns an error unless from may call method. methodReadChunk
// returns only the response to a call that was authorized.
func (t *Transport) authorizeCall(from, method string) error {
	if method == methodReadChunk || t.hasAnyRole(from, t.permissions.Methods[method]) {
		return nil
	}
	t.metrics.refusals.Inc()
	err := fmt.Errorf("node %s refuses method %.80q: node %s is not a member", t.self.Name, method, from)
	if node, isMember := t.directory.Members().FindNode(from); isMember {
		err = fmt.Errorf("node %s refuses method %.80q: node %s has role %s", t.self.Name, method, from, node.Role)
	}
	t.warn("refused a call", "peer", from, "error", err)
	return err
}
