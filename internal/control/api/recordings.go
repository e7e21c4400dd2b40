package api

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/control/api/httpjson"
	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/replica"
	"github.com/sobel-market/livedge/internal/node/shows"
	"github.com/sobel-market/livedge/internal/storage/recording"
)

// recordingWriteTimeout frees the export of a client that has stopped reading.
const recordingWriteTimeout = time.Minute

func readRecordingRange(r *http.Request, channel *cluster.Channel) (selection recording.Range, err error) {
	for name := range r.URL.Query() {
		if name != "from" && name != "to" && name != "rendition" && name != "absent_parts" {
			return recording.Range{}, httpjson.Errorf(http.StatusBadRequest, "parameter %.80q must be from, to, rendition or absent_parts", name)
		}
	}
	selection = recording.Range{Channel: channel.ID, Rendition: media.TrackVideo0}
	if selection.From, err = httpjson.ReadTime(r, "from"); err != nil {
		return selection, err
	}
	if selection.To, err = httpjson.ReadTime(r, "to"); err != nil {
		return selection, err
	}
	if !selection.To.IsZero() && !selection.From.Before(selection.To) {
		return selection, httpjson.Errorf(http.StatusBadRequest, "from %s must be before to %s", r.FormValue("from"), r.FormValue("to"))
	}
	if name := r.URL.Query().Get("rendition"); name != "" {
		selection.Rendition, err = parseSavedTrack("rendition", name)
	}
	return selection, err
}

// openStore returns the saved media of channel for one request.
func (s *Server) openStore(channel *cluster.Channel) recording.Store {
	if !s.archiveProbe.HasArchive(channel) {
		return s.parts
	}
	return shows.NewArchiveReader(s.env, channel, s.parts)
}

// exportRecording calls write with the export that r selects. It reports every error that can be known before the first byte.
func (s *Server) exportRecording(w http.ResponseWriter, r *http.Request, channel *cluster.Channel, write func(*versionedExport) error) error {
	selection, err := readRecordingRange(r, channel)
	if err != nil {
		return err
	}
	return s.runLimited(w, channel, func(saved recording.Store) error {
		export, err := s.planExport(r, channel, selection, saved)
		if err != nil {
			return err
		}
		return write(export)
	})
}

// runLimited runs work as one of the node's concurrent recordings.
func (s *Server) runLimited(w http.ResponseWriter, channel *cluster.Channel, work func(recording.Store) error) error {
	err := s.recordings.Run(s.openStore(channel), work)
	if errors.Is(err, recording.ErrBusy) {
		w.Header().Set("Retry-After", "5")
	}
	return addStatus(err)
}

// deadlineWriter fails a write that the client does not take within recordingWriteTimeout.
type deadlineWriter struct{ http.ResponseWriter }

func (w deadlineWriter) Write(data []byte) (size int, err error) {
	for chunk := range slices.Chunk(data, 64<<10) {
		if err := http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now().Add(recordingWriteTimeout)); err != nil {
			return size, err
		}
		written, err := w.ResponseWriter.Write(chunk)
		if size += written; err != nil {
			return size, err
		}
	}
	// An HTTP/2 stream is reset at its deadline, even between writes.
	return size, http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Time{})
}

func (s *Server) getRecording(w http.ResponseWriter, r *http.Request) error {
	channel, err := s.findConfirmedChannel(r)
	if err != nil {
		return err
	}
	return s.writeRecording(w, r, channel)
}

func (s *Server) getRecordingManifest(w http.ResponseWriter, r *http.Request) error {
	channel, err := s.findConfirmedChannel(r)
	if err != nil {
		return err
	}
	var manifest *recording.Manifest
	checksum := sha256.New()
	ctx, isProvisional := replica.WatchProvisional(r.Context())
	r = r.WithContext(ctx)
	err = s.exportRecording(w, r, channel, func(export *versionedExport) (err error) {
		if manifest, err = export.Write(r.Context(), checksum); err != nil {
			return err
		} else if export.store.IsIncomplete() {
			manifest.AbsentParts = export.store.GetVersion().String()
		}
		manifest.IsProvisional, err = s.finalizeExport(ctx, export)
		return err
	})
	if err != nil {
		return err
	}
	manifest.SHA256, manifest.IsProvisional = hex.EncodeToString(checksum.Sum(nil)), manifest.IsProvisional || isProvisional()
	return httpjson.Write(w, http.StatusOK, manifest)
}
