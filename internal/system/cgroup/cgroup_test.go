package cgroup

import (
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/assert"
)

func TestQuotaIsReadFromEitherVersion(t *testing.T) {
	const membership, hybrid = "proc/self/cgroup", "3:cpuset:/\n2:cpu,cpuacct:/node\n0::/other\n"
	for name, test := range map[string]struct {
		files         map[string]string
		expectedCores float64
	}{
		"version 1":           {map[string]string{membership: hybrid, "sys/fs/cgroup/cpu/node/cpu.cfs_quota_us": "5000\n", "sys/fs/cgroup/cpu/node/cpu.cfs_period_us": "20000\n"}, 0.25},
		"version 1, no limit": {map[string]string{membership: hybrid, "sys/fs/cgroup/cpu/node/cpu.cfs_quota_us": "-1\n", "sys/fs/cgroup/cpu/node/cpu.cfs_period_us": "20000\n"}, 0},
		"version 2":           {map[string]string{membership: "0::/\n", "sys/fs/cgroup/cpu.max": "150000 100000\n"}, 1.5},
		"version 2, no limit": {map[string]string{membership: "0::/node\n", "sys/fs/cgroup/node/cpu.max": "max 100000\n"}, 0},
		"no controller":       {map[string]string{membership: "0::/node\n"}, 0},
		"no cgroups":          {nil, 0},
	} {
		root := fstest.MapFS{}
		for path, content := range test.files {
			root[path] = &fstest.MapFile{Data: []byte(content)}
		}
		assert.Equal(t, test.expectedCores, readCPUQuota(root), name)
	}
}
