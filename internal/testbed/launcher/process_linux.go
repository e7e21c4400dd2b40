package launcher

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// newProcessAttributes keeps the terminal's signals from a process, and ends
// the process if the launcher is killed.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// readCPUTime reads the clock that clock_getcpuclockid(3) returns for pid.
func readCPUTime(pid int) (time.Duration, error) {
	const schedulerClock = 2
	var value unix.Timespec
	err := unix.ClockGettime(int32(^pid<<3|schedulerClock), &value)
	return time.Duration(value.Nano()), err
}
