package edge

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"

	"github.com/sobel-market/livedge/internal/delivery/admission"
)

// The first columns of a processor's line in /proc/stat, after its name. Later ones repeat time from these.
const (
	niceColumn      = 1
	idleColumn      = 3
	ioWaitColumn    = 4
	timeColumnCount = 8
)

var readBootID = sync.OnceValues(func() ([]byte, error) { return os.ReadFile("/proc/sys/kernel/random/boot_id") })

// machineMeter measures the processors on which the process may run.
type machineMeter struct{ busyTicks, totalTicks int64 }

// measure returns their utilization since the last call, or the zero Machine if it is unknown.
func (m *machineMeter) measure() admission.Machine {
	var processors unix.CPUSet
	bootID, bootErr := readBootID()
	statistics, err := os.ReadFile("/proc/stat")
	if bootErr != nil || err != nil || unix.SchedGetaffinity(0, &processors) != nil {
		return admission.Machine{}
	}
	id := xxhash.Sum64(fmt.Append(nil, bootID, processors))
	return admission.Machine{ID: strconv.FormatUint(id, 16), Utilization: m.update(string(statistics), &processors)}
}

// update takes the content of /proc/stat. Programs with a low priority count as idle, because they yield.
func (m *machineMeter) update(statistics string, processors *unix.CPUSet) (utilization float64) {
	previous := *m
	*m = machineMeter{}
	for line := range strings.Lines(statistics) {
		name, times, _ := strings.Cut(line, " ")
		if index, err := strconv.Atoi(strings.TrimPrefix(name, "cpu")); err != nil || !processors.IsSet(index) {
			continue
		}
		fields := strings.Fields(times)
		for column, field := range fields[:min(len(fields), timeColumnCount)] {
			ticks, _ := strconv.ParseInt(field, 10, 64)
			if m.totalTicks += ticks; column != niceColumn && column != idleColumn && column != ioWaitColumn {
				m.busyTicks += ticks
			}
		}
	}
	return min(1, max(0, float64(m.busyTicks-previous.busyTicks)/float64(max(1, m.totalTicks-previous.totalTicks))))
}
