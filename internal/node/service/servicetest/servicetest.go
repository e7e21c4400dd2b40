// Package servicetest runs several nodes' environments in one test process,
// connected by real transports on loopback.
package servicetest

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/config"
	"github.com/sobel-market/livedge/internal/network/pki"
	"github.com/sobel-market/livedge/internal/node/service"
)

// The contents of every node's secret files.
const (
	APIToken    = "servicetest-api-token-0123456789abcdef"
	PlaybackKey = "servicetest-playback-key-0123456789abcdef"
)

// Options are the arguments of Start.
type Options struct {
	// Nodes need a Name, Role and Region. Site defaults to Region, and Start
	// assigns the addresses of each role.
	Nodes      []cluster.Node
	RoundTrips []cluster.RoundTrip
	// Configure, if set, adjusts a node's configuration before each start.
	Configure func(*config.Node)
}

// Cluster is a set of running environments. They stop when the test ends.
type Cluster struct {
	Membership cluster.Membership
	Authority  *pki.Authority

	test      testing.TB
	options   Options
	directory string

	mutex sync.Mutex // guards the fields below
	nodes map[string]*Node
	// registry has everything that was published, for nodes that restart.
	registry *cluster.Directory
}

// Node is one start of one node.
type Node struct {
	*service.Environment
	// Registry gathers the node's metrics.
	Registry *prometheus.Registry

	test       testing.TB
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	checks     sync.Map
}

// Start starts the transport of every node, and waits until its clock is confirmed. Each has its own Directory.
func Start(test testing.TB, options Options) *Cluster {
	test.Helper()
	authority, err := pki.NewAuthority()
	require.NoError(test, err)
	c := &Cluster{Authority: authority, test: test, options: options, directory: test.TempDir(), nodes: map[string]*Node{}}
	c.Membership.RoundTrips = options.RoundTrips
	for _, node := range options.Nodes {
		c.Membership.Nodes = append(c.Membership.Nodes, assignAddresses(test, node))
	}
	c.registry = cluster.NewDirectory(c.Membership)
	c.registry.Apply(cluster.Update{Revision: 1, Membership: &c.Membership, MembershipRevision: 1})
	for name, content := range map[string]string{"ca.pem": string(authority.CertificatePEM), "api-token": APIToken, "playback-key": PlaybackKey} {
		require.NoError(test, os.WriteFile(filepath.Join(c.directory, name), []byte(content+"\n"), 0o600))
	}
	test.Cleanup(func() {
		for _, node := range c.Membership.Nodes {
			c.Stop(node.Name)
		}
	})
	for _, node := range c.Membership.Nodes {
		c.Restart(node.Name)
	}
	for _, node := range c.nodes {
		// A test starts its proxy once it has the nodes' addresses.
		if node.Config.DialProxy == "" {
			require.Eventually(test, func() bool { return node.Transport.CheckClock() == nil }, time.Minute, time.Millisecond, "the clock of %s", node.Self.Name)
		}
	}
	return c
}

// Node returns the latest start of the node called name.
func (c *Cluster) Node(name string) *Node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.nodes[name]
}

// Stop ends the node's transport and everything started with its Run, and waits for them.
func (c *Cluster) Stop(name string) {
	if node := c.Node(name); node != nil {
		node.cancel()
		node.goroutines.Wait()
	}
}

// Restart stops the node and returns a new environment with the same addresses
// and data directory. The caller creates its services again.
func (c *Cluster) Restart(name string) *Node {
	c.test.Helper()
	return c.restart(name, c.Membership, c.registry)
}

// RestartWithMembers is Restart for a node that has only a members file with membership, and no copy of the registry.
func (c *Cluster) RestartWithMembers(name string, membership cluster.Membership) *Node {
	c.test.Helper()
	return c.restart(name, membership, cluster.NewDirectory(membership))
}

func (c *Cluster) restart(name string, membership cluster.Membership, source *cluster.Directory) *Node {
	c.test.Helper()
	c.Stop(name)
	self, found := c.registry.Members().FindNode(name)
	require.True(c.test, found, "node %q is not a member", name)
	node := &Node{Registry: prometheus.NewRegistry(), test: c.test}
	node.ctx, node.cancel = context.WithCancel(context.Background())
	node.Environment = &service.Environment{
		Config: c.configureNode(name), Self: self, Metrics: node.Registry, Admin: http.NewServeMux(),
		Logger:    slog.New(slog.NewTextHandler(c.test.Output(), nil)).With("node", name),
		Directory: cluster.NewDirectory(membership),
		Ready:     func(name string, check func() error) { node.checks.Store(name, check) },
	}
	require.NoError(c.test, node.OpenTransport())
	node.Transport.DisableStarvationMonitor()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	node.Directory.Apply(source.ChangesSince(0))
	c.nodes[name] = node
	node.Run(node.Transport.Run)
	return node
}

