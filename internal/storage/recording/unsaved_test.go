package recording

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/replica"
)

const unsavedIndex = 7

// sealedStore returns the video at unsavedIndex with replica.ErrUnsaved.
type sealedStore struct{ *memoryStore }

func (s sealedStore) ReadPart(ctx context.Context, key media.PartKey) ([]byte, error) {
	payload, err := s.memoryStore.ReadPart(ctx, key)
	if err == nil && key.Index == unsavedIndex {
		err = replica.ErrUnsaved
	}
	return payload, err
}

func TestUnsavedPartIsInTheFileAndNotInTheManifest(t *testing.T) {
	store := newMemoryStore(t)
	expected, actual := writeManifest(t, store), writeManifest(t, sealedStore{store})
	require.Equal(t, expected.SHA256, actual.SHA256)
	require.Equal(t, slices.DeleteFunc(expected.Parts, func(part Part) bool { return part.Index == unsavedIndex && part.Track.IsVideo() }), actual.Parts)
}
