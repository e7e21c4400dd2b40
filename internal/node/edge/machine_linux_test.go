package edge

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"golang.org/x/sys/unix"
)

func TestMachineUtilizationCoversOnlyTheProcessorsOfTheNode(t *testing.T) {
	var meter machineMeter
	var processors unix.CPUSet
	processors.Set(1)
	meter.update("cpu1 5 5 5 5 5 5 5 5 5 5\n", &processors)
	const statistics = "cpu  900 0 0 0\ncpu0 900 0 0 0 0 0 0 0 0 0\ncpu1 35 15 15 25 15 5 15 15 35 5\nintr 1 2\n"
	assert.InDelta(t, 0.6, meter.update(statistics, &processors), 1e-9)
}
