package provision

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strconv"

	"github.com/goccy/go-yaml"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/config"
	"github.com/sobel-market/livedge/internal/control/topology"
)

// An operator edits the configuration of a real machine, so Write keeps that file. It adds each
// setting of its options that the file lacks, and refuses one that the file contradicts.

// keptConfig is the existing configuration file of a node.
type keptConfig struct {
	path     string
	content  []byte
	settings config.Node
	// changes describes each setting that was applied to content.
	changes []string
}

// loadKeptConfigs returns the files of the nodes of options that have one, by node name.
func loadKeptConfigs(options Options) (map[string]*keptConfig, error) {
	configs := map[string]*keptConfig{}
	for _, node := range options.Nodes {
		kept := &keptConfig{path: filepath.Join(options.Directory, nodesDirectory, node.Name, configFile), settings: config.Default()}
		err := config.DecodeFile(kept.path, &kept.settings)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err == nil {
			kept.content, err = os.ReadFile(kept.path)
		}
		if configs[node.Name] = kept; err != nil {
			return nil, err
		}
	}
	return configs, nil
}

// selectArchive returns that of options, or else the one that the regional nodes have, so that no added node lacks it.
func selectArchive(options Options, configs map[string]*keptConfig) (string, error) {
	var source *keptConfig
	needsArchive := false
	for _, node := range options.Nodes {
		needsArchive = needsArchive || configs[node.Name] == nil && node.Role != cluster.RoleEdge
	}
	for _, node := range options.Nodes {
		switch kept := configs[node.Name]; {
		case options.Archive != "" || !needsArchive || kept == nil || node.Role != cluster.RoleRegional || kept.settings.Archive == "":
		case source == nil:
			source = kept
		case kept.settings.Archive != source.settings.Archive:
			return "", fmt.Errorf("a new node needs an archive, but %s has archive %q and %s has %q: make them equal", source.path, source.settings.Archive, kept.path, kept.settings.Archive)
		}
	}
	if source != nil {
		return source.settings.Archive, nil
	}
	return options.Archive, nil
}

// applyOptions gives the file the settings of options for node. ports has those of the admin listeners on earlier hosts too.
func (k *keptConfig) applyOptions(options Options, node *Node, declared topology.Node, ports portTable) (err error) {
	if options.Archive != "" && node.APIURL != "" {
		err = k.applySetting("archive", k.settings.Archive, options.Archive)
	}
	if declared.TranscodeCores != nil {
		err = errors.Join(err, k.applySetting("transcode_cores", formatCores(k.settings.TranscodeCores), formatCores(declared.TranscodeCores)))
	}
	host, port, _ := net.SplitHostPort(k.settings.AdminAddress) // The node refuses an invalid address.
	_, assignedPort, _ := net.SplitHostPort(node.AdminAddress)
	if ports.wasAssignedElsewhere(declared, ListenerAdmin, port) {
		port = assignedPort
	}
	if options.ExposeAdmin && host == loopbackHost {
		host = ""
	} else if !options.ExposeAdmin && host == "" && port != "" {
		return errors.Join(err, fmt.Errorf("%s has admin_address %q, which is on every interface: pass --expose-admin, or set it to %s:%s", k.path, k.settings.AdminAddress, loopbackHost, port))
	}
	if address := net.JoinHostPort(host, port); address != k.settings.AdminAddress && port != "" {
		err = errors.Join(err, k.setKey("admin_address", strconv.Quote(address)))
	}
	return err
}

func formatCores(cores *float64) string {
	if cores == nil {
		return ""
	}
	return strconv.FormatFloat(*cores, 'f', -1, 64)
}

// applySetting takes an empty current for a key that the file lacks.
func (k *keptConfig) applySetting(key, current, requested string) error {
	if current == requested {
		return nil
	} else if current != "" {
		return fmt.Errorf("%s has %s %s, but the topology has %s: change one of them, or delete the key from that file", k.path, key, current, requested)
	} else if _, err := strconv.ParseFloat(requested, 64); err != nil {
		requested = strconv.Quote(requested)
	}
	return k.setKey(key, requested)
}

// setKey replaces or appends the line of key, so that the comments stay. value is YAML.
func (k *keptConfig) setKey(key, value string) error {
	line := key + ": " + value
	if pattern := regexp.MustCompile(`(?m)^` + key + `:[^\r\n]*`); pattern.Match(k.content) {
		k.content = pattern.ReplaceAllLiteral(k.content, []byte(line))
	} else {
		k.content = append(regexp.MustCompile(`([^\n])\z`).ReplaceAll(k.content, []byte("$1\n")), line+"\n"...)
	}
	var actual, expected map[string]any
	if errors.Join(yaml.Unmarshal(k.content, &actual), yaml.Unmarshal([]byte(line), &expected)) != nil || actual[key] != expected[key] {
		return fmt.Errorf("%s does not have one key on each line, so set %s in it yourself", k.path, line)
	}
	k.changes = append(k.changes, fmt.Sprintf("%s in %s", line, k.path))
	return nil
}
