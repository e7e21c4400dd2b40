package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/control/api/httpjson"
	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/network/transport"
	"github.com/sobel-market/livedge/internal/node/replica"
	"github.com/sobel-market/livedge/internal/node/shows"
	"github.com/sobel-market/livedge/internal/storage/recording"
)

// A lost node can return with frames at any time. So the first export of a range that is over, and that
// may lack such frames, stores its recording.Version in the channel's record. Later exports repeat it.
// An archive gets a copy, and so has the versions for which the record has no room, or that a restore has dropped.

const (
	// maxVersionBytes bounds the stored versions of a channel, whose record every regional node holds.
	maxVersionBytes = 32 << 10
	// versionOverhead is about the size of a cluster.RecordingVersion without its AbsentParts.
	versionOverhead = 120
	// versionWriteTimeout is how long an export waits for the registry, and versionArchiveTimeout for the archive.
	versionWriteTimeout   = 3 * time.Second
	versionArchiveTimeout = 2 * time.Second
	// noAbsentParts is the value of the parameter absent_parts that selects all that is saved.
	noAbsentParts = "none"
)

var (
	errTooManyVersions = errors.New("the channel's record has no room for the version of a recording")
	errOtherVersion    = httpjson.Errorf(http.StatusServiceUnavailable, "the recording has changed during its export, and another request has made the other version final")
)

// versionedExport is the export of one request.
type versionedExport struct {
	*recording.Export
	store   *recording.RepeatableStore
	channel *cluster.Channel
	// key has the range, and no AbsentParts.
	key cluster.RecordingVersion
	// isRepeated is true if the request or the channel's record has selected the version.
	isRepeated  bool
	requestedAt time.Time
	// isOver is true if no host can add frames to the range, other than by another show in a range without an end.
	isOver bool
	// outdatedVersion is the stored version of a range without an end that has got later media, or "".
	outdatedVersion string
	// lateMedia is from before the export's parts were read, and its entries unless the range has no end.
	lateMedia replica.LateMedia
}

func hasSameRange(a, b cluster.RecordingVersion) bool {
	return a.From.Equal(b.From) && a.To.Equal(b.To) && a.Rendition == b.Rendition
}

// findStoredVersion returns the AbsentParts that channel has for the range of key, or "".
func findStoredVersion(channel *cluster.Channel, key cluster.RecordingVersion) string {
	for _, stored := range channel.RecordingVersions {
		if hasSameRange(stored, key) {
			return stored.AbsentParts
		}
	}
	return ""
}

// findFinalVersion is findStoredVersion with the archive.
func (s *Server) findFinalVersion(ctx context.Context, channel *cluster.Channel, key cluster.RecordingVersion) (string, error) {
	isRecordComplete := len(channel.RecordingVersions) == 0 && s.env.Directory.Members().ClusterID == 0
	if stored := findStoredVersion(channel, key); stored != "" || isRecordComplete || !s.archiveProbe.HasArchive(channel) {
		return stored, nil
	}
	ctx, cancel := context.WithTimeout(ctx, versionArchiveTimeout)
	defer cancel()
	stored, err := shows.FindRecordingVersion(ctx, s.env, channel, key)
	return stored, transport.IgnoreUnknownMethod(err)
}

func (s *Server) archiveVersion(ctx context.Context, channel *cluster.Channel, version cluster.RecordingVersion) error {
	ctx, cancel := context.WithTimeout(ctx, versionArchiveTimeout)
	defer cancel()
	return shows.PutRecordingVersion(ctx, s.env, channel, version)
}

// planExport reads the index of the version of selection that r asks for.
func (s *Server) planExport(r *http.Request, channel *cluster.Channel, selection recording.Range, saved recording.Store) (_ *versionedExport, err error) {
	export := &versionedExport{channel: channel, requestedAt: s.env.Transport.Now()}
	export.key = cluster.RecordingVersion{From: selection.From.UTC(), To: selection.To.UTC(), Rendition: selection.Rendition.String()}
	requested := r.URL.Query().Get("absent_parts")
	text, lookupErr := cmp.Or(requested, findStoredVersion(channel, export.key)), error(nil)
	if text == "" && (selection.To.IsZero() || isRangeOver(selection.To, 0, export.requestedAt)) {
		text, lookupErr = s.findFinalVersion(r.Context(), channel, export.key)
	}
	err = s.planVersion(r.Context(), export, selection, saved, text)
	if requested == "" && selection.To.IsZero() && export.store != nil && export.store.GetLogEnd().HasLaterMedia {
		export.outdatedVersion = text
		err = s.planVersion(r.Context(), export, selection, saved, "")
	}
	if lookupErr != nil && export.isOver {
		// The archive may have another version, so this one is provisional.
		export.lateMedia.IsPending = true
	}
	return export, err
}

