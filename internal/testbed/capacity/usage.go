package capacity

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// usage is what processes have consumed.
type usage struct {
	cpuTime       time.Duration
	residentBytes int64
}

// readProcessUsage parses /proc/PID/stat. A process that has ended has no usage.
func readProcessUsage(pid int) usage {
	// Positions in proc_pid_stat(5), less the two fields up to the command name.
	const userTicks, systemTicks, residentPages, tick = 11, 12, 21, 10 * time.Millisecond
	content, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	fields := strings.Fields(string(content[strings.LastIndexByte(string(content), ')')+1:]))
	if len(fields) <= residentPages {
		return usage{}
	}
	parseField := func(position int) int64 {
		value, _ := strconv.ParseInt(fields[position], 10, 64)
		return value
	}
	return usage{time.Duration(parseField(userTicks)+parseField(systemTicks)) * tick, parseField(residentPages) * int64(os.Getpagesize())}
}

// readUsage sums the usage of pid and its descendants.
func readUsage(pid int) usage {
	total := readProcessUsage(pid)
	content, _ := os.ReadFile(filepath.Join("/proc", strconv.Itoa(pid), "task", strconv.Itoa(pid), "children"))
	for field := range strings.FieldsSeq(string(content)) {
		childPID, _ := strconv.Atoi(field)
		child := readUsage(childPID)
		total.cpuTime, total.residentBytes = total.cpuTime+child.cpuTime, total.residentBytes+child.residentBytes
	}
	return total
}

// readFileLimit returns the hard limit on open files, which every server may use.
func readFileLimit() int {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // It fails only for invalid arguments.
	return int(min(limit.Max, 1<<20))
}
