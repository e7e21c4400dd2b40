package hugepages

import (
	"math"
	"os"
	"runtime/debug"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxAdvisedBytes is the most heap that gets huge pages. The runtime's tables for it take a thousandth as much memory.
const maxAdvisedBytes = 4 << 30

// Advise requests huge pages for the heap's future growth. It runs a collection, so call it once, at the start of the process.
//
// It does nothing unless the kernel gives huge pages on request and overcommits memory. Nor does it with GODEBUG=disablethp=1,
// or with GOMEMLIMIT, which does not count the unused rest of a huge page.
func Advise() {
	// A missing file or a failed call leaves a value that requests nothing.
	pagePolicy, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	overcommitPolicy, _ := os.ReadFile("/proc/sys/vm/overcommit_memory")
	var addressLimit unix.Rlimit
	var system unix.Sysinfo_t
	_, _ = unix.Getrlimit(unix.RLIMIT_AS, &addressLimit), unix.Sysinfo(&system)
	if strings.Contains(string(pagePolicy), "[madvise]") && !strings.HasPrefix(string(overcommitPolicy), "2") && addressLimit.Cur == unix.RLIM_INFINITY &&
		!strings.Contains(os.Getenv("GODEBUG"), "disablethp=1") && debug.SetMemoryLimit(-1) == math.MaxInt64 {
		adviseFreeRange(int(min(uint64(system.Totalram)*uint64(system.Unit)/2, maxAdvisedBytes, math.MaxInt/4)))
		debug.FreeOSMemory()
	}
}

// adviseFreeRange allocates size bytes, advises them and drops them. Advice for addresses that the runtime has not
// mapped yet would be lost. It never unmaps them, and serves later allocations from the lowest free address.
func adviseFreeRange(size int) {
	// Unlike make, a Builder never clears its memory, so only the first page is touched.
	var builder strings.Builder
	builder.Grow(size)
	builder.WriteByte(0)
	// A failure leaves small pages.
	_ = unix.Madvise(unsafe.Slice(unsafe.StringData(builder.String()), size), unix.MADV_HUGEPAGE)
}
