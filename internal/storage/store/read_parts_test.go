package store

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/replication"
)

func (s *runningStore) locateParts(writes []replication.Write) (refs []PartRef) {
	for _, write := range writes {
		ref, found := s.Locate(write.Stream.Key(write.Slot))
		require.True(s.test, found)
		refs = append(refs, ref)
	}
	return refs
}

func listRecords(writes []replication.Write) (records []replication.Record) {
	for _, write := range writes {
		records = append(records, write.Record)
	}
	return records
}

func TestPartReaderReadsPartsOfAnySizeFromBothLogsAndManySegments(t *testing.T) {
	options := buildOptions(t.TempDir())
	var selected []replication.Write
	for run := range 3 {
		s := startStore(t, options)
		for offset := range 12 {
			write := buildWrite(media.Track(offset%4), 12*run+offset)
			write.Payload = bytes.Repeat(write.Payload, 1+offset%5*offset*offset)
			write.Size, write.Hash = len(write.Payload), media.HashPayload(write.Payload)
			if s.commit(write); offset%3 != run {
				selected = append([]replication.Write{write}, selected...)
			}
		}
		records, suspects := new(PartReader).Read(s.locateParts(selected))
		require.Empty(t, suspects)
		require.ElementsMatch(t, listRecords(selected), records)
		s.stop()
	}
}

func TestPartReaderReturnsTheContentAtTheTimeOfLocate(t *testing.T) {
	s, first := startStore(t, buildOptions(t.TempDir())), buildWrite(media.TrackVideo0, 0)
	s.commit(first)
	refs, second := s.locateParts([]replication.Write{first}), buildWrite(media.TrackVideo0, 1)
	second.Slot = first.Slot
	s.commit(second)
	records, _ := new(PartReader).Read(refs)
	require.Equal(t, []replication.Record{first.Record}, records)
}

func TestPartReaderReportsCorruptTruncatedAndExpiredParts(t *testing.T) {
	options := buildOptions(t.TempDir())
	s, writes := startStore(t, options), []replication.Write{buildWrite(media.TrackVideo0, 0), buildWrite(media.TrackVideo0, 1), buildWrite(media.TrackVideo0, 2)}
	s.commit(writes...)
	s.stop()
	s = startStore(t, options)
	paths, err := filepath.Glob(filepath.Join(options.Directory, "media-*.log"))
	require.NoError(t, err)
	content, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	content[bytes.Index(content, writes[0].Payload)]++
	require.NoError(t, os.WriteFile(paths[0], content[:bytes.Index(content, writes[2].Payload)+1], 0o600))

	refs := s.locateParts(writes)
	records, suspects := new(PartReader).Read(refs)
	require.Equal(t, listRecords(writes[1:2]), records)
	require.Equal(t, []media.PartKey{testStream.Key(writes[0].Slot), testStream.Key(writes[2].Slot)}, suspects)

	require.NoError(t, s.Expire(2000))
	records, suspects = new(PartReader).Read(refs)
	require.Empty(t, records)
	require.Len(t, suspects, len(writes))
}