// planVersion plans export for text, which is a value of absent_parts, or "" for a version that may become final.
func (s *Server) planVersion(ctx context.Context, export *versionedExport, selection recording.Range, saved recording.Store, text string) (err error) {
	var version recording.Version
	if export.isRepeated = text != ""; text != noAbsentParts {
		if version, err = recording.ParseVersion(text); err != nil {
			return httpjson.Errorf(http.StatusBadRequest, "absent_parts must be %s or a value from recording.json: %v", noAbsentParts, err)
		}
	}
	if !export.isRepeated && isRangeOver(selection.To, 0, export.requestedAt) {
		export.lateMedia = s.parts.FindLateMedia(ctx, export.channel, selection.From, selection.To)
	}
	export.store = recording.NewRepeatableStore(saved, version)
	if export.Export, err = recording.Plan(ctx, export.store, selection); err != nil || export.isRepeated {
		return err
	}
	export.isOver = isRangeOver(selection.To, export.BacklogDelay, export.requestedAt)
	if end := export.store.GetLogEnd(); selection.To.IsZero() && end.EndsShow && isRangeOver(end.MediaEnd, end.BacklogDelay, export.requestedAt) {
		export.isOver, export.lateMedia = true, s.parts.FindLateMedia(ctx, export.channel, selection.From, end.MediaEnd)
	}
	return nil
}

// isRangeOver reports whether no host can add frames to the range that ends at to.
func isRangeOver(to time.Time, backlogDelay time.Duration, now time.Time) bool {
	return !to.IsZero() && now.Sub(to) > media.BacklogReach+backlogDelay
}

// finalizeExport takes an export that is completely written. It reports whether the file may change although its range is over.
func (s *Server) finalizeExport(ctx context.Context, export *versionedExport) (mayChange bool, _ error) {
	if !export.isOver {
		return false, nil
	} else if export.lateMedia.IsPending {
		return true, nil
	}
	version := export.key
	version.AbsentParts = export.store.GetVersion().String()
	// The export may have brought the directory up to date.
	stored, err := s.findFinalVersion(ctx, new(s.env.Directory.GetChannelRecord(export.channel.ID)), version)
	if stored != "" && stored != version.AbsentParts && stored != export.outdatedVersion {
		return false, errOtherVersion
	} else if err == nil && (export.lateMedia.IsUnknown || export.store.IsIncomplete()) {
		err = s.storeVersion(ctx, export, version)
	}
	if errors.Is(err, errOtherVersion) {
		return false, err
	} else if err != nil {
		s.env.Logger.Warn("the version of a recording is not stored", "channel", export.channel.ID, "error", err)
	}
	return err != nil, nil
}

// storeVersion makes version final in the registry, which drops no version before the archive has it.
func (s *Server) storeVersion(ctx context.Context, export *versionedExport, version cluster.RecordingVersion) error {
	writeContext, cancel := context.WithTimeout(ctx, versionWriteTimeout)
	defer cancel()
	_, err := s.registry.UpdateChannel(writeContext, export.channel.ID, func(channel *cluster.Channel) error {
		if channel.GetFirstGeneration() != export.channel.GetFirstGeneration() {
			return fmt.Errorf("channel %q has been deleted and created again", channel.ID)
		}
		earlierVersions := channel.RecordingVersions
		err := s.addVersion(channel, version, export.outdatedVersion)
		for _, earlier := range earlierVersions {
			if err == nil && findStoredVersion(channel, earlier) == "" && s.archiveProbe.HasArchive(channel) {
				err = s.archiveVersion(writeContext, channel, earlier)
			}
		}
		return err
	})
	if err != nil || !s.archiveProbe.HasArchive(export.channel) {
		return err
	} else if err := s.archiveVersion(ctx, export.channel, version); err != nil {
		s.env.Logger.Warn("the version of a recording is only in the registry", "channel", export.channel.ID, "error", err)
	}
	return nil
}

// addVersion adds version to channel, in place of one with the AbsentParts outdated. To make
// room, it removes the oldest ones if the channel has an archive, and otherwise those whose media has expired.
func (s *Server) addVersion(channel *cluster.Channel, version cluster.RecordingVersion, outdated string) error {
	if stored := findStoredVersion(channel, version); stored == version.AbsentParts {
		return nil
	} else if stored != "" && stored != outdated {
		return errOtherVersion
	}
	versions := append(slices.DeleteFunc(slices.Clone(channel.RecordingVersions), func(stored cluster.RecordingVersion) bool { return hasSameRange(stored, version) }), version)
	hasArchive := s.archiveProbe.HasArchive(channel)
	if measureVersions(versions) > maxVersionBytes && !hasArchive {
		cutoff := s.env.Transport.Now().Add(-s.env.Config.Retention - media.BacklogReach)
		versions = slices.DeleteFunc(versions, func(stored cluster.RecordingVersion) bool { return !stored.To.IsZero() && stored.To.Before(cutoff) })
	}
	for measureVersions(versions) > maxVersionBytes && len(versions) > 1 && hasArchive {
		versions = versions[1:]
	}
	if channel.RecordingVersions = versions; measureVersions(versions) > maxVersionBytes {
		return errTooManyVersions
	}
	return nil
}

func measureVersions(versions []cluster.RecordingVersion) (size int) {
	for _, version := range versions {
		size += versionOverhead + len(version.AbsentParts)
	}
	return size
}
