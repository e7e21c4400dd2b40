package link

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/testbed/knownbug"
)

// addTightCapLinks starts sixteen links of unequal size and distance, with large packets. It returns the cap of which their audio takes 93%.
func (n *network) addTightCapLinks() (loads []*workload, mbps float64) {
	const audioShare, audioMbpsWithHeaders = 0.93, 0.0715
	for index := range 16 {
		roundTrip, channelCount := []time.Duration{118, 146, 118, 146, 198, 284, 328, 146}[index%8]*ms, []int{50, 50, 40, 40, 5, 4, 3, 20}[index%8]
		w := n.startWorkload(roundTrip, func(config *Config) { config.MaxPacketBytes = 59_000 })
		w.sender.SetBatchInterval(4 * ms)
		w.addChannels(channelCount, []float64{0.066, 0.072, 0.08})
		loads, mbps = append(loads, w), mbps+float64(channelCount)*audioMbpsWithHeaders/audioShare
	}
	return loads, mbps
}

// The audio keeps the queue level, and the small links must not take that for a longer path and probe for video.
func TestAudioThatBarelyFitsASharedCapStaysTimely(t *testing.T) {
	for _, sharedNode := range []string{"receiver", "sender", "sender-to-eight-sites"} {
		for _, countsBytes := range []bool{false, true} {
			for seed := range max(*seedCount, 2) {
				t.Run(fmt.Sprintf("%s/%t/%d", sharedNode, countsBytes, seed), func(t *testing.T) {
					t.Parallel()
					n := newNetwork(t, seed)
					map[string]*path{"receiver": &n.reverse, "sender": &n.forward, "sender-to-eight-sites": &n.forward}[sharedNode].lateAudio = &LateAudio{}
					loads, mbps := n.addTightCapLinks()
					if sharedNode == "sender-to-eight-sites" {
						for index, w := range loads {
							w.sender.config.Destination = Destination{site: fmt.Sprint(index % 8)}
						}
					}
					n.during(faultStart, faultEnd, conditions{mbps: mbps, countsBytes: countsBytes})
					n.runUntil(faultEnd + recoveryTime)
					assert.Zero(t, summarize(loads, Audio, 0, faultEnd).missingCount, "audio parts missing")
					assert.LessOrEqual(t, summarize(loads, Audio, faultStart+onsetTime, faultEnd).getPercentile(100), maxAudioDelay, "worst audio delay")
					for index, w := range loads {
						assert.Equal(t, NoCutoff, w.sender.getStatus().Cutoff, "the cutoff of link %d after the recovery", index)
					}
				})
			}
		}
	}
}

func TestLateAudioOfAnotherLinkCostsALongerLossyPathNoVideo(t *testing.T) {
	n := newNetwork(t, 0)
	n.forward.lateAudio = &LateAudio{}
	capped, longer := n.startWorkload(80*ms), n.startWorkload(80*ms)
	capped.addChannels(10, ladder)
	longer.addChannels(10, ladder)
	capped.sender.path = &path{conditions: conditions{mbps: 5 * audioMbps}}
	n.during(faultStart, Never, conditions{delay: 100 * ms, loss: 0.03})
	n.runUntil(faultEnd)
	require.True(t, longer.sender.connection.sharesLateAudio(longer.sender.getTime()))
	assert.Zero(t, longer.withheldAt, "the last time that video was withheld")
}

// assertLongerPathRegainsVideo keeps the audio to cappedPeers late. The link to peer sheds video
// under a short cap of its own, during which its path becomes longer.
func assertLongerPathRegainsVideo(t *testing.T, peer cluster.Node, cappedPeers ...cluster.Node) {
	self, n := cluster.Node{Region: "east", Site: "east"}, newNetwork(t, 0)
	n.forward.lateAudio = &LateAudio{}
	var loads []*workload
	for _, destination := range append(cappedPeers, peer) {
		w := n.startWorkload(80 * ms)
		w.sender.config.Destination = FindDestination(self, destination)
		loads = append(loads, w)
	}
	for _, w := range loads {
		w.addChannels(10, ladder)
	}
	capped, longer := loads[:len(cappedPeers)], loads[len(cappedPeers)]
	for _, w := range capped {
		w.sender.path = &path{conditions: conditions{mbps: 5 * audioMbps}}
	}
	n.runUntil(faultStart)
	n.forward.conditions = conditions{mbps: 30 * audioMbps, delay: 120 * ms}
	n.runUntil(faultStart + 4*time.Second)
	require.NotEqual(t, NoCutoff, longer.sender.getStatus().Cutoff, "the cutoff under the short cap")
	n.forward.conditions = conditions{delay: 120 * ms}
	n.runUntil(n.now + recoveryTime)
	for _, w := range capped {
		require.True(t, w.sender.connection.hasLateAudio())
	}
	assert.Equal(t, NoCutoff, longer.sender.getStatus().Cutoff, "the cutoff after the short cap")
}

func TestLongerPathRegainsVideoWhileAnotherDestinationHasLateAudio(t *testing.T) {
	for _, cappedPeer := range []cluster.Node{{Region: "east", Site: "nyc"}, {Region: "eu", Site: "eu"}} {
		t.Run(cappedPeer.Site, func(t *testing.T) {
			assertLongerPathRegainsVideo(t, cluster.Node{Region: "east", Site: "bos"}, cappedPeer)
		})
	}
}

func TestLongerPathRegainsVideoWhileTwoOtherDestinationsHaveLateAudio(t *testing.T) {
	knownbug.ExpectFailure(t, "LIVE-37", func(t *testing.T) {
		assertLongerPathRegainsVideo(t, cluster.Node{Region: "east", Site: "bos"}, cluster.Node{Region: "east", Site: "nyc"}, cluster.Node{Region: "eu", Site: "eu"})
	})
}

func TestLongerPathRegainsVideoWhileAnotherSiteOfItsRemoteRegionHasLateAudio(t *testing.T) {
	knownbug.ExpectFailure(t, "LIVE-37", func(t *testing.T) {
		assertLongerPathRegainsVideo(t, cluster.Node{Region: "eu", Site: "paris"}, cluster.Node{Region: "eu", Site: "london"})
	})
}
