package shows

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/node/statefile"
	"github.com/sobel-market/livedge/internal/storage/catalog"
)

// Replicas tell each other their settings, so that those of one do not decide for the others.

// usedArchiveName is a file with the URL of the archive that the cluster has last been known to write to.
const usedArchiveName = "archive"

// storageSettings is what a node needs of a catalog. Release 5237dcef sends none, and so counts as needing everything.
type storageSettings struct {
	Archive   string        `json:"archive,omitempty"`
	Retention time.Duration `json:"retention"`
	// IsArchiveUsed is Service.isArchiveUsed.
	IsArchiveUsed bool `json:"archive_used,omitempty"`
}

func (s *Service) describeSettings() *storageSettings {
	return &storageSettings{s.env.Config.Archive, s.env.Config.Retention, s.isArchiveUsed.Load()}
}

// setPeerSettings takes the settings of the node called name, which may be nil.
func (s *Service) setPeerSettings(name string, settings *storageSettings) {
	if s.peerSettings.Store(name, settings); settings != nil && settings.IsArchiveUsed && settings.Archive == s.env.Config.Archive {
		s.markArchiveUsed()
	}
}

// replicaNeeds is the union of the settings of a channel's replicas.
type replicaNeeds struct {
	retention time.Duration
	// hasUnknown is true if a replica has not stated its settings.
	hasArchive, hasUnknown bool
}

func (s *Service) getNeeds(record *cluster.Channel) replicaNeeds {
	needs := replicaNeeds{retention: s.env.Config.Retention, hasArchive: s.archive != nil}
	for _, name := range record.Replicas {
		stored, _ := s.peerSettings.Load(name)
		if settings, _ := stored.(*storageSettings); settings != nil {
			needs.retention, needs.hasArchive = max(needs.retention, settings.Retention), needs.hasArchive || settings.Archive != ""
		} else if name != s.env.Self.Name {
			needs.hasUnknown = true
		}
	}
	return needs
}

// markArchiveUsed makes an archive that looks new an error from now on, also after a restart.
func (s *Service) markArchiveUsed() {
	if s.archive != nil && !s.isArchiveUsed.Swap(true) {
		s.archive.RequireExisting()
		// Without the file, the next start learns this from the catalogs and the peers.
		_ = statefile.WriteBytes(filepath.Join(s.getDirectory(), usedArchiveName), []byte(s.env.Config.Archive))
	}
}

// loadArchiveUse runs before the catalogs are loaded.
func (s *Service) loadArchiveUse() error {
	used, err := os.ReadFile(filepath.Join(s.getDirectory(), usedArchiveName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if s.hasOtherArchive = string(used) != s.env.Config.Archive; err == nil && !s.hasOtherArchive {
		s.markArchiveUsed()
	}
	return err
}

// inferArchiveUse takes a catalog with uploads as proof that the archive was used, unless the setting has changed since.
func (s *Service) inferArchiveUse(loaded *catalog.Catalog) {
	if !s.hasOtherArchive && !s.isArchiveUsed.Load() && slices.ContainsFunc(loaded.Shows, func(show *catalog.Show) bool {
		return show.IsArchived() || show.Timeline != nil && show.Timeline.Segments[0].ArchivedRevision > 0
	}) {
		s.markArchiveUsed()
	}
}
