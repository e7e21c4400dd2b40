package api

import (
	"cmp"
	"net/http"
	"time"

	"github.com/sobel-market/livedge/internal/control/api/httpjson"
	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/shows"
	"github.com/sobel-market/livedge/internal/storage/catalog"
	"github.com/sobel-market/livedge/internal/storage/replay"
)

type showResponse struct {
	ID    string    `json:"id"`
	Start time.Time `json:"start"`
	// End is nil while the show runs.
	End *time.Time `json:"end"`
	// ReplayURL and WatchURL are nil once the show has expired without an archive.
	ReplayURL      *string            `json:"replay_url"`
	WatchURL       *string            `json:"watch_url"`
	Archive        *archiveResponse   `json:"archive"`
	PeakViewers    int                `json:"peak_viewers"`
	ViewingSeconds int64              `json:"viewing_seconds"`
	Delay          *quantiles         `json:"delay_ms"`
	FirstFrame     *quantiles         `json:"first_frame_ms"`
	RungShares     map[string]float64 `json:"rung_shares"`
}

type archiveResponse struct {
	URL        string `json:"url"`
	IsComplete bool   `json:"complete"`
	GapCount   int    `json:"gap_count"`
}

type quantiles struct {
	P50 int64 `json:"p50"`
	P99 int64 `json:"p99"`
}

func newQuantiles(histogram catalog.Histogram) *quantiles {
	if len(histogram) == 0 {
		return nil
	}
	return &quantiles{histogram.GetQuantile(0.5).Milliseconds(), histogram.GetQuantile(0.99).Milliseconds()}
}

// findEdgeURL returns the base URL of the edge nearest to channel's region that is neither draining nor known to be silent.
func (s *Server) findEdgeURL(channel *cluster.Channel) string {
	edges := s.env.Directory.Members().ByDistance(cluster.RoleEdge, channel.Region, channel.ID)
	if len(edges) == 0 {
		return ""
	}
	chosen := edges[0]
	for _, edge := range edges {
		if !edge.Draining && !s.env.Transport.Peer(edge.Name).Silent {
			chosen = edge
			break
		}
	}
	return cmp.Or(chosen.PublicURL, chosen.HTTPURL, chosen.HTTPSURL)
}

func (s *Server) listShows(w http.ResponseWriter, r *http.Request) error {
	channel, err := s.findConfirmedChannel(r)
	if err != nil {
		return err
	}
	summaries, err := shows.List(r.Context(), s.env, channel)
	if err != nil {
		return err
	}
	responses, edgeURL := []showResponse{}, s.findEdgeURL(channel)
	for _, summary := range summaries {
		responses = append(responses, describeShow(channel.ID, &summary, edgeURL))
	}
	return httpjson.Write(w, http.StatusOK, map[string]any{"shows": responses})
}

func describeShow(channelID string, summary *shows.Summary, edgeURL string) showResponse {
	audience := &summary.Audience
	response := showResponse{
		ID: summary.ID, Start: summary.Start, PeakViewers: audience.PeakViewers, ViewingSeconds: audience.SumViewerSeconds(),
		Delay: newQuantiles(audience.Delays), FirstFrame: newQuantiles(audience.FirstFrames), RungShares: map[string]float64{},
	}
	if summary.HasEnded {
		response.End = new(summary.End)
	}
	if summary.HasReplay {
		response.ReplayURL = new(edgeURL + "/replay/" + channelID + "/" + summary.ID + "/" + replay.MultivariantName)
		response.WatchURL = new(edgeURL + "/watch/" + channelID + "?show=" + summary.ID)
	}
	if summary.ArchiveURL != "" {
		response.Archive = &archiveResponse{summary.ArchiveURL, summary.IsArchived(), summary.GapCount}
	}
	for rung, seconds := range audience.ViewerSeconds {
		name := media.Track(rung).String()
		if media.Track(rung) == media.TrackIndex {
			name = "hold"
		} else if !media.Track(rung).IsVideo() {
			name = "audio_only"
		}
		if seconds > 0 {
			response.RungShares[name] += float64(seconds) / float64(response.ViewingSeconds)
		}
	}
	return response
}
