package service

import (
	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/network/transport"
)

var (
	allRoles = []cluster.Role{cluster.RoleRegional, cluster.RoleController, cluster.RoleRegistry, cluster.RoleEdge}
	// apiRoles serve the API, and so act for an operator.
	apiRoles        = []cluster.Role{cluster.RoleRegional, cluster.RoleController, cluster.RoleRegistry}
	mediaRoles      = []cluster.Role{cluster.RoleRegional, cluster.RoleEdge}
	raftRoles       = []cluster.Role{cluster.RoleRegistry, transport.RoleVoter}
	regionalRoles   = []cluster.Role{cluster.RoleRegional}
	controllerRoles = []cluster.Role{cluster.RoleController}
	edgeRoles       = []cluster.Role{cluster.RoleEdge}
)

// Permissions has the callers of every method and the senders of every kind of message.
var Permissions = transport.Permissions{
	Default: apiRoles,
	Methods: map[string][]cluster.Role{
		"health.check":               apiRoles,
		"health.relay_check":         apiRoles,
		"directory.poll":             allRoles,
		"directory.poll_page":        allRoles,
		"directory.get_record":       allRoles,
		"directory.get_membership":   apiRoles,
		"directory.put_record":       apiRoles,
		"directory.put_membership":   apiRoles,
		"registry.read":              apiRoles,
		"registry.commit":            apiRoles,
		"registry.check_vote":        raftRoles,
		"registry.fence":             raftRoles,
		"registry.snapshot":          raftRoles,
		"replica.read.v1":            apiRoles,
		"replica.range.v1":           apiRoles,
		"replica.has_late_media.v1":  apiRoles,
		"replica.read_segment.v1":    mediaRoles,
		"replica.is_silent":          regionalRoles,
		"replica.has_expired.v1":     regionalRoles,
		"replica.get_cutoff.v1":      regionalRoles,
		"replica.get_hold.v1":        regionalRoles,
		"ingest.GetShowStatus":       allRoles,
		"ingest.ListEventEntries":    edgeRoles,
		"ingest.ListEventEntries.v2": edgeRoles,
		"ingest.ReportShows":         apiRoles,
		"ingest.ExchangeShowViews":   raftRoles,
		"ingest.AppendEvent":         apiRoles,
		"ingest.RequestHandover":     regionalRoles,
		"ingest.SaveFrames":          regionalRoles,
		"ingest.ArchiveEvents":       regionalRoles,
		"ingest.ListArchivedEvents":  regionalRoles,
		"shows.exchange.v1":          regionalRoles,
		"shows.list_copies.v1":       regionalRoles,
		"shows.read_deleted.v1":      regionalRoles,
		"shows.list.v1":              apiRoles,
		"shows.has_archive.v1":       apiRoles,
		"shows.add_audience.v1":      mediaRoles,
		"shows.read_file.v1":         edgeRoles,
		"shows.read_thumbnail.v1":    edgeRoles,
		"shows.scan_archive.v1":      apiRoles,
		"shows.read_archive.v1":      apiRoles,
		"ingest.ReportAudiences":     regionalRoles,
		"transcoders.check":          apiRoles,
		"transcoders.start":          regionalRoles,
		"transcoders.write":          regionalRoles,
		"transcoders.read":           regionalRoles,
		"webhook.merge":              regionalRoles,
		"edge.get_offer":             edgeRoles,
		"placement.query":            apiRoles,
		"placement.get_plan":         controllerRoles,
		"timeline.list":              apiRoles,
		"timeline.copy":              controllerRoles,
	},
	Kinds: map[transport.Kind][]cluster.Role{
		16:  regionalRoles,   // Replication.
		17:  regionalRoles,   // Chunks between replicas.
		64:  regionalRoles,   // A relay's requests to a replica.
		65:  regionalRoles,   // A replica's items.
		66:  edgeRoles,       // An edge's requests to a relay or another edge.
		67:  mediaRoles,      // Items for an edge.
		128: raftRoles,       // Raft messages.
		129: raftRoles,       // Snapshot offers.
		144: mediaRoles,      // Reports to a controller.
		145: controllerRoles, // Plan updates.
	},
}
