package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/network/transport/link"
)

func TestFollowerBehindACapDoesNotSucceedALostOrigin(t *testing.T) {
	for seed := range uint64(10) {
		for cappedName, freeName := range map[string]string{"b": "c", "c": "b"} {
			s := startSeededStream(t, seed)
			s.findNode("a").links[cappedName].cappedUntil = time.Hour
			s.advance(time.Second)
			s.findNode("a").crash(time.Hour)
			s.advance(600 * time.Millisecond)
			require.Equal(t, freeName, s.findOrigin().name, "seed %d", seed)
		}
	}
}

func TestFollowersThatAreBothBehindACapElectOneWithoutDelay(t *testing.T) {
	s := startQuietStream(t)
	s.editLinks("a", func(link *simulatedLink) { link.cappedUntil = time.Hour })
	s.advance(time.Second)
	s.findNode("a").crash(time.Hour)
	s.advance(declinedLeadershipDelay)
	require.NotNil(t, s.findOrigin())
}

func TestOnlyShedLiveVideoIsInboundCongestion(t *testing.T) {
	for cutoff, expected := range map[link.Priority]bool{
		link.NewPriority(link.Video, 0, 0):                   true,
		link.NewPriority(link.Video, link.RanksPerBand-1, 0): true,
		link.NewPriority(link.Video, link.RanksPerBand, 0):   false,
		link.NoCutoff: false,
	} {
		require.Equal(t, expected, DescribeLink(&link.Status{PeerCutoff: cutoff}).InboundCongested, "cutoff %#x", cutoff)
	}
}
