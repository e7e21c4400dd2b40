package bench

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOriginStartsAreSummedOverNodesAndProcesses(t *testing.T) {
	totals := map[string]int{}
	addOriginStarts(totals, map[string]int{"ch0": 1, "ch1": 1}, map[string]int{"ch0": 3, "ch1": 1, "ch2": 1})
	afterRestart := addOriginStarts(totals, map[string]int{"ch0": 4}, map[string]int{"ch0": 1})
	require.Equal(t, &OriginStarts{Total: 4, MaxPerChannel: 3}, afterRestart)
}
