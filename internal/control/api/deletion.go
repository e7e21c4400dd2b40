package api

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/sobel-market/livedge/internal/control/api/httpjson"
	"github.com/sobel-market/livedge/internal/node/ingest"
	"github.com/sobel-market/livedge/internal/node/registry"
)

const (
	// lastFramesTimeout covers an election, and the save of overdue chunks that follows the end of a show by about 4 s.
	lastFramesTimeout      = 15 * time.Second
	lastFramesPollInterval = 100 * time.Millisecond
)

// saveFramesBeforeDeletion ends the channel called id if its archive would lack frames that viewers have got, and waits until those are saved.
// Full disks can prevent that for long, so after lastFramesTimeout it withdraws the channel's replays from the public.
func (s *Server) saveFramesBeforeDeletion(ctx context.Context, id string) error {
	if !ingest.HasUnsavedFrames(ctx, s.env, id) {
		return nil
	}
	if _, err := s.commitChange(ctx, id, s.enforceForHosts, channelSettings{Ended: new(true)}.applyTo); errors.Is(err, registry.ErrUnknownChannel) {
		return nil // Another request has deleted it.
	} else if err != nil {
		return err
	}
	for deadline := time.Now().Add(lastFramesTimeout); ingest.HasUnsavedFrames(ctx, s.env, id); time.Sleep(lastFramesPollInterval) {
		if time.Now().After(deadline) {
			if _, err := s.commitChange(ctx, id, s.enforceForViewers, channelSettings{Private: new(true)}.applyTo); err != nil {
				return err
			}
			return httpjson.Errorf(http.StatusServiceUnavailable,
				"channel %s is ended and private, but not deleted: frames that viewers got are not saved for the archive after %s, so repeat the request", id, lastFramesTimeout)
		}
	}
	return ctx.Err()
}
