package transport

import (
	"errors"
	"fmt"
	"net"

	"golang.org/x/sys/unix"
)

// Options of Linux 6.15 and later. Older kernels refuse them and keep their defaults.
const (
	optionMaxRTOMilliseconds = 44
	optionMinRTOMicroseconds = 45
)

// tuneSocket selects BBR, keeps unsent data in the link's queues where deadlines
// apply, and shortens retransmission timeouts. It fails if BBR is unavailable.
// Loopback loses nothing, so there it avoids the CPU cost of pacing and of small writes.
func tuneSocket(tcp *net.TCPConn, isLoopback bool) error {
	raw, err := tcp.SyscallConn()
	if err != nil {
		return err
	}
	var bbrErr error
	err = raw.Control(func(descriptor uintptr) {
		setOption := func(option, value int) { _ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, option, value) }
		if isLoopback {
			setOption(unix.TCP_NOTSENT_LOWAT, 128<<10)
			return
		}
		setOption(unix.TCP_NOTSENT_LOWAT, 16<<10)
		setOption(optionMaxRTOMilliseconds, 1000)
		setOption(optionMinRTOMicroseconds, 50_000)
		bbrErr = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
	})
	if err = errors.Join(err, bbrErr); err != nil {
		return fmt.Errorf("set TCP_CONGESTION to bbr: %w", err)
	}
	return nil
}

// isLosingMostPackets reports whether the kernel has marked many of the packets
// in flight as lost while others arrive. A timeout marks all of them, whatever
// its cause, so it counts only if pings are late as well.
func isLosingMostPackets(tcp *net.TCPConn, arePingsLate bool) (losing bool) {
	const stateRecovery = 3 // TCP_CA_Recovery
	if raw, err := tcp.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
			losing = err == nil && (info.Ca_state == stateRecovery && info.Lost >= 20 && info.Sacked >= 2 && info.Lost >= 3*info.Sacked ||
				arePingsLate && info.Lost >= 10 && info.Sacked > 0 && 3*info.Lost >= info.Unacked)
		})
	}
	return losing
}

// restartBBR makes a BBR socket search for bandwidth exponentially again, as a
// new one does. Otherwise its estimate grows by 25% in 8 round trips.
func restartBBR(tcp *net.TCPConn) {
	if raw, err := tcp.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			if name, _ := unix.GetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION); name == "bbr" {
				_ = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
				_ = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, name)
			}
		})
	}
}
