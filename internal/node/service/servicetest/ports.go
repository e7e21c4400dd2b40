package servicetest

import (
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
)

// Test ports are below the ephemeral range, so that no outgoing connection takes
// one. A process claims a block by listening on its first port until it ends,
// which keeps other test processes away from the ports that it has not bound yet.
const firstPort, blockSize, blockCount = 2000, 20, 400

var ports struct {
	mutex  sync.Mutex // guards the fields below
	claims []net.Listener
	free   []int
}

func formatAddress(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }

// claimBlock requires ports.mutex. It releases the oldest of maxClaims blocks, whose tests have ended.
func claimBlock(test testing.TB) {
	const maxClaims = 50
	if len(ports.claims) == maxClaims {
		ports.claims[0].Close()
		ports.claims = ports.claims[1:]
	}
	for _, block := range rand.Perm(blockCount) {
		first := firstPort + block*blockSize
		if claim, err := net.Listen("tcp", formatAddress(first)); err == nil {
			ports.claims = append(ports.claims, claim)
			for port := first + 1; port < first+blockSize; port++ {
				ports.free = append(ports.free, port)
			}
			return
		}
	}
	test.Fatalf("no block of ports from %d to %d is free", firstPort, firstPort+blockSize*blockCount-1)
}

// ReserveAddress returns a loopback host:port that is free and that no other test has.
func ReserveAddress(test testing.TB) string {
	ports.mutex.Lock()
	defer ports.mutex.Unlock()
	for {
		if len(ports.free) == 0 {
			claimBlock(test)
		}
		address := formatAddress(ports.free[0])
		ports.free = ports.free[1:]
		if listener, err := net.Listen("tcp", address); err == nil {
			listener.Close()
			return address
		}
	}
}
