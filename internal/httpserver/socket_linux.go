package httpserver

import (
	"crypto/tls"
	"net"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// configureSocket ignores errors, because the options affect only delay.
func configureSocket(descriptor int) {
	_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1)
	_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, unsentLowWatermark)
}

func configureConnection(connection net.Conn) {
	if encrypted, isTLS := connection.(*tls.Conn); isTLS {
		connection = encrypted.NetConn()
	}
	if socket, isSocket := connection.(syscall.Conn); isSocket {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(func(descriptor uintptr) { configureSocket(int(descriptor)) })
		}
	}
}

// The following calls never block, so they bypass the scheduler's bookkeeping
// and a signal never interrupts them. Unlike read and writev, the socket calls
// skip the file system layer.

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

// pollEvents returns the number of events that are ready now.
func pollEvents(descriptor int, events []unix.EpollEvent) int {
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(descriptor), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
	if errno != 0 {
		return 0
	}
	return int(count)
}