func (c *Cluster) configureNode(name string) config.Node {
	settings := config.Default()
	settings.Name, settings.ListenHost, settings.DataDirectory = name, "127.0.0.1", filepath.Join(c.directory, name)
	settings.CAFile = filepath.Join(c.directory, "ca.pem")
	settings.APITokenFile, settings.PlaybackKeyFile = filepath.Join(c.directory, "api-token"), filepath.Join(c.directory, "playback-key")
	settings.CertificateFile, settings.KeyFile = settings.DataDirectory+".pem", settings.DataDirectory+".key"
	settings.PublicCertificateFile, settings.PublicKeyFile = settings.CertificateFile, settings.KeyFile
	settings.Testing.FaultInjection = true
	pair, err := c.Authority.Issue(name, "127.0.0.1", "localhost")
	require.NoError(c.test, err)
	require.NoError(c.test, errors.Join(
		os.MkdirAll(settings.DataDirectory, 0o700),
		os.WriteFile(settings.CertificateFile, pair.CertificatePEM, 0o600),
		os.WriteFile(settings.KeyFile, pair.KeyPEM, 0o600),
	))
	if c.options.Configure != nil {
		c.options.Configure(&settings)
	}
	return settings
}

// IssueIdentity returns an identity of the cluster's authority for name, which need not be a member.
func (c *Cluster) IssueIdentity(name string) *pki.Identity {
	settings := c.configureNode(name)
	identity, err := pki.LoadIdentity(settings.CAFile, settings.CertificateFile, settings.KeyFile)
	require.NoError(c.test, err)
	return identity
}

// MoveNodes gives every node new addresses from its next start on, in its members file.
func (c *Cluster) MoveNodes() {
	c.Membership.Nodes = slices.Clone(c.Membership.Nodes)
	for index, node := range c.Membership.Nodes {
		c.Membership.Nodes[index] = assignAddresses(c.test, node)
	}
	c.registry = cluster.NewDirectory(c.Membership)
}

// SetClusterID gives every node's members file id from its next start on.
func (c *Cluster) SetClusterID(id uint64) {
	c.Membership.ClusterID = id
	c.registry = cluster.NewDirectory(c.Membership)
}

// PutChannel stores channel, with the next revision, in every node's Directory.
func (c *Cluster) PutChannel(channel cluster.Channel) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	channel.Revision = c.registry.Revision() + 1
	update := cluster.Update{Revision: channel.Revision, Channels: []*cluster.Channel{&channel}}
	c.registry.Apply(update)
	for _, node := range c.nodes {
		node.Directory.Apply(update)
	}
}

// Run runs a service until the node stops, and fails the test if it returns an error before that.
func (n *Node) Run(run func(context.Context) error) {
	n.goroutines.Go(func() {
		if err := run(n.ctx); err != nil && n.ctx.Err() == nil {
			n.test.Errorf("a service of node %s failed: %v", n.Self.Name, err)
		}
	})
}

// CheckReady returns the errors of the checks that were added with Ready.
func (n *Node) CheckReady() error {
	var failures []error
	for _, check := range n.checks.Range {
		failures = append(failures, check.(func() error)())
	}
	return errors.Join(failures...)
}

func assignAddresses(test testing.TB, node cluster.Node) cluster.Node {
	if node.Site == "" {
		node.Site = node.Region
	}
	node.PeerAddress = ReserveAddress(test)
	switch node.Role {
	case cluster.RoleEdge:
		node.HTTPURL, node.HTTPSURL = "http://"+ReserveAddress(test), "https://"+ReserveAddress(test)
		return node
	case cluster.RoleRegional:
		node.RTMPURL, node.RTMPSURL, node.PublishURL = "rtmp://"+ReserveAddress(test), "rtmps://"+ReserveAddress(test), "livedge://"+ReserveAddress(test)
	}
	node.APIURL = "http://" + ReserveAddress(test)
	return node
}
