package launcher

import (
	"context"
	"net/http"
	"slices"
	"time"
)

const (
	// apiFallbackDelay is how long APIURL may take to answer before the other nodes are tried.
	apiFallbackDelay = time.Second
	apiProbeTimeout  = 5 * time.Second
)

// SelectRunningAPI replaces an APIURL that is of one node and does not answer with that of a node that does, if there is one.
func (d *Description) SelectRunningAPI(ctx context.Context) error {
	if !slices.ContainsFunc(d.Nodes, func(node Node) bool { return node.APIURL == d.APIURL }) {
		return nil
	}
	client, err := d.buildAPIClient()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, apiProbeTimeout)
	defer cancel()
	answered := make(chan string, len(d.Nodes))
	for _, node := range d.Nodes {
		if node.APIURL == "" {
			continue
		}
		delay := apiFallbackDelay
		if node.APIURL == d.APIURL {
			delay = 0
		}
		defer time.AfterFunc(delay, func() {
			if isAnswering(ctx, client, node.APIURL) {
				answered <- node.APIURL
			}
		}).Stop()
	}
	select {
	case d.APIURL = <-answered:
	case <-ctx.Done(): // The caller's request reports the cause.
	}
	return nil
}

// isAnswering reports whether url gives any HTTP response.
func isAnswering(ctx context.Context, client *http.Client, url string) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, url, nil)
	if err != nil {
		return false
	}
	response, err := client.Do(request)
	if err != nil {
		return false
	}
	response.Body.Close()
	return true
}
