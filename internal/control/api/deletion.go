package api

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"sync"
	"time"

	"github.com/sobel-market/livedge/internal/control/api/httpjson"
	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/node/controller"
	"github.com/sobel-market/livedge/internal/node/ingest"
	"github.com/sobel-market/livedge/internal/node/registry"
)

// A tombstone stops replication. While the archive would lack frames that viewers have got,
// a deleted channel is therefore only marked as cluster.Channel.IsDeleting, and its replicas save them.

const (
	// lastFramesTimeout covers an election, and the save of overdue chunks that follows the end of a show by about 4 s.
	lastFramesTimeout = 15 * time.Second
	// The interval between two checks for those frames grows with the wait.
	minLastFramesInterval = 250 * time.Millisecond
	maxLastFramesInterval = 10 * time.Second
)

func (s *Server) deleteChannel(w http.ResponseWriter, r *http.Request) error {
	id := r.PathValue("id")
	if _, err := s.registry.GetRevision(r.Context()); err != nil {
		return err
	}
	hasUnsavedFrames := ingest.HasUnsavedFrames(r.Context(), s.env, id)
	if err := controller.ClearChannel(r.Context(), s.env, s.registry, id); err != nil {
		return err
	}
	err := s.changeChannel(w, r, "", s.enforceForViewers, func(channel *cluster.Channel) error {
		if channel.StreamKeyHash, channel.IsDeleting = "", hasUnsavedFrames; hasUnsavedFrames {
			// A node of an earlier release knows only these settings.
			return channelSettings{Ended: new(true), Private: new(true)}.applyTo(channel)
		}
		channel.Deleted = true
		s.recordDeletion(channel)
		return nil
	})
	// The 404 of a repeated request also tells the caller that the deletion is in force.
	if record := s.env.Directory.GetChannelRecord(id); errors.Is(err, registry.ErrUnknownChannel) && record.AppearsDeleted() {
		return cmp.Or(s.enforceForViewers(r.Context(), &record), err)
	}
	return err
}

func (s *Server) recordDeletion(channel *cluster.Channel) {
	channel.RecordingVersions = nil
	channel.LastDeletion = &cluster.Deletion{Generation: channel.Generation, Time: s.env.Transport.Now().UTC(), Replicas: channel.Replicas}
}

// completeDeletion returns once the channel called id is not marked as IsDeleting, or ctx ends. It writes the tombstone when the frames are saved.
func (s *Server) completeDeletion(ctx context.Context, id string) error {
	for startedAt := time.Now(); ; {
		pending := s.env.Directory.GetChannelRecord(id)
		if !pending.IsDeleting {
			return nil
		}
		if !ingest.HasUnsavedFrames(ctx, s.env, id) && ctx.Err() == nil {
			tombstone, err := s.registry.UpdateChannel(ctx, id, func(channel *cluster.Channel) error {
				if !channel.IsDeleting || channel.GetFirstGeneration() != pending.GetFirstGeneration() {
					return registry.ErrUnknownChannel // Another node has written the tombstone, and the ID is in use again.
				}
				channel.Deleted, channel.IsDeleting = true, false
				s.recordDeletion(channel)
				return nil
			})
			if err == nil {
				s.announceChannel(ctx, tombstone)
				return nil
			} else if !s.env.Directory.GetChannelRecord(id).IsDeleting {
				return nil
			}
		}
		select {
		case <-time.After(min(max(time.Since(startedAt)/4, minLastFramesInterval), maxLastFramesInterval)):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// waitForUnusedID is completeDeletion for a request that creates the channel called id.
func (s *Server) waitForUnusedID(ctx context.Context, id string) error {
	ctx, cancel := context.WithTimeout(ctx, lastFramesTimeout)
	defer cancel()
	if s.completeDeletion(ctx, id) != nil {
		return newDeletingError(id)
	}
	return nil
}

func newDeletingError(id string) error {
	return httpjson.Errorf(http.StatusServiceUnavailable,
		"the deleted channel %q may have frames that viewers got and that are not saved for the archive: repeat the request once its replicas run and have room, or use another id", id)
}

// CompleteDeletions runs completeDeletion for every channel that needs it, until ctx ends.
func (s *Server) CompleteDeletions(ctx context.Context) error {
	var workers sync.WaitGroup
	defer workers.Wait()
	var running sync.Map
	s.env.Directory.Watch(ctx, func(update cluster.Update) {
		for _, record := range update.Channels {
			if !record.IsDeleting {
				continue
			}
			key := [2]any{record.ID, record.GetFirstGeneration()}
			if _, isRunning := running.LoadOrStore(key, true); !isRunning {
				workers.Go(func() {
					defer running.Delete(key)
					_ = s.completeDeletion(ctx, record.ID) // Its only error is that of ctx.
				})
			}
		}
	})
	return nil
}
