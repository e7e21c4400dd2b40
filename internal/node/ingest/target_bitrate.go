package ingest

import (
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/publish"
)

// observeUplink takes each message of the current session, from either lane.
func (s *show) observeUplink(message publish.Message) {
	if s.host == nil {
		return
	}
	switch message := message.(type) {
	case *publish.Frame:
		if !message.Track.IsVideo() {
			s.host.advisor.AddAudio(message.Size)
		} else if !message.IsBacklog {
			s.host.advisor.AddHeader(message.Track, message.Number, message.Keyframe, s.batch.arrivedAt)
		}
	case *publish.Fragment:
		s.host.advisor.AddVideoData(message.Track, message.Number, message.Size, s.batch.arrivedAt)
	}
}

// adviseBitrate tells the host its target bitrate after a Start, and whenever that changes.
func (s *show) adviseBitrate() {
	if s.host == nil || s.host.start.Version < publish.Version {
		return
	}
	if s.origin.CountLiveRenditions() < media.MaxRenditions {
		s.host.advisor.ForgetHeaders()
	}
	if target := s.host.advisor.Update(time.Now()); target > 0 {
		s.host.send(publish.TargetBitrate{Bitrate: target}, 0)
	}
}
