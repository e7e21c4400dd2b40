package service

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"
)

const replacedSuffix = ".replaced-"

// ListReplacedFiles returns the paths to which ArchiveStateFile has renamed path, as far as their directory is readable.
func ListReplacedFiles(path string) (paths []string) {
	entries, _ := os.ReadDir(filepath.Dir(path))
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), filepath.Base(path)+replacedSuffix) {
			paths = append(paths, filepath.Join(filepath.Dir(path), entry.Name()))
		}
	}
	return paths
}

// ArchiveStateFile renames the file at path, which was written under clusterID, because a restore has replaced it.
// It returns an error and keeps the file if that is from a later restore than the node's members file.
func (e *Environment) ArchiveStateFile(path string, clusterID uint64) error {
	if ownID := e.Directory.Members().ClusterID; clusterID > ownID {
		return fmt.Errorf("%s has cluster_id %d, but members_file %s has %d: copy the members_file that the last \"livedge restore\" wrote", path, clusterID, e.Config.MembersFile, ownID)
	}
	archivePath := path + replacedSuffix + time.Now().UTC().Format("20060102T150405.000Z")
	e.Logger.Info("keeping a file that a restore has replaced", "path", archivePath)
	return os.Rename(path, archivePath)
}
