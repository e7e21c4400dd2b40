package ingest

import "github.com/sobel-market/livedge/internal/control/cluster"

// findReconnectURL returns the RTMP or RTMPS URL of the nearest regional node that is not draining, if this one is.
func (s *Service) findReconnectURL(channel string, isEncrypted bool) string {
	members := s.env.Directory.Members()
	if self, _ := members.FindNode(s.env.Self.Name); !self.Draining {
		return ""
	}
	for _, node := range members.ByDistance(cluster.RoleRegional, s.env.Self.Region, channel) {
		url := node.RTMPURL
		if isEncrypted {
			url = node.RTMPSURL
		}
		if url != "" && !node.Draining {
			return url
		}
	}
	return ""
}
