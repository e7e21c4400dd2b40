package api

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/sobel-market/livedge/internal/control/api/httpjson"
	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/registry"
	"github.com/sobel-market/livedge/internal/node/replica"
	"github.com/sobel-market/livedge/internal/protocol/fmp4"
)

const (
	// partTimeout covers the confirmation of the channel and the read, within the 10 s that a request for a part may take.
	partTimeout = 9500 * time.Millisecond
	// confirmationRetryInterval follows a confirmation that has failed.
	confirmationRetryInterval = 200 * time.Millisecond
)

// waitForChannel repeats findChannel until the channel is confirmed or ctx ends. Stalled nodes may answer a later attempt.
func waitForChannel(ctx context.Context, findChannel func() (*cluster.Channel, error)) (*cluster.Channel, error) {
	for {
		channel, err := findChannel()
		if !errors.Is(err, registry.ErrUnavailable) {
			return channel, err
		}
		select {
		case <-time.After(confirmationRetryInterval):
		case <-ctx.Done():
			return nil, err
		}
	}
}

// parseSavedTrack accepts the names of the tracks that are saved.
func parseSavedTrack(parameter, name string) (media.Track, error) {
	track, err := media.ParseTrack(name)
	if err != nil || track != media.TrackAudio && !track.IsVideo() {
		return 0, httpjson.Errorf(http.StatusBadRequest, "%s %.80q must be audio or v0 to v%d", parameter, name, media.MaxRenditions-1)
	}
	return track, nil
}

func (s *Server) readPartKey(r *http.Request) (key media.PartKey, _ error) {
	channel, err := waitForChannel(r.Context(), func() (*cluster.Channel, error) { return s.findConfirmedChannel(r) })
	if err != nil {
		return key, err
	}
	if key.Track, err = parseSavedTrack("track", r.PathValue("track")); err != nil {
		return key, err
	}
	if key.Index, err = strconv.ParseUint(r.PathValue("index"), 10, 64); err != nil {
		return key, httpjson.Errorf(http.StatusBadRequest, "index %.80q must be a non-negative integer", r.PathValue("index"))
	}
	key.Channel = channel.ID
	return key, nil
}

func (s *Server) getPart(w http.ResponseWriter, r *http.Request) error {
	ctx, cancel := context.WithTimeout(r.Context(), partTimeout)
	defer cancel()
	r = r.WithContext(ctx)
	key, err := s.readPartKey(r)
	if err != nil {
		return err
	}
	if _, isBacklog := media.SplitPartIndex(key.Index); isBacklog {
		return s.getLateFrames(w, r, key)
	}
	readPart := s.parts.ReadPart
	if key.Track == media.TrackAudio {
		readPart = s.parts.ReadAudio
	}
	ctx, isProvisional := replica.WatchProvisional(ctx)
	payload, err := readPart(ctx, key)
	if err != nil {
		return describeReadError(key, err)
	}
	part, err := fmp4.EncodePart(key.Index, payload)
	if err == nil {
		writeFragments(w, part, isProvisional())
	}
	return err
}

// getLateFrames serves the frames of one track in a backlog record.
func (s *Server) getLateFrames(w http.ResponseWriter, r *http.Request, key media.PartKey) error {
	index, _ := media.SplitPartIndex(key.Index)
	ctx, isProvisional := replica.WatchProvisional(r.Context())
	payload, err := s.parts.ReadPart(ctx, media.PartKey{Channel: key.Channel, Track: media.GetBacklogTrack(key.Track), Index: index})
	var fragments []byte
	if err == nil && media.IsBacklogRecord(payload) {
		fragments, err = fmp4.EncodeBacklog(payload, key.Track)
	}
	if err == nil && len(fragments) == 0 {
		err = replica.ErrAbsent
	}
	if err != nil {
		return describeReadError(key, err)
	}
	writeFragments(w, fragments, isProvisional())
	return nil
}

func describeReadError(key media.PartKey, err error) error {
	if errors.Is(err, replica.ErrLost) {
		return httpjson.Errorf(http.StatusServiceUnavailable, "part %s may have been saved, and no replica has a copy", key)
	}
	return addStatus(fmt.Errorf("read part %s: %w", key, err))
}

func markProvisional(w http.ResponseWriter, isProvisional bool) {
	if isProvisional {
		w.Header().Set("Livedge-Provisional", "true")
	}
}

func writeFragments(w http.ResponseWriter, fragments []byte, isProvisional bool) {
	markProvisional(w, isProvisional)
	w.Header().Set("Content-Type", "video/iso.segment")
	w.Header().Set("Content-Length", strconv.Itoa(len(fragments)))
	_, _ = w.Write(fragments)
}
