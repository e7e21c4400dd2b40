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
// Any majority of the replicas includes one that holds each released chunk, so a majority without such chunks settles
// it. If no majority answers, any replica may have some. A removed node has none, and one of an earlier release cannot tell.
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
	answerCounts := map[bool]int{}
	for range replicas {
		if reply := <-responses; reply.err == nil {
			if answerCounts[reply.hasFrames]++; answerCounts[reply.hasFrames] > len(replicas)/2 {
				return reply.hasFrames
			}
		}
	}
	return answerCounts[true] > 0 || env.Config.Archive != ""
}

// serveHasUnsavedFrames also answers true for a running show, which may release further chunks.
func (s *Service) serveHasUnsavedFrames(_ context.Context, _, channel string) (bool, error) {
	if s.env.Config.Archive == "" {
		return false, nil
	}
	log := s.replicas.GetLogStatus(channel)
	return log.Last != nil && !log.Last.EndOfShow && !log.IsClosed || s.replicas.HasUnsettledChunks(channel), nil
}
