// Package config loads and validates a node's configuration file.
package config

import (
	"fmt"
	"path/filepath"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/storage/archive"
)

// Node is the content of a node's configuration file. Relative paths are
// relative to that file.
type Node struct {
	// Name selects this node's role, region, site and addresses in MembersFile.
	Name string `yaml:"name"`
	// MembersFile is a cluster.MembersFile in JSON. The registry's replaces it.
	MembersFile   string `yaml:"members_file"`
	DataDirectory string `yaml:"data_dir"`
	// ListenHost is the interface on which the ports of the node's addresses are bound.
	ListenHost string `yaml:"listen_host"`
	// AdminAddress serves /metrics, /healthz, /readyz and /debug without authentication.
	AdminAddress string `yaml:"admin_address"`
	// DialProxy is a socks5:// URL through which the node connects to other nodes.
	DialProxy string `yaml:"dial_proxy,omitempty"`
	LogLevel  string `yaml:"log_level,omitempty"`

	// CAFile, CertificateFile and KeyFile are the identity for mutual TLS.
	CAFile          string `yaml:"ca_file"`
	CertificateFile string `yaml:"certificate_file"`
	KeyFile         string `yaml:"key_file"`
	// PublicCertificateFile and PublicKeyFile serve hosts and viewers. They
	// default to CertificateFile and KeyFile.
	PublicCertificateFile string `yaml:"public_certificate_file,omitempty"`
	PublicKeyFile         string `yaml:"public_key_file,omitempty"`
	// APITokenFile and PlaybackKeyFile hold one secret per line. Every line is
	// accepted and the first one signs, which allows rotation.
	APITokenFile    string `yaml:"api_token_file,omitempty"`
	PlaybackKeyFile string `yaml:"playback_key_file"`

	// Retention is how long a regional node keeps saved parts.
	Retention time.Duration `yaml:"retention,omitempty"`
	// MaxDiskBytes limits the part log. Zero means the file system's size.
	MaxDiskBytes int64 `yaml:"max_disk_bytes,omitempty" unit:"bytes"`
	// Archive is the file:// or s3:// URL to which regional nodes copy every show, or empty.
	// Other nodes that serve the API need only know whether it is set.
	Archive string `yaml:"archive,omitempty"`
	// ReconnectWindow is how long a show holds for a host that has disconnected.
	ReconnectWindow time.Duration `yaml:"reconnect_window,omitempty"`
	// MaxContentAge is the age at which live URLs answer 410.
	MaxContentAge time.Duration `yaml:"max_content_age,omitempty"`
	// TranscodeCores is the CPU time that a regional node's transcoders may take. Nil means a quarter of its cores, and at least 0.5.
	TranscodeCores *float64 `yaml:"transcode_cores,omitempty"`
	// StandardHTTPServer makes an edge serve viewers with net/http. It is off
	// because it takes several times the CPU and memory per viewer
	// (journal/edge-http-server.md). Turn it on to rule out livedge's own HTTP
	// implementation when a client misbehaves.
	StandardHTTPServer bool `yaml:"standard_http_server,omitempty"`

	Testing Testing `yaml:"testing,omitempty"`
}

// maxTranscodeCores rules out infinity.
const maxTranscodeCores = 4096

// Default returns the values that apply where a file is silent.
func Default() Node {
	return Node{
		ListenHost:      "0.0.0.0",
		AdminAddress:    "127.0.0.1:9090",
		LogLevel:        "info",
		Retention:       time.Hour,
		ReconnectWindow: 30 * time.Second,
		MaxContentAge:   6 * time.Second,
	}
}

// Load reads and validates the configuration file at path.
func Load(path string) (Node, error) {
	node := Default()
	if err := DecodeFile(path, &node); err != nil {
		return node, err
	}
	if node.PublicCertificateFile == "" && node.PublicKeyFile == "" {
		node.PublicCertificateFile, node.PublicKeyFile = node.CertificateFile, node.KeyFile
	}
	for key, value := range map[string]*string{
		"members_file": &node.MembersFile, "data_dir": &node.DataDirectory, "ca_file": &node.CAFile,
		"certificate_file": &node.CertificateFile, "key_file": &node.KeyFile, "playback_key_file": &node.PlaybackKeyFile,
		"public_certificate_file": &node.PublicCertificateFile, "public_key_file": &node.PublicKeyFile,
		"api_token_file": &node.APITokenFile,
	} {
		switch {
		case *value == "" && key != "api_token_file":
			return node, fmt.Errorf("%s: %s is required", path, key)
		case *value != "" && !filepath.IsAbs(*value):
			*value = filepath.Join(filepath.Dir(path), *value)
		}
	}
	if err := node.validate(); err != nil {
		return node, fmt.Errorf("%s: %w", path, err)
	}
	return node, nil
}

func (n Node) validate() error {
	switch minimumAge := Default().MaxContentAge; {
	case n.Retention < 10*time.Second:
		return fmt.Errorf("retention %s must be at least 10s", n.Retention)
	case n.ReconnectWindow <= 0:
		return fmt.Errorf("reconnect_window %s must be positive", n.ReconnectWindow)
	case n.MaxContentAge < minimumAge:
		return fmt.Errorf("max_content_age %s must be at least %s", n.MaxContentAge, minimumAge)
	case n.TranscodeCores != nil && !(*n.TranscodeCores >= 0 && *n.TranscodeCores <= maxTranscodeCores):
		return fmt.Errorf("transcode_cores %g must be from 0 to %d", *n.TranscodeCores, maxTranscodeCores)
	case n.MaxDiskBytes < 0:
		return fmt.Errorf("max_disk_bytes %d must not be negative", n.MaxDiskBytes)
	}
	if n.Archive != "" {
		if err := archive.ValidateURL(n.Archive); err != nil {
			return err
		}
	}
	if err := ValidateSafeguards(n.Testing.DisabledSafeguards); err != nil {
		return fmt.Errorf("testing.disabled_safeguards: %w", err)
	}
	return cluster.ValidateName("name", n.Name)
}
