package registry

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/sobel-market/livedge/internal/control/cluster"
)

// ErrNotALog reports a file that does not start like a registry log.
var ErrNotALog = errors.New("the file is not a registry log")

// DecodeBackup returns the registry in content, which is a copy of a member's log. It includes the
// entries that the member did not know to be committed, because the leader may have confirmed them.
func DecodeBackup(content []byte) (cluster.Update, error) {
	if header := anyLogHeader.Find(content); header == nil {
		return cluster.Update{}, ErrNotALog
	} else if !bytes.Equal(header, []byte(logHeader)) {
		return cluster.Update{}, fmt.Errorf("the registry log has an unsupported format version %q, expected %q", header, logHeader)
	}
	decoded, err := decodeLog(content)
	if err != nil {
		return cluster.Update{}, err
	}
	image := decoded.getImage()
	switch {
	case image.GetIndex() == 0:
		return cluster.Update{}, errors.New("the registry log is damaged or truncated in its first record: use another copy")
	case decoded.validLength < len(content):
		return cluster.Update{}, fmt.Errorf("the registry log is damaged or truncated at byte %d of %d: use another copy, or give up the later changes with \"head -c %[1]d\"",
			decoded.validLength, len(content))
	case image.GetIndex() == initialIndex:
		return cluster.Update{}, errors.New("the registry log is from a member that has not joined a registry, and has no channels: use that of the leader")
	}
	image.Commit = image.Index
	replayed, err := replayLog(image)
	if err != nil {
		return cluster.Update{}, err
	}
	return replayed.committed, nil
}

// EncodeRestoredLog returns the content of RestoredLogName for state, which is a whole registry.
func EncodeRestoredLog(state cluster.Update) ([]byte, error) {
	// The restored cluster is a new Raft group, in which each member has the ID of its name.
	state.Settings = slices.DeleteFunc(slices.Clone(state.Settings), func(setting cluster.Setting) bool { return setting.Key == incarnationsKey })
	image, err := newImage(state)
	if err != nil {
		return nil, err
	}
	image.Context = []byte(anyOwnerMark)
	return appendRecord([]byte(logHeader), image)
}
