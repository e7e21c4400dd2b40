package transport

import (
	"fmt"
	"slices"

	"github.com/sobel-market/livedge/internal/control/cluster"
)

// A host that was lost before a restore can boot again with a valid certificate,
// and with revisions, terms and epochs above those of the restored cluster. It gets no link.

// CheckRestore returns an error once a member has shown that a restore has undone this node's directory. It then stays so.
func (t *Transport) CheckRestore() error {
	if name := t.restoredPeer.Load(); name != nil {
		return fmt.Errorf("node %s has a restored registry, and this node's directory is from before that restore: stop this node and empty its data_dir", *name)
	}
	return nil
}

// isSeparatedByRestore reports whether a restore has undone the directory of this node or that of the writer of remote.
func (t *Transport) isSeparatedByRestore(remote *hello) bool {
	own := t.directory.Members().Restore
	// The comparison of the IDs spares each datagram the mutex of GetRestore.
	return t.restoredPeer.Load() != nil || own.HasUndone(remote.RestoreID, remote.DirectoryRevision) || own.RestoreID < remote.RestoreID && t.isUndoneBy(remote.Restore)
}

func (t *Transport) isUndoneBy(restore cluster.Restore) bool {
	own, revision := t.directory.GetRestore()
	return restore.HasUndone(own.RestoreID, revision)
}

// detectRestore takes a connection that this node has dialed. An accepted one
// proves nothing, since it may come from a trial of a restore on other hosts.
func (t *Transport) detectRestore(dialed *connection) {
	node, isMember := t.directory.Members().FindNode(dialed.peerName)
	if isMember && node.Role != cluster.RoleEdge && t.isUndoneBy(dialed.remote.Restore) && t.restoredPeer.CompareAndSwap(nil, &node.Name) {
		t.logger.Error("closing all links", "error", t.CheckRestore())
	}
}

func (t *Transport) isAddressReplaced(name, address string) bool {
	return slices.Contains(t.replacedAddresses[name], address)
}
