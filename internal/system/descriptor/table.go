// Package descriptor prepares a process for many open files.
package descriptor

import (
	"golang.org/x/sys/unix"
)

// maxReserved limits the kernel's table to 2 MB.
const maxReserved = 1 << 18

// ReserveTable grows the kernel's descriptor table to the process's limit now.
//
// Otherwise Linux doubles it on demand, and each time blocks every thread that
// opens or accepts a socket for an RCU grace period: tens of milliseconds, or
// more on a busy machine. A failure only leaves that behaviour in place.
func ReserveTable() {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return
	}
	if highest, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, int(min(limit.Cur, maxReserved))-1); err == nil {
		unix.Close(highest)
	}
}
