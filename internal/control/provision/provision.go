// Package provision turns a topology into the files that its nodes start from:
// the members file, configurations, certificates and secrets.
package provision

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/goccy/go-yaml"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/config"
	"github.com/sobel-market/livedge/internal/control/topology"
	"github.com/sobel-market/livedge/internal/network/pki"
)

// The names of the files in the output directory.
const (
	MembersFile     = "members.json"
	CAFile          = "ca.pem"
	CAKeyFile       = "ca-key.pem"
	APITokenFile    = "api-token"
	PlaybackKeyFile = "playback-key"
	configFile      = "node.yaml"
	portsFile       = "ports.json"
	digestsFile     = "digests.json"
	nodesDirectory  = "nodes"
	dataDirectory   = "data"
)

// Options configures Write.
type Options struct {
	Directory string
	// Nodes must each have a Host.
	Nodes      []topology.Node
	RoundTrips []cluster.RoundTrip
	// Archive is config.Node.Archive for every node that serves the API.
	Archive string
	// AssignPort defaults to the ports of real machines.
	AssignPort PortAssigner
	// SeparateMachines copies the shared files into each node's directory, so that
	// it can be moved to another machine, and serves the API over TLS.
	SeparateMachines bool
	// ExposeAdmin binds the admin address on every interface instead of loopback.
	ExposeAdmin bool
	// ConfigureNode, if set, may change a node's configuration before it is written.
	ConfigureNode func(cluster.Node, *config.Node)
}

// Deployment describes what Write wrote.
type Deployment struct {
	APIToken string
	Nodes    []Node
	// Changes describes each setting that Write has applied to an existing configuration file.
	Changes []string
}

// Node is a member and its files.
type Node struct {
	cluster.Node
	ConfigFile    string
	DataDirectory string
	AdminAddress  string
}

// Write creates or updates options.Directory. It keeps the certificate
// authority, the secrets and the data that an earlier call left there.
func Write(options Options) (*Deployment, error) {
	for _, node := range options.Nodes {
		if err := validateHost(node); err != nil {
			return nil, err
		}
	}
	if err := os.MkdirAll(options.Directory, 0o700); err != nil {
		return nil, err
	}
	configs, err := loadKeptConfigs(options)
	if err != nil {
		return nil, err
	}
	retentions := selectRetentions(options, configs)
	if !options.SeparateMachines {
		configs = nil
	}
	newNodeOptions := options
	if newNodeOptions.Archive, err = selectArchive(options, configs); err != nil {
		return nil, err
	}
	copies, err := loadSharedCopies(options.Directory)
	if err != nil {
		return nil, err
	}
	if options.SeparateMachines {
		if err := copies.adoptEdits(); err != nil {
			return nil, err
		}
	}
	authority, err := loadOrCreateAuthority(options.Directory)
	if err != nil {
		return nil, err
	}
	deployment := &Deployment{}
	fingerprints, err := loadOrCreateSecrets(options.Directory)
	if err != nil {
		return nil, err
	}
	if deployment.APIToken, err = ReadAPIToken(filepath.Join(options.Directory, APITokenFile)); err != nil {
		return nil, err
	}
	ports, portsPath := portTable{}, filepath.Join(options.Directory, portsFile)
	if err := readOptionalJSON(portsPath, &ports); err != nil {
		return nil, err
	}
	if options.AssignPort == nil {
		options.AssignPort = ports.assignPort
	}
	previous, err := readPreviousMembers(options.Directory)
	if err != nil {
		return nil, err
	}
	membership := cluster.Membership{RoundTrips: options.RoundTrips}
	for _, node := range assignAddresses(options.Nodes, options.AssignPort) {
		if options.SeparateMachines {
			node.APIURL = strings.Replace(node.APIURL, "http:", "https:", 1)
			node.IngestURL = strings.Replace(node.IngestURL, "http:", "https:", 1)
		}
		// The topology has no public_url, so an operator sets it in the members file.
		if kept, isKept := previous.FindNode(node.Name); isKept && node.PublicURL == "" {
			node.PublicURL = kept.PublicURL
		}
		deployment.Nodes = append(deployment.Nodes, node)
		membership.Nodes = append(membership.Nodes, node.Node)
	}
	for index, declared := range options.Nodes {
		if kept := configs[declared.Name]; kept != nil {
			if err := kept.applyOptions(options, &deployment.Nodes[index], declared, ports); err != nil {
				return nil, err
			}
			deployment.Changes = append(deployment.Changes, kept.changes...)
		}
	}
	if err := errors.Join(writeMembersFile(options, membership), writeJSON(portsPath, ports)); err != nil {
		return nil, err
	}
	for index := range deployment.Nodes {
		node := &deployment.Nodes[index]
		err := writeNode(newNodeOptions, authority, copies, node, options.Nodes[index], retentions[node.Name], configs[node.Name])
		if err == nil {
			err = writeMember(node, options.Nodes[index].SiteLimits, options.RoundTrips, fingerprints)
		}
		if err != nil {
			return nil, fmt.Errorf("write the files of node %q: %w", node.Name, err)
		}
	}
	return deployment, copies.save()
}

