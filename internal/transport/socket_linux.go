package transport

import (
	"errors"
	"fmt"
	"math"
	"net"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/sobel-market/livedge/internal/transport/congestion"
)

// Options of Linux 6.15 and later. Older kernels refuse them and keep their defaults.
const (
	optionMaxRTOMilliseconds = 44
	optionMinRTOMicroseconds = 45
)

// maxUnsentBytes is what a socket takes beyond the data in flight. BBR paces, so
// with less a writer would wait for the scheduler after every few packets.
const maxUnsentBytes = 256 << 10

// initialReceiveWindow covers a path that becomes longer. Autotuning takes several round trips to follow.
const initialReceiveWindow = 2 << 20

// tuneSocket selects BBR, keeps unsent data in the link's queues where deadlines
// apply, and shortens retransmission timeouts. It fails if BBR is unavailable.
// Loopback loses nothing, so there it avoids the CPU cost of pacing.
func tuneSocket(tcp *net.TCPConn, isLoopback bool) error {
	raw, err := tcp.SyscallConn()
	if err != nil {
		return err
	}
	var bbrErr error
	err = raw.Control(func(descriptor uintptr) {
		setOption := func(option, value int) { _ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, option, value) }
		setOption(unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
		if isLoopback {
			return
		}
		// A low-water mark enlarges the receive buffer, beyond net.core.rmem_max and without ending its autotuning.
		for _, size := range []int{initialReceiveWindow, 1} {
			_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVLOWAT, size)
		}
		setOption(optionMaxRTOMilliseconds, 1000)
		setOption(optionMinRTOMicroseconds, 50_000)
		bbrErr = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
	})
	if err = errors.Join(err, bbrErr); err != nil {
		return fmt.Errorf("set TCP_CONGESTION to bbr: %w", err)
	}
	return nil
}

// readTCPInfo returns nil if tcp is closed.
func readTCPInfo(tcp *net.TCPConn) (info *unix.TCPInfo) {
	if raw, err := tcp.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			// The call never blocks, and a raw one does not wake the runtime's monitor thread.
			result, size := new(unix.TCPInfo), uint32(unix.SizeofTCPInfo)
			if _, _, errno := unix.RawSyscall6(unix.SYS_GETSOCKOPT, descriptor, unix.IPPROTO_TCP, unix.TCP_INFO,
				uintptr(unsafe.Pointer(result)), uintptr(unsafe.Pointer(&size)), 0); errno == 0 {
				info = result
			}
		})
	}
	return info
}

// readSocketState reports false if tcp is closed or has sent nothing.
func readSocketState(tcp *net.TCPConn) (state socketState, isValid bool) {
	const stateOpen = 0 // TCP_CA_Open
	info := readTCPInfo(tcp)
	if info == nil || info.Data_segs_out == 0 {
		return state, false
	}
	return socketState{
		packets: congestion.PacketCounts{
			Delivered:      int64(info.Delivered),
			DeliveredBytes: int64(info.Bytes_acked + uint64(info.Sacked)*(info.Bytes_sent/uint64(info.Data_segs_out))),
			Lost:           countLostPackets(info),
			Sent:           int64(info.Data_segs_out), Outstanding: int64(info.Unacked) - int64(info.Sacked),
		},
		windowPackets: int(info.Snd_cwnd), segmentBytes: int(info.Snd_mss), unsentBytes: int(info.Notsent_bytes), isRepairing: info.Ca_state != stateOpen,
		roundTrip: time.Duration(info.Rtt) * time.Microsecond, minRoundTrip: time.Duration(info.Min_rtt) * time.Microsecond,
	}, true
}

// countLostPackets leaves out what a timeout alone has marked or sent again: a
// longer path or a paused machine causes timeouts too, but no selective acknowledgements.
func countLostPackets(info *unix.TCPInfo) int64 {
	// A tail loss probe precedes most timeouts, and a duplicate acknowledgement disproves a loss.
	spuriousCount := max(int64(info.Dsack_dups), int64(info.Total_rto)+int64(info.Total_rto_recoveries))
	count := int64(info.Total_retrans) - spuriousCount
	if info.Sacked > 0 {
		count += int64(info.Lost) - int64(info.Retrans)
	}
	return count
}

// countArrivals returns a number that rises whenever new data arrives on tcp, in any order.
func countArrivals(tcp *net.TCPConn) uint64 {
	if info := readTCPInfo(tcp); info != nil {
		return info.Bytes_received + uint64(info.Rcv_ooopack)
	}
	return 0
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

// limitPacingRate limits tcp, retransmissions included, to bytesPerSecond, which may be infinite.
func limitPacingRate(tcp *net.TCPConn, bytesPerSecond float64) {
	if raw, err := tcp.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, int(min(bytesPerSecond, math.MaxInt32)))
		})
	}
}
