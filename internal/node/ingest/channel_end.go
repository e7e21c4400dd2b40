package ingest

import (
	"context"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/media"
)

// applyEnd ends the show if an operator has, also if the channel has been reopened since.
func (s *show) applyEnd(now time.Time) {
	record, _ := s.record.FindChannel()
	if !s.cutter.IsLive() && !s.cutter.HasPendingFrames() || !hasEndedSince(record, media.GetSessionStart(s.cutter.Session()), now) {
		return
	}
	s.cutter.Finish(true, now)
	// The watch of the directory can be late, and a further frame of the session would start the next show.
	for host := range s.worker.channel.connections {
		s.worker.channel.checkConnection(host, record)
	}
}

// clearFutureEnd removes an EndedAt from a clock that was ahead, which would end the running show once cluster time reaches it.
func (s *show) clearFutureEnd(now time.Time) {
	record, env := s.record.GetRecord(), s.service.env
	id, endedAt := record.ID, record.EndedAt
	if record.Ended || endedAt.Before(now.Add(maxNodeClockError)) || !s.cutter.IsLive() || !endedAt.After(media.GetSessionStart(s.cutter.Session())) || s.isClearingEnd.Swap(true) {
		return
	}
	go func() {
		defer s.isClearingEnd.Store(false)
		ctx, cancel := context.WithTimeout(context.Background(), registryTimeout)
		defer cancel()
		_, err := s.service.registry.UpdateChannel(ctx, id, func(channel *cluster.Channel) error {
			if !channel.Ended && channel.EndedAt.Equal(endedAt) {
				channel.EndedAt = time.Time{}
			}
			return nil
		})
		if err == nil {
			env.Logger.Warn("cleared the time of the channel's last end, which is in the future", "channel", id, "ended_at", endedAt)
			return
		}
		<-ctx.Done() // This limits the rate of retries.
	}()
}
