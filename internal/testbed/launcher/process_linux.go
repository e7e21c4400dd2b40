package launcher

import (
	"runtime"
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

// lowerPriority adds niceness to the nice value of every thread of p. A failure leaves it as it is.
func (p *process) lowerPriority(niceness int) {
	// The system call returns 20 minus the nice value.
	if priority, err := unix.Getpriority(unix.PRIO_PROCESS, p.Pid); err == nil && niceness > 0 {
		_ = unix.Setpriority(unix.PRIO_PGRP, p.Pid, 20-priority+niceness)
	}
}

// setTimerSlack sets the timer slack that the calling goroutine's child processes
// inherit, until it calls restore. A failure leaves the default.
func setTimerSlack(slack time.Duration) (restore func()) {
	runtime.LockOSThread()
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(slack), 0, 0, 0)
	return func() {
		_ = unix.Prctl(unix.PR_SET_TIMERSLACK, 0, 0, 0, 0)
		runtime.UnlockOSThread()
	}
}
