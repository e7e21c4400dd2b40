package launcher

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
)

// Ports are taken in blocks from a range below Linux's ephemeral ports. A
// launcher owns a block while it listens on the block's first port, so clusters
// that start at the same time get different blocks, and a stopped node's ports
// stay reserved.
const (
	loopbackHost   = "127.0.0.1"
	firstBlockPort = 10000
	blockSize      = 50
	blockCount     = (32750 - firstBlockPort) / blockSize
	// The low blocks are taken first, because some systems start their ephemeral ports at 16384.
	lowBlockCount = (16384 - firstBlockPort) / blockSize
)

// portPool hands out the ports of its blocks in a fixed order.
type portPool struct {
	// blocks has the first port of each block.
	blocks    []int
	claims    []io.Closer
	usedCount int
}

// claimPorts claims savedBlocks, and further random blocks up to portCount ports.
func claimPorts(savedBlocks []int, portCount int) (*portPool, error) {
	pool := &portPool{}
	for _, block := range savedBlocks {
		if err := pool.claimBlock(block); err != nil {
			pool.release()
			return nil, fmt.Errorf("the saved ports are in use, possibly by a cluster on the same state directory: %w", err)
		}
	}
	order := rand.Perm(blockCount)
	slices.SortStableFunc(order, func(a, b int) int { return min(a/lowBlockCount, 1) - min(b/lowBlockCount, 1) })
	for _, index := range order {
		if len(pool.blocks)*(blockSize-1) >= portCount {
			return pool, nil
		}
		_ = pool.claimBlock(firstBlockPort + index*blockSize) // A block that is in use is skipped.
	}
	pool.release()
	return nil, fmt.Errorf("fewer than %d ports are free from port %d", portCount, firstBlockPort)
}

func (p *portPool) claimBlock(block int) error {
	claim, err := net.Listen("tcp", formatAddress(block))
	if err != nil {
		return err
	}
	for port := block + 1; port < block+blockSize; port++ {
		probe, err := net.Listen("tcp", formatAddress(port))
		if err != nil {
			claim.Close()
			return err
		}
		probe.Close()
	}
	p.blocks, p.claims = append(p.blocks, block), append(p.claims, claim)
	return nil
}

func (p *portPool) takePort() int {
	index := p.usedCount
	p.usedCount++
	return p.blocks[index/(blockSize-1)] + 1 + index%(blockSize-1)
}

func (p *portPool) release() {
	for _, claim := range p.claims {
		claim.Close()
	}
}

func formatAddress(port int) string { return net.JoinHostPort(loopbackHost, strconv.Itoa(port)) }
