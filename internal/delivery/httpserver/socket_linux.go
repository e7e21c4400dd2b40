package httpserver

import (
	"crypto/tls"
	"math"
	"net"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// configureSocket ignores errors, because the options affect only delay.
func configureSocket(descriptor int) {
	setTCPOption(descriptor, unix.TCP_NODELAY, 1)
	setTCPOption(descriptor, unix.TCP_NOTSENT_LOWAT, unsentLowWatermark)
	setCongestionControl(descriptor, "bbr") // Loss-based algorithms cannot carry the top rendition over a lossy last mile.
}

// configureConnection returns the Socket of connection, or nil.
func configureConnection(connection net.Conn) Socket {
	if encrypted, isTLS := connection.(*tls.Conn); isTLS {
		connection = encrypted.NetConn()
	}
	if socket, isSocket := connection.(syscall.Conn); isSocket {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(func(descriptor uintptr) { configureSocket(int(descriptor)) })
			return standardSocket{raw}
		}
	}
	socket, _ := connection.(Socket)
	return socket
}

// The following calls never block, so they bypass the scheduler's bookkeeping
// and a signal never interrupts them. Unlike read and writev, the socket calls
// skip the file system layer. That bookkeeping includes waking the runtime's
// monitor thread, which then polls every 20 µs.

func acceptSocket(listener int) (int, error) {
	descriptor, _, errno := unix.RawSyscall6(unix.SYS_ACCEPT4, uintptr(listener), 0, 0, unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(descriptor), nil
}

func setTCPOption(descriptor, option int, value int32) {
	_, _, _ = unix.RawSyscall6(unix.SYS_SETSOCKOPT, uintptr(descriptor), unix.IPPROTO_TCP, uintptr(option),
		uintptr(unsafe.Pointer(&value)), unsafe.Sizeof(value), 0)
}

// closeDescriptor requires a socket without a positive linger time.
func closeDescriptor(descriptor int) {
	_, _, _ = unix.RawSyscall(unix.SYS_CLOSE, uintptr(descriptor), 0, 0)
}

// signalEventfd adds 1 to an eventfd that is edge-triggered and never read.
func signalEventfd(descriptor int) {
	increment := uint64(1)
	_, _, _ = unix.RawSyscall(unix.SYS_WRITE, uintptr(descriptor), uintptr(unsafe.Pointer(&increment)), unsafe.Sizeof(increment))
}

// startTimerfd makes a timerfd expire once, after a positive delay.
func startTimerfd(descriptor int, delay time.Duration) {
	schedule := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(delay))}
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(descriptor), 0, uintptr(unsafe.Pointer(&schedule)), 0, 0, 0)
}

