package cluster

import "slices"

// MembersFile is the content of a node's members_file.
type MembersFile struct {
	Membership `yaml:",inline"`
	// AddressChanges has an element for each run of init that changed a peer address, oldest
	// first. It maps a node's name to its address before that run, or to "" if the run added it.
	AddressChanges []map[string]string `json:"address_changes,omitempty"`
}

// ReplaceMembership sets the membership of f to next, and records the addresses that change.
func (f *MembersFile) ReplaceMembership(next Membership) {
	before, after, change := NewMembers(f.Membership), NewMembers(next), map[string]string{}
	for _, node := range slices.Concat(before.Nodes, after.Nodes) {
		if address := before.byName[node.Name].PeerAddress; address != after.byName[node.Name].PeerAddress {
			change[node.Name] = address
		}
	}
	if len(change) > 0 && len(f.Nodes) > 0 {
		f.AddressChanges = append(f.AddressChanges, change)
	}
	f.Membership = next
}

// ListReplacedAddresses returns, by name, the addresses that other nodes have left since the node called self got
// its own. A lost host at one of them can reach self. One at an earlier address does not know the address of self.
func (f *MembersFile) ListReplacedAddresses(self string) map[string][]string {
	addresses := map[string][]string{}
	for _, change := range slices.Backward(f.AddressChanges) {
		if _, hasSelf := change[self]; hasSelf {
			break
		}
		for name, address := range change {
			if address != "" {
				addresses[name] = append(addresses[name], address)
			}
		}
	}
	return addresses
}
