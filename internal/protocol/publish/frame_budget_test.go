package publish

import (
	"bytes"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
)

func TestFrameBudgetHoldsOnlyIncompleteFrames(t *testing.T) {
	track := media.TrackVideo0
	var input []byte
	for _, fragment := range []Fragment{
		{Track: track, Number: 1, Size: 100, Data: []byte{0}},
		{Track: track, Number: 2, Size: 2, Data: []byte{0}},
		{Track: track, Number: 2, Size: 2, Offset: 1, Data: []byte{0}},
		{Track: track, Number: 3, Size: 50, Data: []byte{0}},
	} {
		input = Append(input, fragment)
	}
	var budget FrameBudget
	reader := NewReader(bytes.NewReader(input))
	release := reader.ShareBudget(&budget)
	_, err := reader.Read()
	require.NoError(t, err)
	require.Zero(t, budget.reservedBytes.Load())
	_, err = reader.Read()
	require.ErrorIs(t, err, io.EOF)
	require.EqualValues(t, 50, budget.reservedBytes.Load())
	release()
	require.Zero(t, budget.reservedBytes.Load())
}
