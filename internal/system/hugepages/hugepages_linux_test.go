package hugepages

import (
	"fmt"
	"os"
	"reflect"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestWritableRangeJoinsAdjacentMappings(t *testing.T) {
	const maps = `1000-2000 rw-p 0 00:00 0
3000-4000 rw-p 0 00:00 0
4000-6000 rw-p 0 00:00 0 [anon: Go: heap]
6000-7000 rw-p 0 00:00 0
7000-8000 ---p 0 00:00 0
8000-9000 rw-p 0 00:00 0
`
	for address, expected := range map[uintptr]addressRange{
		0x800: {}, 0x1000: {0x1000, 0x2000}, 0x2000: {}, 0x3000: {0x3000, 0x7000}, 0x6fff: {0x3000, 0x7000}, 0x7000: {}, 0x9000: {},
	} {
		assert.Equal(t, expected, findWritableRange(maps, address), "address %x", address)
	}
}

// isAdvised reports whether the mapping with address has MADV_HUGEPAGE.
func isAdvised(t *testing.T, address uintptr) bool {
	smaps, err := os.ReadFile("/proc/self/smaps")
	require.NoError(t, err)
	for _, match := range regexp.MustCompile(`(?ms)^([0-9a-f]+-[0-9a-f]+) .*?^VmFlags:(.*?)$`).FindAllStringSubmatch(string(smaps), -1) {
		var mapping addressRange
		_, err := fmt.Sscanf(match[1], "%x-%x", &mapping.start, &mapping.end)
		require.NoError(t, err)
		if mapping.start <= address && address < mapping.end {
			return strings.Contains(match[2], " hg")
		}
	}
	return false
}

func TestAdviceFollowsTheHeapAsItGrows(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil {
		t.Skip("the kernel has no transparent huge pages")
	}
	heapObject = new([64]byte)
	advised := adviseGrowth(addressRange{})
	grown := make([]byte, advised.end-advised.start+minMappedBytes)
	last := reflect.ValueOf(&grown[len(grown)-1]).Pointer()
	require.False(t, isAdvised(t, last))
	adviseGrowth(advised)
	assert.True(t, isAdvised(t, last))
	assert.True(t, isAdvised(t, reflect.ValueOf(heapObject).Pointer()))
}
