package shows

import (
	"math"
	"slices"
	"sort"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/replication"
)

// Release 5237dcef keeps no list of a deleted channel's generations once its ID is used again. Only its catalog and its entries tell which they are.

// extendDeletedChannel gives the generation of stream to the latest earlier channel in known, if that has had it. It reports whether it has.
func (s *Service) extendDeletedChannel(stream replication.StreamID, replicas []string, known []*channel) bool {
	var owner *channel
	for _, c := range known {
		if c.key.ID == stream.Channel && c.key.FirstGeneration < stream.Generation && (owner == nil || c.key.FirstGeneration > owner.key.FirstGeneration) {
			owner = c
		}
	}
	if owner == nil {
		return false
	} else if seen := owner.knownRecord.Load(); seen != nil && !seen.DeletedAt.IsZero() {
		return false // The tombstone has listed every generation.
	}
	record := owner.getRecord()
	var isCataloged bool
	owner.update(func() { isCataloged = owner.catalog.NextIndex >= media.FirstIndex(stream.Generation) })
	if !isCataloged && !s.continuesDeletedSession(stream, record.Generation) {
		return false
	}
	last := record.ReplicaSet
	last.Generation, last.Replicas = stream.Generation, replicas
	owner.mergeKnownRecord(new(newKnownRecord(last, append(slices.Clip(record.EarlierSets), record.ReplicaSet))))
	return true
}

// continuesDeletedSession reports whether the first entry of stream has the session of the last entry of previousGeneration.
func (s *Service) continuesDeletedSession(stream replication.StreamID, previousGeneration uint32) bool {
	readSession := func(index uint64) uint64 {
		payload, _ := s.log.ReadDeleted(media.PartKey{Channel: stream.Channel, Index: index})
		record, err := media.DecodeIndexRecord(payload)
		if err != nil {
			return 0
		}
		return record.FindSession()
	}
	first := media.FirstIndex(previousGeneration)
	entryCount := sort.Search(math.MaxInt32, func(offset int) bool {
		return s.log.GetDeletedHash(media.PartKey{Channel: stream.Channel, Index: first + uint64(offset)}) == 0
	})
	session := readSession(media.FirstIndex(stream.Generation))
	return entryCount > 0 && session != 0 && session == readSession(first+uint64(entryCount)-1)
}
