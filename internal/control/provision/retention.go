package provision

import (
	"cmp"
	"errors"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/config"
)

// selectRetentions returns the retention of each node: that of its existing configuration, or for a
// new node the longest of the regional nodes, so that it deletes no history that it takes over.
func selectRetentions(options Options) (map[string]time.Duration, error) {
	retentions := map[string]time.Duration{}
	var longest time.Duration
	for _, node := range options.Nodes {
		settings := config.Default()
		if err := config.DecodeFile(filepath.Join(options.Directory, nodesDirectory, node.Name, configFile), &settings); errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return nil, err
		}
		if retentions[node.Name] = settings.Retention; node.Role == cluster.RoleRegional {
			longest = max(longest, settings.Retention)
		}
	}
	for _, node := range options.Nodes {
		retentions[node.Name] = cmp.Or(retentions[node.Name], longest, config.Default().Retention)
	}
	return retentions, nil
}
