// Package archive stores files in a directory or in S3-compatible storage.
package archive

import (
	"context"
	"fmt"
	"net/url"
	"os"
	"path/filepath"

	"github.com/sobel-market/livedge/internal/node/statefile"
)

// Store is safe for concurrent use. A name is a relative path with slashes.
type Store interface {
	// Put replaces the file atomically, and returns once it is durable.
	Put(ctx context.Context, name, contentType string, content []byte) error
	// Get returns an error that is fs.ErrNotExist if there is no such file.
	Get(ctx context.Context, name string) ([]byte, error)
	// FormatURL returns the file:// or s3:// URL of a file.
	FormatURL(name string) string
}

// Open returns the store at location, a URL that ValidateURL accepts. It does no I/O.
func Open(location string) (Store, error) {
	parsed, err := parseURL(location)
	if err != nil {
		return nil, err
	} else if parsed.Scheme == "file" {
		return directory(parsed.Path), nil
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

// directory is a Store in a file system.
type directory string

func (d directory) Put(_ context.Context, name, _ string, content []byte) error {
	path := filepath.Join(string(d), name)
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	return statefile.WriteBytesWithMode(path, content, 0o644)
}

func (d directory) Get(_ context.Context, name string) ([]byte, error) {
	return os.ReadFile(filepath.Join(string(d), name))
}

func (d directory) FormatURL(name string) string {
	return (&url.URL{Scheme: "file", Path: filepath.Join(string(d), name)}).String()
}
