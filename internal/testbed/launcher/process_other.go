//go:build !linux

package launcher

import (
	"errors"
	"syscall"
	"time"
)

// newProcessAttributes keeps the terminal's signals from a process.
func newProcessAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

func readCPUTime(int) (time.Duration, error) { return 0, errors.ErrUnsupported }

func (p *process) lowerPriority(int) {}

func setTimerSlack(time.Duration) (restore func()) { return func() {} }
