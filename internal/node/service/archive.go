package service

import (
	"fmt"
	"os"
	"time"
)

// ArchiveStateFile renames the file at path, which was written under clusterID, because a restore has replaced it.
// It returns an error and keeps the file if that is from a later restore than the node's members file.
func (e *Environment) ArchiveStateFile(path string, clusterID uint64) error {
	if ownID := e.Directory.Members().ClusterID; clusterID > ownID {
		return fmt.Errorf("%s has cluster_id %d, but members_file %s has %d: copy the members_file that the last \"livedge restore\" wrote", path, clusterID, e.Config.MembersFile, ownID)
	}
	archivePath := path + ".replaced-" + time.Now().UTC().Format("20060102T150405.000Z")
	e.Logger.Info("keeping a file that a restore has replaced", "path", archivePath)
	return os.Rename(path, archivePath)
}
