package distribution

import (
	"cmp"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/sobel-market/livedge/internal/control/cluster"
)

const (
	// maxSiteDepth is the depth of a node that an owner's child feeds.
	maxSiteDepth = 2
	// bucketsPerEdgeNode is the least mean number of buckets that an edge node owns.
	bucketsPerEdgeNode = 4
	// detourRegionCount is the number of other regions that may feed a site.
	detourRegionCount = 2
	// maxSpreadDelay is the one-way delay that sharing a failover between them may add.
	maxSpreadDelay = 60 * time.Millisecond

	// maxOriginDetour is how much longer than the shortest a relay's round trip to the origin may be.
	maxOriginDetour = 70 * time.Millisecond
)

// candidate is a node that may feed a stream.
type candidate struct {
	name, region, site string
	// depth is the depth that the stream has in its site's tree if this node feeds it.
	depth uint8
	// isDetour is set if the channel then enters the region a second time, beside the copy of its relay or replica.
	isDetour bool
	// route sets peer, and position, which is the index in its candidates or -1 if the node has left them.
	peer     *peer
	position int
}

// router maps channels to nodes, from the directory alone. Every node computes
// the same order, and the first node in it that is alive does the job.
type router struct {
	tier      Tier
	self      cluster.Node
	directory *cluster.Directory

	mutex   sync.Mutex // guards the fields below
	members *cluster.Members
	// owners has the edge nodes of this site in their order for each bucket.
	owners      map[string][]cluster.Node
	bucketCount uint64
}

// listCandidates returns the nodes that may feed channel to this one. parent,
// unless empty, is a node of the site that the owner has named.
func (r *router) listCandidates(channel, parent string) []candidate {
	var replicas []string
	if record, found := r.directory.FindChannel(channel); found {
		replicas = getLiveReplicas(record)
	}
	return r.listCandidatesForReplicas(channel, parent, replicas)
}

func (r *router) listCandidatesForReplicas(channel, parent string, replicas []string) []candidate {
	members := r.directory.Members()
	if r.tier == TierRelay {
		return r.listReplicas(members, replicas)
	}
	relays := r.listRelays(members, channel, replicas)
	if len(relays) == 0 {
		return nil
	}
	var candidates []candidate
	if parent != "" && parent != r.self.Name {
		candidates = append(candidates, candidate{name: parent, region: r.self.Region, site: r.self.Site, depth: maxSiteDepth})
	}
	for _, node := range r.rankOwners(members, channel, relays[0].name) {
		if node.Name == r.self.Name {
			break
		}
		candidates = append(candidates, candidate{name: node.Name, region: node.Region, site: node.Site, depth: 1})
	}
	for position, relay := range relays {
		relay.isDetour = position > 0 && relays[0].region == r.self.Region
		candidates = append(candidates, relay)
	}
	return candidates
}

// getLiveReplicas returns the replicas that get the live parts of channel.
func getLiveReplicas(channel *cluster.Channel) []string {
	if len(channel.ProposedReplicas) > 0 {
		return channel.ProposedReplicas
	}
	return channel.Replicas
}

// listReplicas orders the replicas mostly by distance, since the nearest answers a cold
// join first. One in this region is preferred for good: replication has already
// brought the parts to it.
func (r *router) listReplicas(members *cluster.Members, replicas []string) (candidates []candidate) {
	for _, name := range replicas {
		node, _ := members.FindNode(name)
		candidates = append(candidates, candidate{name: name, region: node.Region, site: node.Site})
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int {
		return cmp.Compare(members.RoundTrip(r.self.Region, a.region), members.RoundTrip(r.self.Region, b.region))
	})
	// The loss of a follower costs its relays a keyframe interval of video, so the
	// first replica, which is normally the origin, moves ahead unless it is much farther.
	if position := slices.IndexFunc(candidates, func(c candidate) bool { return c.name == replicas[0] }); position > 0 {
		origin, target := candidates[position], 1
		extra := members.RoundTrip(r.self.Region, origin.region) - members.RoundTrip(r.self.Region, candidates[0].region)
		if candidates[0].region != r.self.Region && extra <= maxOriginDetour {
			target = 0
		}
		candidates = slices.Insert(slices.Delete(candidates, position, position+1), target, origin)
	}
	for position := 1; position < len(candidates); position++ {
		candidates[position].isDetour = candidates[0].region == r.self.Region && candidates[position].region != r.self.Region
	}
	return candidates
}

