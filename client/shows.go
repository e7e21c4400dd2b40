package client

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"
)

// Show is one broadcast of a channel, with the figures of its live audience.
type Show struct {
	ID    string    `json:"id"`
	Start time.Time `json:"start"`
	// End is zero while the show runs.
	End time.Time `json:"end"`
	// ReplayURL is an HLS playlist, and WatchURL a page that plays it. Both are empty once the show has expired without an archive.
	ReplayURL string `json:"replay_url"`
	WatchURL  string `json:"watch_url"`
	// Archive is nil if the cluster has none.
	Archive        *ShowArchive `json:"archive"`
	PeakViewers    int          `json:"peak_viewers"`
	ViewingSeconds int64        `json:"viewing_seconds"`
	// Delay and FirstFrame are nil if no player has reported them.
	Delay      *Quantiles `json:"delay_ms"`
	FirstFrame *Quantiles `json:"first_frame_ms"`
	// RungShares divides ViewingSeconds among v0 to v4, audio_only and hold.
	RungShares map[string]float64 `json:"rung_shares"`
}

// ShowArchive is the state of a show in the archive.
type ShowArchive struct {
	URL        string `json:"url"`
	IsComplete bool   `json:"complete"`
	GapCount   int    `json:"gap_count"`
}

// Quantiles are in milliseconds.
type Quantiles struct {
	P50 int64 `json:"p50"`
	P99 int64 `json:"p99"`
}

// API calls the management API.
type API struct {
	// URL is the api_url of any node, and Token an API token.
	URL, Token string
	// HTTPClient defaults to http.DefaultClient.
	HTTPClient *http.Client
}

// ListShows returns the shows of channel, newest first.
func (a API) ListShows(ctx context.Context, channel string) ([]Show, error) {
	body, err := fetchBody(ctx, a.HTTPClient, strings.TrimSuffix(a.URL, "/")+"/v1/channels/"+url.PathEscape(channel)+"/shows", a.Token)
	var list struct{ Shows []Show }
	if err == nil {
		err = json.Unmarshal(body, &list)
	}
	if err != nil {
		return nil, fmt.Errorf("list the shows of channel %s: %w", channel, err)
	}
	return list.Shows, nil
}

// FetchThumbnail returns a recent picture of channel's live show as JPEG, from the edge at edgeURL.
// token is the playback token of a private channel, and httpClient may be nil.
func FetchThumbnail(ctx context.Context, httpClient *http.Client, edgeURL, channel, token string) ([]byte, error) {
	picture, err := fetchBody(ctx, httpClient, strings.TrimSuffix(edgeURL, "/")+"/live/"+url.PathEscape(channel)+"/thumbnail.jpg", token)
	if err != nil {
		return nil, fmt.Errorf("fetch the thumbnail of channel %s: %w", channel, err)
	}
	return picture, nil
}

// HTTPError is a response whose status is not 200.
type HTTPError struct {
	Status int
	Body   string
}

func (e *HTTPError) Error() string { return fmt.Sprintf("status %d: %.300s", e.Status, e.Body) }

func fetchBody(ctx context.Context, httpClient *http.Client, location, token string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, location, nil)
	if err != nil {
		return nil, err
	}
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := cmp.Or(httpClient, http.DefaultClient).Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		return nil, &HTTPError{response.StatusCode, strings.TrimSpace(string(body))}
	}
	return body, err
}