// setCongestionControl reports false if the kernel lacks the algorithm, or does not allow it to this process.
func setCongestionControl(descriptor int, name string) bool {
	_, _, errno := unix.RawSyscall6(unix.SYS_SETSOCKOPT, uintptr(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION,
		uintptr(unsafe.Pointer(unsafe.StringData(name))), uintptr(len(name)), 0)
	return errno == 0
}

func limitPacingRate(descriptor, bitrate int) {
	bytesPerSecond := uint32(math.MaxUint32)
	if bitrate > 0 {
		bytesPerSecond = uint32(min(bitrate/8, math.MaxUint32))
	}
	_, _, _ = unix.RawSyscall6(unix.SYS_SETSOCKOPT, uintptr(descriptor), unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE,
		uintptr(unsafe.Pointer(&bytesPerSecond)), unsafe.Sizeof(bytesPerSecond), 0)
}

// restartBBR relies on the kernel to initialize an algorithm at each change, and to keep the congestion window.
func restartBBR(descriptor int) {
	if setCongestionControl(descriptor, "bbr") && setCongestionControl(descriptor, "reno") {
		setCongestionControl(descriptor, "bbr")
	}
}

// readTCPInfo returns the zero value if the call fails.
func readTCPInfo(descriptor int) (info unix.TCPInfo) {
	size := uint32(unix.SizeofTCPInfo)
	_, _, _ = unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO,
		uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	return info
}

func describeSocketPeer(descriptor int) (peer Peer) {
	// The kernel reports the highest value until it has a sample.
	if microseconds := readTCPInfo(descriptor).Min_rtt; microseconds != math.MaxUint32 {
		peer.MinRoundTrip = time.Duration(microseconds) * time.Microsecond
	}
	address, _ := unix.Getpeername(descriptor) // A connection that has ended has no peer.
	switch address := address.(type) {
	case *unix.SockaddrInet4:
		peer.Port = address.Port
	case *unix.SockaddrInet6:
		peer.Port = address.Port
	}
	return peer
}

func measureSocket(descriptor int) SocketState {
	info := readTCPInfo(descriptor)
	sentBytes := int64(info.Bytes_sent - info.Bytes_retrans)
	state := SocketState{
		WrittenBytes: sentBytes + int64(info.Notsent_bytes), DeliveredBytes: int64(info.Bytes_acked), RoundTrip: time.Duration(info.Rtt) * time.Microsecond,
		IsRecovering: info.Ca_state != 0,
	}
	if info.Unacked <= 1 && info.Ca_state == 0 {
		state.DeliveredBytes = sentBytes // The peer may delay the acknowledgement of one segment, which is up to 64 KiB on loopback.
	} else if info.Sacked > 0 {
		state.DeliveredBytes += (sentBytes - state.DeliveredBytes) * int64(info.Sacked) / int64(max(info.Unacked, info.Sacked))
	}
	return state
}

// standardSocket is a connection of net/http.
type standardSocket struct{ syscall.RawConn }

func (s standardSocket) Measure() (state SocketState) {
	_ = s.Control(func(descriptor uintptr) { state = measureSocket(int(descriptor)) })
	return state
}

func (s standardSocket) describePeer() (peer Peer) {
	_ = s.Control(func(descriptor uintptr) { peer = describeSocketPeer(int(descriptor)) })
	return peer
}

func (s standardSocket) RestartCongestionControl() {
	_ = s.Control(func(descriptor uintptr) { restartBBR(int(descriptor)) })
}

func (s standardSocket) LimitPacingRate(bitrate int) {
	_ = s.Control(func(descriptor uintptr) { limitPacingRate(int(descriptor), bitrate) })
}

func receiveBytes(descriptor int, buffer []byte) (int, syscall.Errno) {
	count, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, uintptr(descriptor),
		uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)), 0, 0, 0)
	return int(count), errno
}

// sendChunks uses vectors, which must have the capacity for chunks, as scratch space.
func sendChunks(descriptor int, chunks [][]byte, vectors []unix.Iovec) (int, syscall.Errno) {
	if len(chunks) == 1 {
		count, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, uintptr(descriptor),
			uintptr(unsafe.Pointer(unsafe.SliceData(chunks[0]))), uintptr(len(chunks[0])), unix.MSG_NOSIGNAL, 0, 0)
		return int(count), errno
	}
	vectors = vectors[:len(chunks)]
	for index, chunk := range chunks {
		vectors[index].Base = unsafe.SliceData(chunk)
		vectors[index].SetLen(len(chunk))
	}
	message := unix.Msghdr{Iov: &vectors[0]}
	message.SetIovlen(len(vectors))
	count, _, errno := unix.RawSyscall(unix.SYS_SENDMSG, uintptr(descriptor), uintptr(unsafe.Pointer(&message)), unix.MSG_NOSIGNAL)
	clear(vectors)
	return int(count), errno
}

func controlEpoll(epollDescriptor, operation, descriptor int, event *unix.EpollEvent) error {
	if _, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_CTL, uintptr(epollDescriptor), uintptr(operation), uintptr(descriptor), uintptr(unsafe.Pointer(event)), 0, 0); errno != 0 {
		return errno
	}
	return nil
}

// pollEvents returns the number of events that are ready now.
func pollEvents(descriptor int, events []unix.EpollEvent) int {
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(descriptor), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
	if errno != 0 {
		return 0
	}
	return int(count)
}