// listRelays returns two relays of this node's region and one of each of the
// nearest other regions. A draining node is listed only if all are draining.
func (r *router) listRelays(members *cluster.Members, channel string, replicas []string) []candidate {
	var relays, draining []candidate
	detourCount := 0
	for _, region := range members.RegionsByDistance(r.self.Region) {
		count := 2
		if region != r.self.Region {
			count = 1
		}
		for _, node := range rankRelays(members, region, channel, replicas, count) {
			relay := candidate{name: node.Name, region: region, site: node.Site}
			if node.Draining {
				draining = append(draining, relay)
				continue
			}
			if relays = append(relays, relay); region != r.self.Region {
				detourCount++
			}
		}
		if detourCount == detourRegionCount {
			break
		}
	}
	if len(relays) == 0 {
		return draining
	}
	if detourCount == detourRegionCount {
		r.spreadDetours(members, channel, relays[len(relays)-detourRegionCount:])
	}
	return relays
}

// spreadDetours puts the second of two detours first for half of the channels,
// unless it is much longer. The edges of a lost region would otherwise double
// the load of one neighbor, and start a cascade there.
func (r *router) spreadDetours(members *cluster.Members, channel string, detours []candidate) {
	extraDelay := (members.RoundTrip(r.self.Region, detours[1].region) - members.RoundTrip(r.self.Region, detours[0].region)) / 2
	if extraDelay <= maxSpreadDelay && xxhash.Sum64String("detour/"+channel)%2 == 1 {
		slices.Reverse(detours)
	}
}

// findHomeRelay returns the relay of channel among the regional nodes of one
// region: its replica there, if it has one.
func findHomeRelay(nodes []cluster.Node, channel string, replicas []string) string {
	for _, node := range nodes {
		if !node.Draining && slices.Contains(replicas, node.Name) {
			return node.Name
		}
	}
	if len(nodes) == 0 {
		return ""
	}
	return cluster.RankNodes(channel, nodes)[0].Name
}

// rankRelays returns the first count regional nodes for channel. Those after
// the first depend only on it, so an edge node needs few standby connections.
func rankRelays(members *cluster.Members, region, channel string, replicas []string, count int) []cluster.Node {
	nodes := members.InRegion(cluster.RoleRegional, region)
	home, found := members.FindNode(findHomeRelay(nodes, channel, replicas))
	if !found {
		return nil
	}
	if count == 1 {
		return []cluster.Node{home}
	}
	return moveToFront(cluster.RankNodes(home.Name, nodes), home.Name)[:min(count, len(nodes))]
}

func moveToFront(nodes []cluster.Node, name string) []cluster.Node {
	position := slices.IndexFunc(nodes, func(node cluster.Node) bool { return node.Name == name })
	front := nodes[position]
	copy(nodes[1:], nodes[:position])
	nodes[0] = front
	return nodes
}

// rankOwners returns the edge nodes of this site in their order for channel.
// Each relay's channels fall into a few buckets, and buckets, not channels, are
// assigned to edge nodes. So the connections between a site and its region grow
// with the sum of their node counts and not with the product.
func (r *router) rankOwners(members *cluster.Members, channel, relay string) []cluster.Node {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.members != members {
		r.members = members
		r.assignBuckets(members.InRegion(cluster.RoleRegional, r.self.Region), members.InSite(cluster.RoleEdge, r.self.Site))
	}
	// The high bits are independent of the choice of relay.
	bucket := formatBucket(relay, xxhash.Sum64String("bucket/"+channel)>>32%r.bucketCount)
	if owners, found := r.owners[bucket]; found {
		return owners
	}
	return cluster.RankNodes(bucket, members.InSite(cluster.RoleEdge, r.self.Site))
}

func formatBucket(relay string, number uint64) string {
	return relay + "/" + strconv.FormatUint(number, 10)
}

// assignBuckets is rendezvous hashing with bounded load: a bucket goes to the
// first node in its order that holds fewer than the mean, rounded up.
func (r *router) assignBuckets(relays, edges []cluster.Node) {
	// A power of two keeps the buckets when a node is added, most of the time.
	for r.bucketCount = 1; r.bucketCount*uint64(max(len(relays), 1)) < bucketsPerEdgeNode*uint64(len(edges)); {
		r.bucketCount *= 2
	}
	r.owners = map[string][]cluster.Node{}
	activeCount := len(slices.DeleteFunc(slices.Clone(edges), func(node cluster.Node) bool { return node.Draining }))
	if activeCount == 0 {
		return
	}
	limit := (len(relays)*int(r.bucketCount) + activeCount - 1) / activeCount
	loads := map[string]int{}
	for _, relay := range relays {
		for number := range r.bucketCount {
			bucket := formatBucket(relay.Name, number)
			ranked := cluster.RankNodes(bucket, edges)
			owner := ranked[slices.IndexFunc(ranked, func(node cluster.Node) bool { return loads[node.Name] < limit })].Name
			loads[owner]++
			r.owners[bucket] = moveToFront(ranked, owner)
		}
	}
}
