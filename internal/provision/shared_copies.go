package provision

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
)

// sharedCopies are the files of which the output directory and each node's
// directory have a copy. An operator may rotate a secret in any of them.
type sharedCopies struct {
	directory string
	// digests has the SHA-256 of each copy as it was last written, by relative path.
	digests map[string]string
}

func loadSharedCopies(directory string) (*sharedCopies, error) {
	copies := &sharedCopies{directory: directory, digests: map[string]string{}}
	return copies, readOptionalJSON(filepath.Join(directory, digestsFile), &copies.digests)
}

func computeDigest(content []byte) string { return fmt.Sprintf("%x", sha256.Sum256(content)) }

// adoptEdits writes the edited content of each secret to all of its copies, so
// that an unedited one cannot bring a revoked secret back.
func (c *sharedCopies) adoptEdits() error {
	for _, name := range []string{APITokenFile, PlaybackKeyFile, CAFile} {
		paths, _ := fs.Glob(os.DirFS(c.directory), path.Join(nodesDirectory, "*", name)) // The pattern is valid.
		paths = append(paths, name)
		edited, err := c.findEditedContent(paths)
		if err != nil {
			return err
		} else if edited == nil {
			continue
		}
		for _, copyPath := range paths {
			if err := c.write(copyPath, edited); err != nil {
				return err
			}
		}
	}
	return nil
}

// findEditedContent returns the content of those of paths that differ from their digest, or nil.
func (c *sharedCopies) findEditedContent(paths []string) (edited []byte, err error) {
	var editedPath string
	for _, copyPath := range paths {
		content, err := os.ReadFile(filepath.Join(c.directory, copyPath))
		switch {
		case errors.Is(err, fs.ErrNotExist):
		case err != nil:
			return nil, err
		case computeDigest(content) == c.digests[copyPath]:
		case edited != nil && string(content) != string(edited):
			return nil, fmt.Errorf("%s and %s in %s differ, and either may be the current one: delete the outdated copies", editedPath, copyPath, c.directory)
		default:
			edited, editedPath = content, copyPath
		}
	}
	return edited, nil
}

// copyToNode copies the file called name from the output directory to the directory of node.
func (c *sharedCopies) copyToNode(name, node string) error {
	content, err := os.ReadFile(filepath.Join(c.directory, name))
	if err != nil {
		return err
	}
	c.digests[name] = computeDigest(content)
	return c.write(path.Join(nodesDirectory, node, name), content)
}

func (c *sharedCopies) write(relativePath string, content []byte) error {
	c.digests[relativePath] = computeDigest(content)
	return os.WriteFile(filepath.Join(c.directory, relativePath), content, 0o600)
}

func (c *sharedCopies) save() error {
	return writeJSON(filepath.Join(c.directory, digestsFile), c.digests)
}
