package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/client"
)

func TestEventIsOneLineOfThreeFields(t *testing.T) {
	for expected, event := range map[string]client.TimedEvent{
		`bid-1 bid {"name": "Zoë"}`:                      {ID: "bid-1", Type: "bid", Data: []byte(`{"name": "Zoë"}`)},
		`"1\n10:00 event 2" bid\x1b[2J {\n"a":"\u202e"}`: {ID: "1\n10:00 event 2", Type: "bid\x1b[2J", Data: []byte("{\n\"a\":\"\u202e\"}")},
	} {
		require.Equal(t, expected, escapeUnprintable(formatEvent(event)))
	}
}
