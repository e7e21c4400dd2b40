package ingest

import (
	"context"
	"time"

	"github.com/sobel-market/livedge/internal/network/transport"
	"github.com/sobel-market/livedge/internal/node/service"
)

const (
	methodHasUnsavedFrames = "ingest.HasUnsavedFrames"
	unsavedFramesTimeout   = 2 * time.Second
)

// HasUnsavedFrames reports whether deleting channel now could keep frames that viewers have got out of the archive.
// A deletion stops replication, so the archive gets only what is in saved parts by then.
//
// A spare or a new disk gets no chunk log, so one replica can have the only copy of a released chunk, and a silent
// one may have some. A removed node has none, and one of an earlier release cannot tell.
func HasUnsavedFrames(ctx context.Context, env *service.Environment, channel string) bool {
	record, found := env.Directory.FindChannel(channel)
	if !found {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, unsavedFramesTimeout)
	defer cancel()
	type response struct {
		hasFrames bool
		err       error
	}
	replicas := listVoters(record)
	responses := make(chan response, len(replicas))
	for _, name := range replicas {
		go func() {
			if env.Directory.Members().IsRemoved(name) {
				responses <- response{}
				return
			}
			hasFrames, err := transport.Call[string, bool](ctx, env.Transport, name, methodHasUnsavedFrames, channel)
			responses <- response{hasFrames, transport.IgnoreUnknownMethod(err)}
		}()
	}
	for range replicas {
		if reply := <-responses; reply.hasFrames || reply.err != nil && env.Config.Archive != "" {
			return true
		}
	}
	return false
}

// serveHasUnsavedFrames also answers true for a running show, which may release further chunks.
func (s *Service) serveHasUnsavedFrames(_ context.Context, _, channel string) (bool, error) {
	if s.env.Config.Archive == "" {
		return false, nil
	}
	log := s.replicas.GetLogStatus(channel)
	return log.Last != nil && !log.Last.EndOfShow && !log.IsClosed || s.replicas.HasUnsettledChunks(channel), nil
}
