package threads

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// RaiseTimerSlack raises the timer slack of every thread to TimerSlack. It does
// nothing in a binary that uses cgo, where only the parent process can set it.
func RaiseTimerSlack() {
	if current, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0); err == nil && time.Duration(current) < TimerSlack {
		_, _, _ = syscall.AllThreadsSyscall(syscall.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(TimerSlack), 0)
	}
}
