package provision

import (
	"cmp"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/config"
)

// selectRetentions returns the retention of each node: that of its existing configuration, or for a
// new node the longest of the regional nodes, so that it deletes no history that it takes over.
func selectRetentions(options Options, configs map[string]*keptConfig) map[string]time.Duration {
	retentions := map[string]time.Duration{}
	var longest time.Duration
	for _, node := range options.Nodes {
		if kept := configs[node.Name]; kept != nil {
			if retentions[node.Name] = kept.settings.Retention; node.Role == cluster.RoleRegional {
				longest = max(longest, kept.settings.Retention)
			}
		}
	}
	for _, node := range options.Nodes {
		retentions[node.Name] = cmp.Or(retentions[node.Name], longest, config.Default().Retention)
	}
	return retentions
}
