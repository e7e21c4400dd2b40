package archive

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"path"
	"strings"
	"sync/atomic"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

// bucket is a Store under a prefix of an S3 bucket.
type bucket struct {
	client       *minio.Client
	name, prefix string
	// lacksConditionalWrites is true once the store has answered one with 501.
	lacksConditionalWrites atomic.Bool
}

func validateBucketURL(location *url.URL) error {
	if err := s3utils.CheckValidBucketName(location.Host); err != nil {
		return fmt.Errorf("archive bucket %q: %w", location.Host, err)
	}
	for name := range location.Query() {
		if name != "endpoint" && name != "region" {
			return fmt.Errorf("archive parameter %q must be endpoint or region", name)
		}
	}
	_, err := findEndpoint(location)
	return err
}

func findEndpoint(location *url.URL) (*url.URL, error) {
	text := cmp.Or(location.Query().Get("endpoint"), os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), "https://s3.amazonaws.com")
	endpoint, err := url.Parse(text)
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || endpoint.Host == "" || endpoint.User != nil || strings.Trim(endpoint.Path, "/") != "" {
		return nil, fmt.Errorf("the archive's endpoint must be http://HOST:PORT or https://HOST:PORT, without credentials or a path")
	}
	return endpoint, nil
}

// openBucket takes credentials from the environment or from the shared credentials file. It asks no metadata service.
func openBucket(location *url.URL) (Store, error) {
	endpoint, err := findEndpoint(location)
	if err != nil {
		return nil, err
	}
	client, err := minio.New(endpoint.Host, &minio.Options{
		Creds:  credentials.NewChainCredentials([]credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}}),
		Region: cmp.Or(location.Query().Get("region"), os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION"), "us-east-1"),
		Secure: endpoint.Scheme == "https",
		// The caller repeats a failed request.
		MaxRetries: 1,
	})
	if err != nil {
		return nil, fmt.Errorf("archive: %w", err)
	}
	return &bucket{client: client, name: location.Host, prefix: strings.Trim(location.Path, "/")}, nil
}

func (b *bucket) Put(ctx context.Context, name, contentType string, content []byte, expected Version) (Version, error) {
	// Hashing the body for its signature would cost more than the rest of the upload. TLS protects it.
	options := minio.PutObjectOptions{ContentType: contentType, DisableContentSha256: true, DisableMultipart: true}
	isConditional := !b.lacksConditionalWrites.Load()
	if isConditional && expected == "" {
		options.SetMatchETagExcept("*")
	} else if isConditional {
		options.SetMatchETag(string(expected))
	} else if current, err := b.GetVersion(ctx, name); err != nil || current != expected {
		return "", fmt.Errorf("put %s: %w", b.FormatURL(name), cmp.Or(err, ErrConflict))
	}
	information, err := b.client.PutObject(ctx, b.name, path.Join(b.prefix, name), bytes.NewReader(content), int64(len(content)), options)
	switch response := minio.ToErrorResponse(err); {
	case err == nil:
		return Version(information.ETag), nil
	case isConditional && response.StatusCode == http.StatusNotImplemented:
		b.lacksConditionalWrites.Store(true)
		return b.Put(ctx, name, contentType, content, expected)
	case response.StatusCode == http.StatusPreconditionFailed, response.Code == "ConditionalRequestConflict", response.Code == minio.NoSuchKey:
		err = ErrConflict
	}
	return "", fmt.Errorf("put %s: %w", b.FormatURL(name), err)
}

func (b *bucket) GetVersion(ctx context.Context, name string) (Version, error) {
	information, err := b.client.StatObject(ctx, b.name, path.Join(b.prefix, name), minio.StatObjectOptions{})
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		return "", nil
	} else if err != nil {
		return "", fmt.Errorf("get the version of %s: %w", b.FormatURL(name), err)
	}
	return Version(information.ETag), nil
}

func (b *bucket) Get(ctx context.Context, name string) ([]byte, error) {
	body, information, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, path.Join(b.prefix, name), minio.GetObjectOptions{})
	var content bytes.Buffer
	if err == nil {
		defer body.Close()
		// The size is -1 for a chunked response.
		content.Grow(int(information.Size) + bytes.MinRead)
		_, err = content.ReadFrom(body)
	} else if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		err = fs.ErrNotExist
	}
	if err != nil {
		return nil, fmt.Errorf("get %s: %w", b.FormatURL(name), err)
	}
	return content.Bytes(), nil
}

// RequireExisting does nothing, because a request never creates the bucket.
func (b *bucket) RequireExisting() {}

func (b *bucket) FormatURL(name string) string { return "s3://" + path.Join(b.name, b.prefix, name) }
