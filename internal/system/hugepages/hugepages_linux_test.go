package hugepages

import (
	"fmt"
	"maps"
	"os"
	"reflect"
	"runtime/debug"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// readMapping returns the lines of /proc/self/smaps for the mapping with address, by their first word.
func readMapping(t *testing.T, address uintptr) map[string][]string {
	smaps, err := os.ReadFile("/proc/self/smaps")
	require.NoError(t, err)
	fields, isInside := map[string][]string{}, false
	for line := range strings.Lines(string(smaps)) {
		var start, end uintptr
		if _, err := fmt.Sscanf(line, "%x-%x ", &start, &end); err == nil {
			isInside = start <= address && address < end
		} else if words := strings.Fields(line); isInside {
			fields[words[0]] = words[1:]
		}
	}
	return fields
}

func TestProgramRangesAreTheWholeHugePagesOfTheFirstReadOnlyMappings(t *testing.T) {
	const mappings = `00400000-014d7000 r-xp 00000000 fe:00 7 /bin/livedge
014d7000-02988000 r--p 010d7000 fe:00 7 /bin/livedge
02988000-02990000 r--p 02588000 fe:00 7 /bin/livedge
02990000-03000000 rw-p 02590000 fe:00 7 /bin/livedge
7f000000-7f800000 r--p 00000000 fe:00 8 /lib/libc.so
`
	require.Equal(t, map[uintptr]uintptr{0x400000: 0x1400000, 0x1600000: 0x2800000}, maps.Collect(listProgramRanges(mappings)))
}

func TestLaterAllocationsAreAdvisedAndTheRangeTakesNoMemory(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage/enabled"); err != nil {
		t.Skip("the kernel has no transparent huge pages")
	}
	const size = 512 << 20
	adviseFreeRange(size)
	debug.FreeOSMemory()
	// The first allocation takes any free addresses before the range.
	allocations := [][]byte{make([]byte, size/16), make([]byte, size/16)}
	mapping := readMapping(t, reflect.ValueOf(allocations[1]).Pointer())
	require.Contains(t, mapping["VmFlags:"], "hg")
	var residentKilobytes int
	_, err := fmt.Sscan(mapping["Rss:"][0], &residentKilobytes)
	require.NoError(t, err)
	require.Less(t, residentKilobytes<<10, size/4)
}
