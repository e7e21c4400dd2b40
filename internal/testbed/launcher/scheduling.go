package launcher

import (
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/system/threads"
)

const (
	// Nodes have oversubscription threads for each core, and each at most maxThreadCount.
	oversubscription = 4
	maxThreadCount   = 8
	// From crowdedProcessesPerCore on, waking up is most of what nodes do.
	crowdedProcessesPerCore = 8
	crowdedTimerSlack       = 2 * time.Millisecond
)

// crowdedNiceness puts the few processes that all others wait for first: the
// emulator, the hosts and the registry. An equal share would starve them.
var crowdedNiceness = map[cluster.Role]int{cluster.RoleController: 5, cluster.RoleRegional: 5, cluster.RoleEdge: 10}

// scheduling is how a node's process shares the machine with the others.
type scheduling struct {
	// maxThreads is GOMAXPROCS for a node without a CPU limit. With the default
	// in every process, idle threads of all of them spin on the same cores.
	maxThreads int
	// niceness is added to the launcher's nice value.
	niceness int
	// timerSlack lets the kernel merge the process's timeouts, and slows
	// the 20 µs polling of Go's monitor thread.
	timerSlack time.Duration
}

func chooseScheduling(role cluster.Role, nodeCount, coreCount int) scheduling {
	chosen := scheduling{maxThreads: min(max(oversubscription*coreCount/nodeCount, 1), maxThreadCount, coreCount), timerSlack: threads.TimerSlack}
	if nodeCount >= crowdedProcessesPerCore*coreCount {
		chosen.niceness, chosen.timerSlack = crowdedNiceness[role], crowdedTimerSlack
	}
	if role == cluster.RoleRegistry || role == cluster.RoleController {
		chosen.maxThreads = 2
	}
	return chosen
}
