package hugepages

import (
	"context"
	"os"
	"reflect"
	"runtime/metrics"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/sobel-market/livedge/internal/system/periodic"
)

const (
	updateInterval = time.Second
	// minMappedBytes keeps small processes from growing by partly used huge pages.
	minMappedBytes = 64 << 20
)

// heapObject has an address in the heap.
var heapObject any

// Advise requests huge pages for the heap as it grows, until ctx ends. It does nothing
// unless the kernel's setting is "madvise", or if GODEBUG has disablethp=1.
func Advise(ctx context.Context) {
	setting, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled") // A kernel without the file has no huge pages.
	if !strings.Contains(string(setting), "[madvise]") || strings.Contains(os.Getenv("GODEBUG"), "disablethp=1") {
		return
	}
	heapObject = new([64]byte)
	var advised addressRange
	samples, mappedBytes := []metrics.Sample{{Name: "/memory/classes/total:bytes"}}, uint64(minMappedBytes)
	periodic.Run(ctx, updateInterval, func() {
		if metrics.Read(samples); samples[0].Value.Uint64() > mappedBytes {
			mappedBytes, advised = samples[0].Value.Uint64(), adviseGrowth(advised)
		}
	})
}

// adviseGrowth returns the heap's range, after it has advised the part beyond advised.
// The runtime maps the heap in ascending steps, and each step starts without advice.
func adviseGrowth(advised addressRange) addressRange {
	maps, _ := os.ReadFile("/proc/self/maps") // Without it, the range is empty.
	heap := findWritableRange(string(maps), reflect.ValueOf(heapObject).Pointer())
	if start := max(heap.start, advised.end); start < heap.end {
		// The advice applies to later page faults, and the collapse to the pages in use. Neither changes any content, and a failure leaves small pages.
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, heap.end-start, unix.MADV_HUGEPAGE)
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, heap.end-start, unix.MADV_COLLAPSE)
	}
	return heap
}
