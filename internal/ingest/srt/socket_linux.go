package srt

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	udpHeaderSize = 8
	// shutdownType is the first 16 bits of a Shutdown control packet (draft-sharabayko-srt, 3.2.7).
	shutdownType = 0x8005
	// receiveBufferSize holds the keyframes of many encoders. The kernel limits it to net.core.rmem_max.
	receiveBufferSize = 8 << 20
)

// shutdownFilter drops Shutdown packets. The library discards its receive buffer on one, which
// holds the encoder's last frames. Without it the connection delivers them, and ends by its idle timeout.
var shutdownFilter = []unix.SockFilter{
	{Code: unix.BPF_LD | unix.BPF_H | unix.BPF_ABS, K: udpHeaderSize},
	{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: shutdownType, Jf: 1},
	{Code: unix.BPF_RET | unix.BPF_K, K: 0},
	{Code: unix.BPF_RET | unix.BPF_K, K: 1 << 16},
}

func configureSocket(_, _ string, socket syscall.RawConn) (err error) {
	program := unix.SockFprog{Len: uint16(len(shutdownFilter)), Filter: &shutdownFilter[0]}
	controlError := socket.Control(func(descriptor uintptr) {
		err = errors.Join(
			unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &program),
			unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVBUF, receiveBufferSize),
			// The library sets SO_REUSEADDR, with which a second node could bind the same port.
			unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_REUSEADDR, 0),
		)
	})
	return errors.Join(controlError, err)
}
