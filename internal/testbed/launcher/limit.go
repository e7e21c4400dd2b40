package launcher

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/sobel-market/livedge/internal/system/cgroup"
)

const (
	// cpuPeriod is short, so that a throttled process is slow and not paused.
	cpuPeriod = 20 * time.Millisecond
	// minCPUQuota is the least that the kernel accepts.
	minCPUQuota = time.Millisecond
	// dutyCycleInterval is the resolution of a CPU limit without cgroups.
	dutyCycleInterval = 5 * time.Millisecond
)

// limitCPU restricts target to cores until the returned function is called. It
// uses a cgroup if it may create one, and otherwise SIGSTOP and SIGCONT.
func limitCPU(target *process, cores float64, paused *atomic.Bool) (release func(), err error) {
	quota := max(time.Duration(cores*float64(cpuPeriod)), minCPUQuota).Microseconds()
	period := cpuPeriod.Microseconds()
	release, err = enterCgroup("cpu", target.Pid,
		[]string{"cpu.cfs_period_us", fmt.Sprint(period), "cpu.cfs_quota_us", fmt.Sprint(quota)},
		[]string{"cpu.max", fmt.Sprint(quota, period)})
	if err == nil {
		return release, nil
	}
	if _, err := readCPUTime(target.Pid); err != nil {
		return nil, fmt.Errorf("limit the CPU of %s: %w", target.name, err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() {
		defer close(done)
		runDutyCycle(ctx, target, cores, paused)
	}()
	return func() { cancel(); <-done }, nil
}

// enterCgroup moves pid into a new child of the launcher's cgroup. The settings
// for each cgroup version are file names, each followed by its value.
func enterCgroup(controller string, pid int, version1, version2 []string) (release func(), err error) {
	parent, version, err := cgroup.FindDirectory(controller)
	if err != nil {
		return nil, err
	}
	settings := version2
	if version == 1 {
		settings = version1
	}
	directory := filepath.Join(parent, fmt.Sprintf("livedge-%s-%d", controller, pid))
	if err := os.Mkdir(directory, 0o755); err != nil {
		return nil, err
	}
	release = func() {
		_ = writeControlFile(parent, "cgroup.procs", strconv.Itoa(pid)) // It fails if the process has ended.
		_ = os.Remove(directory)
	}
	for setting := range slices.Chunk(append(settings, "cgroup.procs", strconv.Itoa(pid)), 2) {
		if err := writeControlFile(directory, setting[0], setting[1]); err != nil {
			return nil, errors.Join(err, os.Remove(directory))
		}
	}
	return release, nil
}

// writeControlFile writes to a file that must exist.
func writeControlFile(directory, name, value string) error {
	file, err := os.OpenFile(filepath.Join(directory, name), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteString(value)
	return errors.Join(err, file.Close())
}

// runDutyCycle stops target whenever it has used more than cores, until ctx ends.
func runDutyCycle(ctx context.Context, target *process, cores float64, paused *atomic.Bool) {
	ticker := time.NewTicker(dutyCycleInterval)
	defer ticker.Stop()
	stopped := false
	setStopped := func(stop bool) {
		if stop && !stopped {
			_ = target.Signal(syscall.SIGSTOP)
		} else if !stop && stopped && !paused.Load() {
			_ = target.Signal(syscall.SIGCONT)
		}
		stopped = stop
	}
	defer setStopped(false)
	previousTime := time.Now()
	previousUse, err := readCPUTime(target.Pid)
	for credit := 0.0; err == nil; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		now := time.Now()
		var use time.Duration
		use, err = readCPUTime(target.Pid)
		credit = min(credit+cores*float64(now.Sub(previousTime))-float64(use-previousUse), cores*float64(cpuPeriod))
		previousTime, previousUse = now, use
		setStopped(credit < 0)
	}
}
