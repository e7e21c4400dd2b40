package shows

import (
	"context"
	"encoding/json"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/node/service"
)

// methodFindReplacement takes a replacementRequest, and returns a time.Time.
const methodFindReplacement = "shows.find_replacement.v1"

type replacementRequest struct {
	channelKey
	Session uint64 `json:"session"`
	// IsArchiveOnly asks only for a successor from before the last restore.
	IsArchiveOnly bool `json:"archive_only,omitempty"`
}

// FindReplacementTime is catalog.Catalog.FindReplacementTime for every entry of record that was saved before the call.
func FindReplacementTime(ctx context.Context, env *service.Environment, record *cluster.Channel, session uint64) (time.Time, error) {
	return requestReplacementTime(ctx, env, record, replacementRequest{newChannelKey(record), session, false})
}

// HasArchivedSuccessor reports whether the archive has a session that replaced session before the last restore.
func HasArchivedSuccessor(ctx context.Context, env *service.Environment, record *cluster.Channel, session uint64) (bool, error) {
	replacedAt, err := requestReplacementTime(ctx, env, record, replacementRequest{newChannelKey(record), session, true})
	return !replacedAt.IsZero(), err
}

func requestReplacementTime(ctx context.Context, env *service.Environment, record *cluster.Channel, request replacementRequest) (replacedAt time.Time, _ error) {
	response, err := callReplicas(ctx, newEnvironment(env), record, methodFindReplacement, request)
	if err == nil {
		err = json.Unmarshal(response, &replacedAt)
	}
	return replacedAt, err
}

// handleFindReplacement does not use serveChannel, because a host's backlog must not wait for the archive, unless its session precedes a restore.
func (s *Service) handleFindReplacement(ctx context.Context, request replacementRequest) ([]byte, error) {
	c, err := s.findReplicatedChannel(request.channelKey)
	var replacedAt time.Time
	if err == nil && !request.IsArchiveOnly {
		replacedAt, err = c.findCatalogedReplacement(ctx, request.Session)
	}
	if err == nil {
		replacedAt, err = c.addArchivedSuccessor(ctx, request.Session, replacedAt)
	}
	if err != nil {
		return nil, err
	}
	return json.Marshal(replacedAt)
}

func (c *channel) findCatalogedReplacement(ctx context.Context, session uint64) (time.Time, error) {
	if err := c.advance(ctx, true); err != nil {
		return time.Time{}, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.catalog.IsPartial {
		return time.Time{}, errPartialCatalog
	}
	return c.catalog.FindReplacementTime(session), nil
}
