package gateway

import (
	"bytes"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/ingest/source"
	"github.com/sobel-market/livedge/internal/media/bitstream"
)

// measureAllocatedBytes stands for the work of a parser. It requires a test that is not parallel.
func measureAllocatedBytes(run func()) int {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	run()
	runtime.ReadMemStats(&after)
	return int(after.TotalAlloc - before.TotalAlloc)
}

func TestADTSChecksumsAreRemovedInLinearTime(t *testing.T) {
	const frameCount = 20_000
	data := bytes.Repeat([]byte{0xff, 0xf0, 0x4c, 0x80, 0x01, 0x5f, 0xfc, 1, 2, 3}, frameCount)
	reader := aacReader{report: func(Defect, error) {}}
	assert.Less(t, measureAllocatedBytes(func() { require.Len(t, reader.readADTS(data), frameCount) }), 200*len(data))
}

func TestParameterSetsBeforeTheFirstPictureAreReadInLinearTime(t *testing.T) {
	var sets []byte
	for id := 128; id < 256; id++ {
		// The identifier id-1 has a Golomb code of 15 bits, and that of the missing SPS has one.
		sets = bitstream.AppendNALUnit(sets, []byte{0x68, byte(id >> 7), byte(id<<1) | 1, 0x80})
	}
	data, assembler := bytes.Repeat(sets, 200), newPictureAssembler(func(Defect, error) {})
	assert.Less(t, measureAllocatedBytes(func() { require.NoError(t, assembler.addPacket(source.Packet{Data: data})) }), 100*len(data))
}

func TestEachSliceScansABoundedNumberOfLeadingUnits(t *testing.T) {
	assembler := newPictureAssembler(func(Defect, error) {})
	require.NoError(t, assembler.addPacket(source.Packet{IsConfig: true, Data: newConfigPacket(0, 320).Data}))
	require.NoError(t, assembler.addPacket(source.Packet{Data: slices.Repeat(bitstream.AppendNALUnit(nil, []byte{0x68}), 50_000)}))
	assert.LessOrEqual(t, len(assembler.leading), 512)
}