// writeMembersFile keeps what a restore has written.
func writeMembersFile(options Options, membership cluster.Membership) error {
	var content cluster.MembersFile
	path := filepath.Join(options.Directory, MembersFile)
	if err := readOptionalJSON(path, &content); err != nil {
		return err
	}
	membership.ClusterID = content.ClusterID
	content.Membership = membership
	return writeJSON(path, content)
}

var hostNamePattern = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9_.-]*$`)

func validateHost(node topology.Node) error {
	switch {
	case node.Host == "":
		return fmt.Errorf("site %q has no hosts: list the DNS names or IP addresses of its machines", node.Site)
	case net.ParseIP(node.Host) == nil && !hostNamePattern.MatchString(node.Host):
		return fmt.Errorf("host %q of site %q must be a DNS name or an IP address, without a scheme or a port", node.Host, node.Site)
	}
	return nil
}

// writeNode writes the directory of node and sets its paths. kept is nil for a new configuration file.
func writeNode(options Options, authority *pki.Authority, copies *sharedCopies, node *Node, declared topology.Node, retention time.Duration, kept *keptConfig) error {
	host := declared.Host
	directory := filepath.Join(options.Directory, nodesDirectory, node.Name)
	settings := config.Default()
	settings.Name, settings.AdminAddress, settings.DataDirectory = node.Name, node.AdminAddress, dataDirectory
	settings.CertificateFile, settings.KeyFile, settings.Retention = "certificate.pem", "key.pem", retention
	settings.TranscodeCores = declared.TranscodeCores
	node.ConfigFile, node.DataDirectory = filepath.Join(directory, configFile), filepath.Join(directory, settings.DataDirectory)
	if err := os.MkdirAll(node.DataDirectory, 0o700); err != nil {
		return err
	}
	shared := map[string]*string{MembersFile: &settings.MembersFile, CAFile: &settings.CAFile, PlaybackKeyFile: &settings.PlaybackKeyFile}
	if node.APIURL != "" {
		shared[APITokenFile], settings.Archive = &settings.APITokenFile, options.Archive
	}
	for name, path := range shared {
		*path = filepath.Join("..", "..", name)
		if options.SeparateMachines {
			*path = name
			if err := copies.copyToNode(name, node.Name); err != nil {
				return err
			}
		}
	}
	pair, err := authority.Issue(node.Name, host)
	if err != nil {
		return err
	}
	if options.ExposeAdmin {
		_, port, _ := net.SplitHostPort(node.AdminAddress)
		settings.AdminAddress, node.AdminAddress = ":"+port, net.JoinHostPort(host, port)
	}
	if options.ConfigureNode != nil {
		options.ConfigureNode(node.Node, &settings)
	}
	content, err := yaml.Marshal(settings)
	if err != nil {
		return err
	}
	if kept != nil {
		content = kept.content
	}
	return errors.Join(
		os.WriteFile(filepath.Join(directory, "certificate.pem"), pair.CertificatePEM, 0o644),
		os.WriteFile(filepath.Join(directory, "key.pem"), pair.KeyPEM, 0o600),
		os.WriteFile(node.ConfigFile, content, 0o644))
}

// writeMember writes the body of the request that registers node. fingerprints are by file name.
func writeMember(node *Node, limits cluster.SiteLimits, roundTrips []cluster.RoundTrip, fingerprints map[string][]string) error {
	member := cluster.Member{Node: node.Node, SiteLimits: limits, SecretFingerprints: fingerprints[PlaybackKeyFile]}
	if node.APIURL != "" {
		member.SecretFingerprints = slices.Concat(member.SecretFingerprints, fingerprints[APITokenFile])
	}
	for _, roundTrip := range roundTrips {
		if roundTrip.From == node.Region || roundTrip.To == node.Region {
			member.RoundTrips = append(member.RoundTrips, roundTrip)
		}
	}
	return writeJSON(filepath.Join(filepath.Dir(node.ConfigFile), "member.json"), member)
}

// readOptionalJSON leaves target unchanged if path does not exist.
func readOptionalJSON(path string, target any) error {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err := errors.Join(err, json.Unmarshal(content, target)); err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	return nil
}

func writeJSON(path string, value any) error {
	content, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, content, 0o644)
}
