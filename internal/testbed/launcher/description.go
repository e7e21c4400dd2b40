package launcher

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/google/renameio/v2"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/provision"
	"github.com/sobel-market/livedge/internal/control/topology"
)

// DescriptionFile is the name of the Description in a state directory.
const DescriptionFile = "cluster.json"

// Description is the content of cluster.json.
type Description struct {
	APIURL     string `json:"api_url"`
	APIToken   string `json:"api_token"`
	ConsoleURL string `json:"console_url"`
	// CAFile verifies every TLS listener of the cluster.
	CAFile string `json:"ca_file"`
	// EmulatorURL is the link emulator's control API, and ProxyAddress its SOCKS5 listener.
	EmulatorURL  string `json:"emulator_url"`
	ProxyAddress string `json:"proxy_address"`
	// ProxyCount is the number of the emulator's processes, each with a listener of its own.
	ProxyCount int               `json:"proxy_count,omitempty"`
	Topology   topology.Topology `json:"topology"`
	// Nodes has the process IDs at the time when the description was made.
	Nodes []Node `json:"nodes"`
}

// Node is a member and its process.
type Node struct {
	cluster.Node
	PID           int    `json:"pid"`
	ConfigFile    string `json:"config"`
	DataDirectory string `json:"data_dir"`
	LogFile       string `json:"log_file"`
	// AdminURL serves /readyz and /debug.
	AdminURL   string `json:"admin_url"`
	MetricsURL string `json:"metrics_url"`
}

// FindNode returns the node called name.
func (d *Description) FindNode(name string) (Node, bool) {
	if index := slices.IndexFunc(d.Nodes, func(node Node) bool { return node.Name == name }); index >= 0 {
		return d.Nodes[index], true
	}
	return Node{}, false
}

// WithRole returns the nodes with role, in the order of the topology.
func (d *Description) WithRole(role cluster.Role) []Node {
	return slices.DeleteFunc(slices.Clone(d.Nodes), func(node Node) bool { return node.Role != role })
}

// InSite returns the nodes of a regional or edge site.
func (d *Description) InSite(site string) []Node {
	return slices.DeleteFunc(slices.Clone(d.Nodes), func(node Node) bool { return node.Site != site })
}

// Attach returns the running cluster that path describes. path is a state
// directory or its cluster.json.
func Attach(path string) (*Cluster, error) {
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		path = filepath.Join(path, DescriptionFile)
	}
	attached := &Cluster{StateDirectory: filepath.Dir(path)}
	if err := readJSON(path, &attached.Description); err != nil {
		return nil, fmt.Errorf("attach to a running cluster: %w", err)
	}
	if !filepath.IsAbs(attached.CAFile) {
		attached.CAFile = filepath.Join(attached.StateDirectory, attached.CAFile)
	}
	// The token of the description may have been rotated since. A description that was copied alone has no other.
	if token, err := provision.ReadAPIToken(filepath.Join(attached.StateDirectory, provision.APITokenFile)); err == nil {
		attached.APIToken = token
	}
	return attached, nil
}

func readJSON(path string, target any) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(content, target); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func writeJSON(path string, value any) error {
	content, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return renameio.WriteFile(path, append(content, '\n'), 0o600)
}

func describeNode(provisioned provision.Node) Node {
	return Node{
		Node: provisioned.Node, ConfigFile: provisioned.ConfigFile, DataDirectory: provisioned.DataDirectory,
		LogFile:  filepath.Join(filepath.Dir(provisioned.ConfigFile), "node.log"),
		AdminURL: "http://" + provisioned.AdminAddress, MetricsURL: "http://" + provisioned.AdminAddress + "/metrics",
	}
}

// WriteDescription writes the DescriptionFile of a deployment on separate
// machines into its directory, so that Attach can reach it.
func WriteDescription(directory string, layout topology.Topology, deployment *provision.Deployment) error {
	description := Description{APIToken: deployment.APIToken, CAFile: provision.CAFile, Topology: layout}
	for _, provisioned := range deployment.Nodes {
		description.Nodes = append(description.Nodes, describeNode(provisioned))
	}
	description.APIURL = description.WithRole(cluster.RoleRegistry)[0].APIURL
	description.ConsoleURL = description.APIURL + "/console/"
	return writeJSON(filepath.Join(directory, DescriptionFile), description)
}
