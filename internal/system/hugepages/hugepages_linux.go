package hugepages

import (
	"fmt"
	"iter"
	"math"
	"os"
	"runtime/debug"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxAdvisedBytes is the most heap that gets huge pages. The runtime's tables for it take a thousandth as much memory.
const maxAdvisedBytes = 4 << 30

const hugePageBytes = 2 << 20

// Advise requests huge pages for the program and for the heap's future growth. It runs a collection, so call it once, at the start of the process.
//
// It does nothing if the kernel's setting is "never", or with GODEBUG=disablethp=1. It leaves the heap alone if the
// address space is limited or not overcommitted, and with GOMEMLIMIT, which does not count the unused rest of a huge page.
func Advise() {
	// A missing file or a failed call leaves a value that requests nothing.
	pagePolicy, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	if strings.Contains(string(pagePolicy), "[never]") || strings.Contains(os.Getenv("GODEBUG"), "disablethp=1") {
		return
	}
	mappings, _ := os.ReadFile("/proc/self/maps")
	for start, end := range listProgramRanges(string(mappings)) {
		// A kernel or a file system without huge pages for files refuses this. All processes of the binary share the result.
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, end-start, unix.MADV_COLLAPSE)
	}
	overcommitPolicy, _ := os.ReadFile("/proc/sys/vm/overcommit_memory")
	var addressLimit unix.Rlimit
	var system unix.Sysinfo_t
	_, _ = unix.Getrlimit(unix.RLIMIT_AS, &addressLimit), unix.Sysinfo(&system)
	if strings.Contains(string(pagePolicy), "[madvise]") && !strings.HasPrefix(string(overcommitPolicy), "2") && addressLimit.Cur == unix.RLIM_INFINITY &&
		debug.SetMemoryLimit(-1) == math.MaxInt64 {
		adviseFreeRange(int(min(uint64(system.Totalram)*uint64(system.Unit)/2, maxAdvisedBytes, math.MaxInt/4))) //nolint:unconvert // Totalram has 32 bits on some architectures.
		debug.FreeOSMemory()
	}
}

// listProgramRanges yields the whole huge pages of the code and the constants, which are the
// read-only mappings at the start of mappings. That has the format of /proc/self/maps.
func listProgramRanges(mappings string) iter.Seq2[uintptr, uintptr] {
	return func(yield func(start, end uintptr) bool) {
		for line := range strings.Lines(mappings) {
			var start, end uintptr
			if _, err := fmt.Sscanf(line, "%x-%x r-", &start, &end); err != nil {
				return
			}
			if start, end = (start+hugePageBytes-1)&^(hugePageBytes-1), end&^(hugePageBytes-1); start < end && !yield(start, end) {
				return
			}
		}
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
