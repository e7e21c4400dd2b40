package archive

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
)

const (
	// stagingDirectoryName has the files that are being written.
	stagingDirectoryName = ".staging"
	// markerName is a file in the staging directory. With markerContent, it survives a cleanup of empty files and directories.
	markerName    = "keep"
	markerContent = "livedge takes this directory as a sign that the archive's volume is mounted.\n"
	probePrefix   = ".probe-"
	// showPattern matches a directory of each show of a channel.
	showPattern = "*/source"
)

// directory is a Store in a file system. It takes no lock, which a paused process would keep. A writer
// stages its file, removes the other staged files of that name, checks the version and renames its file.
// Of two writers that overlap, one therefore loses its staged file or sees the other's version.
type directory struct {
	path      string
	mustExist atomic.Bool
}

func (d *directory) RequireExisting() { d.mustExist.Store(true) }

func (d *directory) CreateProbe() (name string, remove func(), _ error) {
	name = probePrefix + rand.Text()
	path := filepath.Join(d.path, name)
	if err := os.MkdirAll(d.path, 0o755); err != nil {
		return "", nil, err
	}
	return name, func() { _ = os.Remove(path) }, os.WriteFile(path, nil, 0o644) // No reader opens a file that stays.
}

func (d *directory) HasProbe(name string) bool {
	_, err := os.Stat(filepath.Join(d.path, filepath.Base(name)))
	return err == nil && strings.HasPrefix(name, probePrefix)
}

// checkMounted returns an error, which is not fs.ErrNotExist, if the archive must exist and has none of
// the staging directory, which every writer leaves, the top directory of name and a show of another channel.
func (d *directory) checkMounted(name string) error {
	if !d.mustExist.Load() {
		return nil
	}
	top, _, _ := strings.Cut(name, "/")
	for _, child := range []string{stagingDirectoryName, top} {
		if _, err := os.Stat(filepath.Join(d.path, child)); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	if d.hasShow() {
		return nil
	}
	return fmt.Errorf("archive directory %s lacks the files that the cluster has written: mount its volume, or create the directory %s in it if it is meant to be empty", d.path, stagingDirectoryName)
}

// hasShow reports whether a channel's directory has a show. A directory that cannot be read has none.
func (d *directory) hasShow() bool {
	channels, _ := os.ReadDir(d.path)
	return slices.ContainsFunc(channels, func(channel fs.DirEntry) bool {
		matches, _ := fs.Glob(os.DirFS(filepath.Join(d.path, channel.Name())), showPattern)
		return len(matches) > 0
	})
}

// requireStaging creates the staging directory and its marker file if that is missing or empty, and returns the directory's path.
func (d *directory) requireStaging() (string, error) {
	staging := filepath.Join(d.path, stagingDirectoryName)
	markerPath := filepath.Join(staging, markerName)
	if info, err := os.Stat(markerPath); err == nil && info.Size() > 0 {
		return staging, nil
	} else if err := os.MkdirAll(staging, 0o755); err != nil {
		return "", err
	}
	return staging, os.WriteFile(markerPath, []byte(markerContent), 0o644)
}

func formatHash(content []byte) string { return fmt.Sprintf("%016x", xxhash.Sum64(content)) }

func (d *directory) Put(ctx context.Context, name, _ string, content []byte, expected Version) (Version, error) {
	stagedPath, err := d.stageFile(name, content)
	if err == nil {
		err = d.reserveName(ctx, name, stagedPath, expected)
	}
	if err == nil {
		err = d.commitFile(name, stagedPath)
	}
	if err != nil {
		_ = os.Remove(stagedPath) // The next write of name removes a file that stays.
		return "", fmt.Errorf("put %s: %w", d.FormatURL(name), err)
	}
	return Version(formatHash(content)), nil
}

// stageFile flushes content to a new file, and returns its path.
func (d *directory) stageFile(name string, content []byte) (string, error) {
	if err := d.checkMounted(name); err != nil {
		return "", err
	}
	staging, err := d.requireStaging()
	if err := errors.Join(err, os.MkdirAll(filepath.Dir(filepath.Join(d.path, name)), 0o755)); err != nil {
		return "", err
	}
	file, err := os.CreateTemp(staging, formatHash([]byte(name))+".*")
	if err != nil {
		return "", err
	}
	_, err = file.Write(content)
	return file.Name(), errors.Join(err, file.Chmod(0o644), file.Sync(), file.Close())
}

// reserveName makes every earlier writer of name fail, and then checks the version.
func (d *directory) reserveName(ctx context.Context, name, stagedPath string, expected Version) error {
	staging, ownName := filepath.Split(stagedPath)
	entries, err := os.ReadDir(staging)
	if err != nil {
		return err
	}
	prefix := formatHash([]byte(name))
	for _, entry := range entries {
		if entry.Name() != ownName && strings.HasPrefix(entry.Name(), prefix) {
			if err := os.RemoveAll(filepath.Join(staging, entry.Name())); err != nil {
				return err
			}
		}
	}
	current, err := d.GetVersion(ctx, name)
	if err == nil && current != expected {
		return ErrConflict
	}
	return err
}

func (d *directory) commitFile(name, stagedPath string) error {
	path := filepath.Join(d.path, name)
	if err := os.Rename(stagedPath, path); errors.Is(err, fs.ErrNotExist) {
		return ErrConflict
	} else if err != nil {
		return err
	}
	parent, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(parent.Sync(), parent.Close())
}

func (d *directory) Get(_ context.Context, name string) ([]byte, error) {
	content, err := os.ReadFile(filepath.Join(d.path, name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, cmp.Or(d.checkMounted(name), err)
	}
	return content, err
}

func (d *directory) GetVersion(ctx context.Context, name string) (Version, error) {
	content, err := d.Get(ctx, name)
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	} else if err != nil {
		return "", err
	}
	return Version(formatHash(content)), nil
}

func (d *directory) FormatURL(name string) string {
	return (&url.URL{Scheme: "file", Path: filepath.Join(d.path, name)}).String()
}
