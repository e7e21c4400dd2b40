package launcher

import (
	"errors"
	"fmt"
	"math"
	"os"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/sobel-market/livedge/internal/control/cluster"
)

// runningNode is a node whose process this launcher controls.
type runningNode struct {
	Node
	binary string
	scheduling
	paused atomic.Bool

	mutex         sync.Mutex // guards the fields below
	process       *process
	releaseCPU    func()
	releaseMemory func()
	// closed prevents a restart after the cluster has stopped.
	closed bool
}

// start requires mutex.
func (n *runningNode) start() (err error) {
	threads := n.maxThreads
	if n.Capacity.CPUCores > 0 {
		threads = int(math.Ceil(n.Capacity.CPUCores))
	}
	environment := []string{fmt.Sprintf("GOMAXPROCS=%d", threads)}
	if n.Capacity.MemoryBytes > 0 {
		environment = append(environment, fmt.Sprintf("GOMEMLIMIT=%d", n.Capacity.MemoryBytes/10*9))
	}
	restoreTimerSlack := setTimerSlack(n.timerSlack)
	started, err := startProcess(n.Name, n.LogFile, environment, n.binary, "node", "--config", n.ConfigFile)
	restoreTimerSlack()
	if err != nil {
		return err
	}
	n.process = started
	started.lowerPriority(n.niceness)
	n.paused.Store(false)
	// A cgroup would also count a regional node's page cache, so only edges get
	// one. Without cgroups, GOMEMLIMIT is the only limit.
	if limit := fmt.Sprint(n.Capacity.MemoryBytes); n.Role == cluster.RoleEdge && n.Capacity.MemoryBytes > 0 {
		n.releaseMemory, _ = enterCgroup("memory", started.Pid, []string{"memory.limit_in_bytes", limit}, []string{"memory.max", limit})
	}
	return n.setCPULimit(0)
}

// setCPULimit requires mutex. Zero cores restores the topology's limit.
func (n *runningNode) setCPULimit(cores float64) (err error) {
	callOnce(&n.releaseCPU)
	if cores == 0 {
		cores = n.Capacity.CPUCores
	}
	if cores > 0 {
		n.releaseCPU, err = limitCPU(n.process, cores, &n.paused)
	}
	return err
}

// end requires mutex.
func (n *runningNode) end(endProcess func(*process)) {
	if n.process != nil {
		endProcess(n.process)
	}
	callOnce(&n.releaseCPU)
	callOnce(&n.releaseMemory)
}

func callOnce(function *func()) {
	if *function != nil {
		(*function)()
		*function = nil
	}
}

func (n *runningNode) close() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.closed = true
	n.end((*process).stop)
}

func (n *runningNode) getProcess() *process {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.process
}

func (n *runningNode) applyFault(fault NodeFault) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.closed {
		return errors.New("the cluster has stopped")
	}
	switch fault.Action {
	case ActionKill:
		n.end((*process).kill)
	case ActionStop:
		n.end((*process).drain)
	case ActionPause:
		n.paused.Store(true)
		return n.process.Signal(syscall.SIGSTOP)
	case ActionResume:
		n.paused.Store(false)
		return n.process.Signal(syscall.SIGCONT)
	case ActionRestart:
		return n.restart(fault.Disk)
	case ActionSnapshotDisk:
		return n.snapshotDisk()
	case ActionLimitCPU:
		if fault.CPUCores < 0 {
			return fmt.Errorf("cpu_cores %v must not be negative", fault.CPUCores)
		}
		return n.setCPULimit(fault.CPUCores)
	default:
		return fmt.Errorf("action %q is unknown", fault.Action)
	}
	return nil
}

func (n *runningNode) getSnapshotDirectory() string { return n.DataDirectory + ".snapshot" }

func (n *runningNode) restart(disk Disk) error {
	switch disk {
	case "", DiskIntact, DiskEmpty:
	case DiskEarlier:
		if _, err := os.Stat(n.getSnapshotDirectory()); err != nil {
			return fmt.Errorf("disk %q needs an earlier %s: %w", disk, ActionSnapshotDisk, err)
		}
	default:
		return fmt.Errorf("disk %q must be %s, %s or %s", disk, DiskIntact, DiskEmpty, DiskEarlier)
	}
	n.end((*process).kill)
	if disk == DiskEmpty || disk == DiskEarlier {
		if err := errors.Join(os.RemoveAll(n.DataDirectory), os.Mkdir(n.DataDirectory, 0o700)); err != nil {
			return err
		}
	}
	if disk == DiskEarlier {
		if err := os.CopyFS(n.DataDirectory, os.DirFS(n.getSnapshotDirectory())); err != nil {
			return err
		}
	}
	return n.start()
}

// snapshotDisk copies the data directory while the node runs, so the copy may
// have torn files. It starts again if the node removes a file during the copy.
func (n *runningNode) snapshotDisk() (err error) {
	const maxAttempts = 5
	for range maxAttempts {
		if err := os.RemoveAll(n.getSnapshotDirectory()); err != nil {
			return err
		}
		if err = os.CopyFS(n.getSnapshotDirectory(), os.DirFS(n.DataDirectory)); !errors.Is(err, os.ErrNotExist) {
			break
		}
	}
	return err
}
