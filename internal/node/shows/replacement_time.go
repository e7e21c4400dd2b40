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
}

// FindReplacementTime is catalog.Catalog.FindReplacementTime for every entry of record that was saved before the call.
func FindReplacementTime(ctx context.Context, env *service.Environment, record *cluster.Channel, session uint64) (replacedAt time.Time, _ error) {
	response, err := callReplicas(ctx, newEnvironment(env), record, methodFindReplacement, replacementRequest{newChannelKey(record), session})
	if err == nil {
		err = json.Unmarshal(response, &replacedAt)
	}
	return replacedAt, err
}

// handleFindReplacement does not use serveChannel, because a host's backlog must not wait for the archive.
func (s *Service) handleFindReplacement(ctx context.Context, request replacementRequest) ([]byte, error) {
	c, err := s.findReplicatedChannel(request.channelKey)
	if err == nil {
		err = c.advance(ctx, true)
	}
	if err != nil {
		return nil, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.catalog.IsPartial {
		return nil, errPartialCatalog
	}
	return json.Marshal(c.catalog.FindReplacementTime(request.Session))
}
