package transport

import "fmt"

// A host that was lost before a restore can boot again with a valid certificate,
// and with revisions, terms and epochs above those of the restored cluster. It gets no link.

// CheckClusterID returns an error if the node has no current directory, and a member's address leads to another cluster.
func (t *Transport) CheckClusterID() error {
	if !t.directory.IsCurrent() {
		for name, err := range t.foreignMembers.Range {
			if t.FindRole(name.(string)) != "" {
				return err.(error)
			}
		}
	}
	return nil
}

// checkSameCluster returns an error if a restore separates this node from the peer of opened.
func (t *Transport) checkSameCluster(opened *connection) (err error) {
	switch remote := &opened.remote; {
	case remote.ClusterID > t.clusterID:
		err = fmt.Errorf("node %s has cluster_id %d from a later restore, and this node has %d: stop this node, or give it the members_file that \"livedge restore\" wrote",
			opened.peerName, remote.ClusterID, t.clusterID)
	case remote.ClusterID < t.clusterID:
		err = fmt.Errorf("node %s has cluster_id %d, and this node has %d from a later restore: stop that node, or give it this release and the members_file that \"livedge restore\" wrote",
			opened.peerName, remote.ClusterID, t.clusterID)
	case t.isUndoneByRestore(remote):
		err = fmt.Errorf("node %s has restore_id %d, and this node has %d: stop the node with the lower one and empty its data_dir",
			opened.peerName, remote.RestoreID, t.directory.Members().RestoreID)
	default:
		t.foreignMembers.Delete(opened.peerName)
		return nil
	}
	t.warn("refused a link", "peer", opened.peerName, "error", err)
	return err
}

// checkDialedCluster is checkSameCluster for a connection that this node has dialed. Only such a refusal
// affects CheckClusterID, because an accepted connection may come from a trial restore on other hosts.
func (t *Transport) checkDialedCluster(dialed *connection) error {
	err := t.checkSameCluster(dialed)
	if err != nil {
		t.foreignMembers.Store(dialed.peerName, err)
	}
	return err
}

// isUndoneByRestore reports whether a cluster.Restore has undone the directory of this node or that of the writer of remote.
// Such a restore is only in the directory, so the result can change during a connection.
func (t *Transport) isUndoneByRestore(remote *hello) bool {
	own := t.directory.Members().Restore
	if t.clusterID != 0 {
		return false
	}
	// The comparison of the IDs spares each datagram the mutex of GetRestore.
	if own.RestoreID >= remote.RestoreID {
		return own.HasUndone(remote.RestoreID, remote.DirectoryRevision)
	}
	own, revision := t.directory.GetRestore()
	return remote.HasUndone(own.RestoreID, revision)
}
