package periodic

import (
	"context"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/sobel-market/livedge/internal/system/nonblocking"
)

func readMonotonicClock() time.Duration {
	var clock unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &clock) // It fails only for invalid arguments.
	return time.Duration(clock.Nano())
}

// Run calls task at every interval until ctx ends, first within one interval.
// Like a time.Ticker, it drops the calls that a slow task has missed.
//
// It waits on a kernel timer. A Go timer wakes an idle process four times: the
// poller twice, because it rounds to milliseconds, and the monitor thread twice.
func Run(ctx context.Context, interval time.Duration, task func()) {
	timer, err := startTimer(interval)
	if err != nil {
		runWithTimer(ctx, interval, task)
		return
	}
	defer timer.Close()
	defer context.AfterFunc(ctx, func() { _ = timer.SetReadDeadline(time.Now()) })()
	raw, _ := timer.SyscallConn() // It fails only for a nil file.
	var expirationCount [8]byte
	// The read returns when ctx ends. Staying inside it saves a failing read for each call.
	_ = raw.Read(func(descriptor uintptr) bool {
		if _, err := nonblocking.Read(descriptor, expirationCount[:]); err == nil && ctx.Err() == nil {
			task()
		}
		return ctx.Err() != nil
	})
}

// startTimer returns a file that becomes readable at each interval.
func startTimer(interval time.Duration) (*os.File, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	first := findNextCall(readMonotonicClock(), interval)
	schedule := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(first)), Interval: unix.NsecToTimespec(int64(interval))}
	if err := unix.TimerfdSettime(descriptor, unix.TFD_TIMER_ABSTIME, &schedule, nil); err != nil {
		unix.Close(descriptor)
		return nil, err
	}
	return os.NewFile(uintptr(descriptor), "timer"), nil
}
