package api

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/node/replica"
	"github.com/sobel-market/livedge/internal/storage/recording"
)

// maxSpoolDuration is how long a download waits for its length. Proxies give up on a response after about a minute.
const maxSpoolDuration = 20 * time.Second

// spoolingWriter writes a recording to file. If that has no room or deadline passes, it starts the response without a length.
type spoolingWriter struct {
	file *recording.SpooledFile
	// deadline is zero if the request needs the whole file first.
	deadline      time.Time
	startResponse func() io.Writer
	// response is nil until it has started.
	response io.Writer
}

func (w *spoolingWriter) Write(data []byte) (int, error) {
	if w.response == nil {
		if w.file != nil && (w.deadline.IsZero() || time.Now().Before(w.deadline)) {
			if size, err := w.file.Write(data); !errors.Is(err, recording.ErrSpoolFull) {
				return size, err
			}
		}
		if w.response = w.startResponse(); w.file != nil {
			_, err := io.Copy(w.response, w.file.NewReader())
			w.file.Release()
			if w.file = nil; err != nil {
				return 0, err
			}
		}
	}
	return w.response.Write(data)
}

// isFinalRange reports whether selection can get no more frames, and has not begun to expire.
func (s *Server) isFinalRange(selection recording.Range, backlogDelay time.Duration, now time.Time) bool {
	isWhole := s.env.Config.Archive != "" || now.Sub(selection.From) < s.env.Config.Retention-time.Minute
	return isWhole && isRangeOver(selection.To, backlogDelay, now)
}

func (s *Server) writeRecording(w http.ResponseWriter, r *http.Request, channel *cluster.Channel) error {
	selection, err := readRecordingRange(r, channel)
	if err != nil {
		return err
	}
	requestedAt := s.env.Transport.Now()
	setFields := func(isProvisional bool) {
		markProvisional(w, isProvisional)
		w.Header().Set("Content-Type", "video/mp4")
		w.Header().Set("Content-Disposition", `attachment; filename="`+channel.ID+`.mp4"`)
	}
	serveFile := func(file *recording.SpooledFile) {
		setFields(file.IsProvisional)
		s.downloads.serveFile(deadlineWriter{w}, r, file, s.isFinalRange(selection, file.BacklogDelay, requestedAt) && !file.IsProvisional)
	}
	// A request from the first byte on exports the range as it is now. Any other continues the last such file, while that is kept.
	key := fmt.Sprint(channel.ID, " ", channel.GetFirstGeneration(), " ", r.URL.Query().Encode())
	if isContinuation(r) {
		if file := s.spool.Find(key); file != nil {
			defer file.Release()
			return s.runLimited(w, channel, func(recording.Store) error { serveFile(file); return nil })
		}
	}
	ctx, isProvisional := replica.WatchProvisional(r.Context())
	return s.exportRecording(w, r.WithContext(ctx), channel, func(export *versionedExport) error {
		output := &spoolingWriter{startResponse: func() io.Writer {
			setFields(isProvisional() || export.lateMedia.IsPending)
			return &streamedDownload{Writer: deadlineWriter{w}, downloads: s.downloads, request: r, isFinal: func() bool {
				return s.isFinalRange(selection, export.BacklogDelay, requestedAt) && !isProvisional() && !export.store.IsIncomplete() && export.lateMedia == replica.LateMedia{}
			}}
		}}
		if r.Header.Get("Range") == "" && r.Method != http.MethodHead {
			output.deadline = time.Now().Add(maxSpoolDuration)
		}
		output.file, _ = s.spool.Create() // Without a file, the response has no length.
		defer func() {
			if output.file != nil {
				output.file.Release()
			}
		}()
		mayChange, err := false, export.WriteFile(ctx, output)
		if err == nil {
			mayChange, err = s.finalizeExport(ctx, export)
		}
		switch {
		case err != nil && output.response != nil:
			s.env.Logger.Warn("recording export failed", "channel", channel.ID, "error", err)
			// Break the connection, so that the client cannot mistake the file for a complete one.
			panic(http.ErrAbortHandler)
		case err != nil:
			return err
		case output.response == nil:
			output.file.IsProvisional, output.file.BacklogDelay = isProvisional() || mayChange, export.BacklogDelay
			output.file.Keep(key)
			serveFile(output.file)
		}
		return nil
	})
}
