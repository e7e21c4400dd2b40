package emulator

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	deviceName = "livedge0"
	// maxDeviceQueues bounds the cores that forward packets.
	maxDeviceQueues = 4
	// deviceQueueLength holds a burst until it is read, so that only the emulated queue drops packets.
	deviceQueueLength = 20000
)

// RunWithPackets runs a command in a new network namespace that has only
// loopback. An emulator that starts there forwards real packets through a TUN
// device. It requires CAP_SYS_ADMIN and CAP_NET_ADMIN.
func RunWithPackets(ctx context.Context, name string, arguments ...string) error {
	result := make(chan error)
	go func() {
		// The thread stays locked, so that it ends with this goroutine and no other one runs in the namespace.
		runtime.LockOSThread()
		if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
			result <- fmt.Errorf("create a network namespace, which requires root: %w", err)
			return
		}
		if err := configureInterface("lo", unix.SIOCSIFFLAGS, func(request *unix.Ifreq) { request.SetUint16(unix.IFF_UP) }); err != nil {
			result <- err
			return
		}
		command := exec.CommandContext(ctx, name, arguments...)
		command.Env = append(os.Environ(), packetModeVariable+"=1")
		command.Stdin, command.Stdout, command.Stderr = os.Stdin, os.Stdout, os.Stderr
		command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
		result <- command.Run()
	}()
	return <-result
}

func configureInterface(name string, operation uint, fill func(*unix.Ifreq)) error {
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(descriptor)
	request, err := unix.NewIfreq(name)
	if err == nil {
		fill(request)
		err = unix.IoctlIfreq(descriptor, operation, request)
	}
	if err != nil {
		return fmt.Errorf("configure interface %s with ioctl %#x: %w", name, operation, err)
	}
	return nil
}

// openTUN creates the device and returns its queues, also those opened before an error.
func openTUN() (queues []*os.File, err error) {
	interfaces, err := net.Interfaces()
	if err != nil {
		return nil, err
	}
	for _, existing := range interfaces {
		if existing.Flags&(net.FlagUp|net.FlagLoopback) == net.FlagUp {
			return nil, fmt.Errorf("packet mode needs a network namespace of its own, but interface %s is up in this one", existing.Name)
		}
	}
	for range min(runtime.NumCPU(), maxDeviceQueues) {
		descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
		if err != nil {
			return queues, fmt.Errorf("open /dev/net/tun: %w", err)
		}
		request, _ := unix.NewIfreq(deviceName)
		request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_MULTI_QUEUE)
		err = unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request)
		if queues = append(queues, os.NewFile(uintptr(descriptor), deviceName)); err != nil {
			return queues, fmt.Errorf("create TUN device %s: %w", deviceName, err)
		}
	}
	return queues, errors.Join(
		os.WriteFile("/proc/sys/net/ipv4/conf/"+deviceName+"/route_localnet", []byte("1"), 0),
		configureInterface(deviceName, unix.SIOCSIFTXQLEN, func(request *unix.Ifreq) { request.SetUint32(deviceQueueLength) }),
		configureInterface(deviceName, unix.SIOCSIFADDR, func(request *unix.Ifreq) { _ = request.SetInet4Addr(gatewayPrefix.Addr().Next().AsSlice()) }),
		configureInterface(deviceName, unix.SIOCSIFNETMASK, func(request *unix.Ifreq) { _ = request.SetInet4Addr(net.CIDRMask(gatewayPrefix.Bits(), 32)) }),
		configureInterface(deviceName, unix.SIOCSIFFLAGS, func(request *unix.Ifreq) { request.SetUint16(unix.IFF_UP) }),
	)
}
