package shows

import (
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/media"
)

// knownRecord is the last record of a channel that a replica has seen. It outlasts the registry's, which the next channel with the ID replaces.
type knownRecord struct {
	Generation uint32   `json:"generation"`
	Replicas   []string `json:"replicas"`
	// EarlierGenerations has the generation of each of the record's EarlierSets.
	EarlierGenerations []uint32 `json:"earlier_generations,omitempty"`
	// DeletedAt is zero if the record was not a tombstone.
	DeletedAt time.Time `json:"deleted_at,omitzero"`
	// Spares has the nodes that have become replicas after the deletion, in the order of their names.
	Spares []string `json:"spares,omitempty"`
}

func newKnownRecord(last cluster.ReplicaSet, earlierSets []cluster.ReplicaSet) knownRecord {
	known := knownRecord{Generation: last.Generation, Replicas: last.Replicas}
	for _, set := range earlierSets {
		known.EarlierGenerations = append(known.EarlierGenerations, set.Generation)
	}
	return known
}

// getRecord returns the channel's record. That of a deleted channel has only its generations, the replicas of the last one with their spares, and its deletion as EndedAt.
func (c *channel) getRecord() *cluster.Channel {
	record := c.service.env.Directory.GetChannelRecord(c.key.ID)
	if record.Revision > 0 && newChannelKey(&record) == c.key {
		if c.observeRecord(&record); !record.Deleted {
			return &record
		}
	}
	tombstone, known, deletion := &cluster.Channel{ID: c.key.ID, Deleted: true}, c.knownRecord.Load(), record.LastDeletion
	if deletion == nil || deletion.Generation < c.key.FirstGeneration {
		return tombstone
	}
	// deletion may be that of a later channel, so its generation says nothing about this one.
	tombstone.Generation, tombstone.Replicas, tombstone.EndedAt = c.key.FirstGeneration, deletion.Replicas, deletion.Time
	if known != nil {
		if tombstone.Generation, tombstone.Replicas = known.Generation, slices.Concat(known.Replicas, known.Spares); !known.DeletedAt.IsZero() {
			tombstone.EndedAt = known.DeletedAt
		}
		for _, generation := range known.EarlierGenerations {
			tombstone.EarlierSets = append(tombstone.EarlierSets, cluster.ReplicaSet{Generation: generation})
		}
	}
	return tombstone
}

// observeRecord takes a record or a tombstone of this channel from the directory.
func (c *channel) observeRecord(record *cluster.Channel) {
	seen := newKnownRecord(record.ReplicaSet, record.EarlierSets)
	if record.Deleted && record.LastDeletion != nil {
		seen.DeletedAt = record.LastDeletion.Time
	}
	if known := c.knownRecord.Load(); known == nil || known.Generation != seen.Generation || !known.DeletedAt.Equal(seen.DeletedAt) || !slices.Equal(known.Replicas, seen.Replicas) ||
		!slices.Equal(known.EarlierGenerations, seen.EarlierGenerations) {
		c.knownRecord.Store(&seen)
	}
}

// mergeKnownRecord takes that of a peer, which may be nil, if it is later.
func (c *channel) mergeKnownRecord(other *knownRecord) {
	if known := c.knownRecord.Load(); other != nil && (known == nil || known.DeletedAt.IsZero() && (!other.DeletedAt.IsZero() || other.Generation > known.Generation)) {
		if c.knownRecord.CompareAndSwap(known, other); known != nil {
			c.addSpares(known.Generation, known.Spares)
		}
	} else if other != nil {
		c.addSpares(other.Generation, other.Spares)
	}
}

// isOwnIndex reports whether index precedes the next channel with the ID.
func isOwnIndex(record *cluster.Channel, index uint64) bool {
	return media.GenerationOf(index) <= record.Generation
}

// findNextGenerationStart returns the first index of the generation of record that follows the one of index, or an index that fails isOwnIndex.
// Generations are not consecutive: a restore skips thousands.
func findNextGenerationStart(record *cluster.Channel, index uint64) uint64 {
	generation := media.GenerationOf(index)
	for _, set := range record.EarlierSets {
		if set.Generation > generation {
			return media.FirstIndex(set.Generation)
		}
	}
	return media.FirstIndex(max(record.Generation, generation+1))
}
