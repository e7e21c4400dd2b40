// Package cluster describes the members and channels of a cluster, and keeps
// each node's local copy of them.
package cluster

import (
	"errors"
	"fmt"
	"net"
	"net/url"
	"slices"
	"strings"
)

// Role is the job of a node.
type Role string

// The roles of a node.
const (
	RoleRegional   Role = "regional"
	RoleEdge       Role = "edge"
	RoleController Role = "controller"
	RoleRegistry   Role = "registry"
)

// Node is a member of the cluster, with the addresses at which others reach it.
// A region's regional, controller and registry nodes share one site.
type Node struct {
	// Name is unique, and is the DNS name in the node's certificate.
	Name   string `json:"name"`
	Role   Role   `json:"role"`
	Region string `json:"region"`
	Site   string `json:"site"`
	// PeerAddress is the host:port of the mutual TLS listener for other nodes.
	PeerAddress string `json:"peer_address"`
	// APIURL is set on every node except edges.
	APIURL string `json:"api_url,omitempty"`
	// RTMPURL, RTMPSURL and PublishURL (the native protocol, livedge://host:port)
	// are set on regional nodes and have no path.
	RTMPURL    string `json:"rtmp_url,omitempty"`
	RTMPSURL   string `json:"rtmps_url,omitempty"`
	PublishURL string `json:"publish_url,omitempty"`
	// SRTURL and IngestURL are optional on regional nodes, and have no path. IngestURL
	// is the HTTP server for WHIP, whose media uses the UDP port of the same number.
	SRTURL    string `json:"srt_url,omitempty"`
	IngestURL string `json:"ingest_url,omitempty"`
	// HTTPURL and HTTPSURL are set on edge nodes and have no path.
	HTTPURL  string `json:"http_url,omitempty"`
	HTTPSURL string `json:"https_url,omitempty"`
	// PublicURL, if set, is where other edges send this edge's viewers: a proxy,
	// or the load balancer of its site. It has no path.
	PublicURL string   `json:"public_url,omitempty"`
	Capacity  Capacity `json:"capacity,omitzero"`
	// Draining nodes get no new work and hand over what they have.
	Draining bool `json:"draining,omitempty"`
}

// Validate checks the names, and the addresses that the node's role needs.
func (n Node) Validate() error {
	failures := []error{ValidateName("name", n.Name), ValidateName("region", n.Region), ValidateName("site", n.Site)}
	if _, _, err := net.SplitHostPort(n.PeerAddress); err != nil {
		failures = append(failures, fmt.Errorf("peer_address %.80q must be host:port", n.PeerAddress))
	}
	checkURL := func(parameter, value string, schemes ...string) {
		if port, isOrigin := parseOrigin(value, schemes...); !isOrigin || port == "" {
			failures = append(failures, fmt.Errorf("%s %.80q must be %s://host:port", parameter, value, schemes[0]))
		}
	}
	switch n.Role {
	case RoleEdge:
		checkURL("http_url", n.HTTPURL, "http")
		checkURL("https_url", n.HTTPSURL, "https")
		if _, isOrigin := parseOrigin(n.PublicURL, "https", "http"); n.PublicURL != "" && !isOrigin {
			failures = append(failures, fmt.Errorf("public_url %.80q must be https://host[:port] or http://host[:port]", n.PublicURL))
		}
	case RoleRegional:
		checkURL("rtmp_url", n.RTMPURL, "rtmp")
		checkURL("rtmps_url", n.RTMPSURL, "rtmps")
		checkURL("publish_url", n.PublishURL, "livedge")
		if n.SRTURL != "" {
			checkURL("srt_url", n.SRTURL, "srt")
		}
		if n.IngestURL != "" {
			checkURL("ingest_url", n.IngestURL, "https", "http")
		}
		fallthrough
	case RoleController, RoleRegistry:
		checkURL("api_url", n.APIURL, "https", "http")
	default:
		failures = append(failures, fmt.Errorf("role %.80q must be regional, edge, controller or registry", n.Role))
	}
	return errors.Join(failures...)
}

// parseOrigin reports whether value is one of schemes and a host with no path, and returns its port.
func parseOrigin(value string, schemes ...string) (port string, isOrigin bool) {
	parsed, err := url.Parse(value)
	if err != nil {
		return "", false
	}
	return parsed.Port(), slices.Contains(schemes, parsed.Scheme) && parsed.Host != "" && value == parsed.Scheme+"://"+parsed.Host && !strings.ContainsAny(value, `"<>,`)
}

// Capacity is what one node may use. Zero means no stated limit.
type Capacity struct {
	CPUCores              float64 `json:"cpu_cores,omitempty"`
	MemoryBytes           int64   `json:"memory_bytes,omitempty"`
	BackhaulBitsPerSecond int64   `json:"backhaul_bits_per_second,omitempty"`
	EgressBitsPerSecond   int64   `json:"egress_bits_per_second,omitempty"`
	Viewers               int     `json:"viewers,omitempty"`
}

// RoundTrip is the nominal round-trip time between two regions. It orders
// regions by distance before links are measured.
type RoundTrip struct {
	From         string  `json:"from"`
	To           string  `json:"to"`
	Milliseconds float64 `json:"ms"`
}

// Membership lists the nodes of a cluster.
type Membership struct {
	// ClusterID is 0 in the original cluster. "livedge restore" sets it to the time in Unix
	// microseconds, and above every earlier ID. Nodes with different IDs have no link.
	ClusterID  uint64      `json:"cluster_id,omitempty"`
	Nodes      []Node      `json:"nodes"`
	RoundTrips []RoundTrip `json:"round_trips,omitempty"`
	// RemovedNodes tells former members from nodes that were added after this membership.
	RemovedNodes []string `json:"removed_nodes,omitempty"`
	Restore
	// Endorsements has one element for each registration of a node other than an edge, oldest first.
	Endorsements []Endorsement `json:"endorsements,omitempty"`
}

// Restore describes the last restore by a release without "livedge restore", which kept the ClusterID of 0.
type Restore struct {
	// RestoreID rises with each restore. Revisions with different IDs are not comparable.
	RestoreID uint64 `json:"restore_id,omitempty"`
	// BackupRevision is the last revision that the restore has kept.
	BackupRevision int64 `json:"backup_revision,omitempty"`
}

// HasUndone reports whether a directory with restoreID and revision has changes that r has undone.
func (r Restore) HasUndone(restoreID uint64, revision int64) bool {
	return restoreID < r.RestoreID && revision > r.BackupRevision
}

// Endorsement is a member's signed statement that it added Node to the membership of Revision.
type Endorsement struct {
	Node             string `json:"node"`
	Revision         int64  `json:"revision"`
	CertificateChain []byte `json:"certificate_chain"`
	Signature        []byte `json:"signature"`
}
