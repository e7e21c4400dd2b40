package provision

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/node/statefile"
)

// GetDataDirectory returns the default data_dir of the node called name, in an output directory of Write.
func GetDataDirectory(directory, name string) string {
	return filepath.Join(directory, nodesDirectory, name, dataDirectory)
}

// ReadMembersFile returns the top-level members file of an output directory of Write.
func ReadMembersFile(directory string) (content cluster.MembersFile, err error) {
	if _, err := os.Stat(filepath.Join(directory, nodesDirectory)); err != nil {
		return content, fmt.Errorf("%s is not a directory of \"livedge init\" or \"livedge up\": %w", directory, err)
	}
	path := filepath.Join(directory, MembersFile)
	if err = readOptionalJSON(path, &content); err == nil && len(content.Nodes) == 0 {
		err = fmt.Errorf("%s is missing or lists no nodes", path)
	}
	return content, err
}

// ReplaceMembersFile writes content to every copy of the members file in directory, each atomically.
// The top-level copy is last, so it changes only once all others have.
func ReplaceMembersFile(directory string, content cluster.MembersFile) error {
	encoded, err := json.MarshalIndent(content, "", "  ")
	if err != nil {
		return err
	}
	copies := sharedCopies{directory: directory}
	for _, path := range slices.Backward(copies.listCopies(MembersFile)) {
		if err := statefile.WriteBytes(filepath.Join(directory, path), encoded); err != nil {
			return err
		}
	}
	return nil
}
