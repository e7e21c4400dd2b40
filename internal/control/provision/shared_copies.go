package provision

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"

	"github.com/sobel-market/livedge/internal/network/pki"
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

// replacedPrefix starts the keys of digests that mark a content which an edit has replaced.
const replacedPrefix = "replaced/"

// adoptEdits writes the current content of each secret to all of its copies, so that an
// unedited one cannot bring a revoked secret back. It writes nothing if one is invalid or lost.
func (c *sharedCopies) adoptEdits() error {
	contents := map[string][]byte{}
	for _, name := range []string{APITokenFile, PlaybackKeyFile, CAFile} {
		content, sourcePath, err := c.findCurrentContent(name)
		if err != nil {
			return err
		}
		if sourcePath == "" {
			if _, err := os.Stat(filepath.Join(c.directory, MembersFile)); errors.Is(err, fs.ErrNotExist) {
				continue
			}
			return fmt.Errorf("%s has no current copy of %s, and a new one would differ from that of the running nodes: copy it from a node or a backup", c.directory, name)
		}
		if err := c.validateContent(name, filepath.Join(c.directory, sourcePath), content); err != nil {
			return err
		}
		contents[name] = content
	}
	for name, content := range contents {
		if previous := c.digests[name]; previous != "" && previous != computeDigest(content) {
			c.digests[replacedPrefix+previous] = name
		}
		for _, copyPath := range c.listCopies(name) {
			if err := c.write(copyPath, content); err != nil {
				return err
			}
		}
	}
	return nil
}

// listCopies returns the relative paths of the file called name: the top-level one, and then those that nodes have.
func (c *sharedCopies) listCopies(name string) []string {
	paths, _ := fs.Glob(os.DirFS(c.directory), path.Join(nodesDirectory, "*", name)) // The pattern is valid.
	return append([]string{name}, paths...)
}

// findCurrentContent returns the edited copy of the file called name, or else one
// with the content that was last written. sourcePath is empty if there is neither.
func (c *sharedCopies) findCurrentContent(name string) (current []byte, sourcePath string, err error) {
	isEdited := false
	for _, copyPath := range c.listCopies(name) {
		content, err := os.ReadFile(filepath.Join(c.directory, copyPath))
		switch digest := computeDigest(content); {
		case errors.Is(err, fs.ErrNotExist):
		case err != nil:
			return nil, "", err
		case digest == c.digests[name]:
			if sourcePath == "" {
				current, sourcePath = content, copyPath
			}
		case digest == c.digests[copyPath], isEdited && bytes.Equal(content, current):
		case isEdited:
			return nil, "", fmt.Errorf("%s and %s in %s differ, and either may be the current one: delete the outdated copies", sourcePath, copyPath, c.directory)
		case copyPath != name && c.digests[replacedPrefix+digest] == name:
			return nil, "", fmt.Errorf("%s in %s has content that an earlier edit replaced: delete this copy, or write it to the top-level %s to undo that edit", copyPath, c.directory, name)
		default:
			current, sourcePath, isEdited = content, copyPath, true
		}
	}
	return current, sourcePath, nil
}

// validateContent checks content, which was read from sourcePath, as the file called name.
func (c *sharedCopies) validateContent(name, sourcePath string, content []byte) error {
	if name != CAFile {
		_, err := fingerprintFunctions[name](sourcePath, content)
		return err
	}
	key, err := os.ReadFile(filepath.Join(c.directory, CAKeyFile))
	if err != nil {
		return err
	}
	if _, err := pki.SelectAuthority(content, key); err != nil {
		return fmt.Errorf("%s must have the certificate of %s: %w", sourcePath, CAKeyFile, err)
	}
	return nil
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
