// Package archive stores files in a directory or in S3-compatible storage.
package archive

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"path/filepath"
)

// Version identifies the content of a file. That of an absent file is empty.
type Version string

// ErrConflict reports a Put whose file another writer has changed.
var ErrConflict = errors.New("another writer has changed the file")

// Store is safe for concurrent use. A name is a relative path with slashes.
type Store interface {
	// Put writes the file atomically if it still has the expected version, and returns the new one once that is durable.
	Put(ctx context.Context, name, contentType string, content []byte, expected Version) (Version, error)
	// GetVersion returns the current version, also of an absent file.
	GetVersion(ctx context.Context, name string) (Version, error)
	// Get returns an error that is fs.ErrNotExist if there is no such file.
	Get(ctx context.Context, name string) ([]byte, error)
	// FormatURL returns the file:// or s3:// URL of a file.
	FormatURL(name string) string
	// RequireExisting declares that the store has been written to. Requests then fail while it looks new, as a volume that is not mounted does.
	RequireExisting()
}

// SharedDirectory is a Store that each node reaches through its own file system, where its volume may not be mounted.
type SharedDirectory interface {
	// CreateProbe creates an empty file with a new name, and leaves no sign of use. The caller must call remove.
	CreateProbe() (name string, remove func(), err error)
	// HasProbe reports whether the file that a node has created is in this node's directory.
	HasProbe(name string) bool
}

// Open returns the store at location, a URL that ValidateURL accepts. It does no I/O.
func Open(location string) (Store, error) {
	parsed, err := parseURL(location)
	if err != nil {
		return nil, err
	} else if parsed.Scheme == "file" {
		return &directory{path: parsed.Path}, nil
	}
	return openBucket(parsed)
}

// ValidateURL accepts file:///DIRECTORY and s3://BUCKET/PREFIX?endpoint=URL&region=NAME.
func ValidateURL(location string) error {
	_, err := parseURL(location)
	return err
}

func parseURL(location string) (*url.URL, error) {
	parsed, err := url.Parse(location)
	switch {
	case err != nil:
		// The text may have a password.
		return nil, fmt.Errorf("archive must be a URL such as file:///var/archive or s3://bucket/prefix")
	case parsed.User != nil:
		return nil, fmt.Errorf("archive %q must not have credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY", parsed.Redacted())
	case parsed.Scheme == "s3":
		return parsed, validateBucketURL(parsed)
	case parsed.Scheme != "file":
		return nil, fmt.Errorf("archive %q must start with file:// or s3://", location)
	case parsed.Host != "" || !filepath.IsAbs(parsed.Path) || parsed.RawQuery != "" || parsed.Fragment != "":
		return nil, fmt.Errorf("archive %q must be file:// and an absolute path, such as file:///var/archive", location)
	}
	return parsed, nil
}
