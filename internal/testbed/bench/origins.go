package bench

import (
	"context"
	"encoding/json"
	"net/http"
	"sync"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/testbed/launcher"
)

// originPollInterval bounds the origin starts that a node takes with it when it stops.
const originPollInterval = 2 * time.Second

// OriginStarts counts the times that a node became a channel's origin during the measurement.
type OriginStarts struct {
	Total         int `json:"total"`
	MaxPerChannel int `json:"max_per_channel"`
}

// collectOriginStarts returns nil if no regional node answered.
func (c *coordinator) collectOriginStarts(ctx context.Context) (starts *OriginStarts) {
	client := &http.Client{Transport: &http.Transport{}, Timeout: originPollInterval}
	defer client.CloseIdleConnections()
	var mutex sync.Mutex
	var pollers sync.WaitGroup
	totals := map[string]int{}
	for _, node := range c.cluster.Nodes {
		if node.Role != cluster.RoleRegional {
			continue
		}
		pollers.Go(func() {
			var previous map[string]int
			for at := time.Duration(0); at < c.scenario.Duration+originPollInterval && c.sleepUntil(ctx, min(at, c.scenario.Duration)); at += originPollInterval {
				current := fetchOriginStarts(ctx, client, node)
				if current == nil {
					continue
				} else if previous != nil {
					mutex.Lock()
					starts = addOriginStarts(totals, previous, current)
					mutex.Unlock()
				}
				previous = current
			}
		})
	}
	pollers.Wait()
	return starts
}

// addOriginStarts adds one node's increase to totals, and summarizes them. A count that has fallen is that of a new process.
func addOriginStarts(totals, previous, current map[string]int) *OriginStarts {
	for channel, count := range current {
		if count >= previous[channel] {
			count -= previous[channel]
		}
		totals[channel] += count
	}
	starts := &OriginStarts{}
	for _, count := range totals {
		starts.Total, starts.MaxPerChannel = starts.Total+count, max(starts.MaxPerChannel, count)
	}
	return starts
}

// fetchOriginStarts returns the node's count for each channel, or nil if it does not answer.
func fetchOriginStarts(ctx context.Context, client *http.Client, node launcher.Node) (counts map[string]int) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, node.AdminURL+"/debug/origin-starts", nil)
	if err != nil {
		return nil
	}
	response, err := client.Do(request)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	if json.NewDecoder(response.Body).Decode(&counts) != nil {
		return nil
	}
	return counts
}
