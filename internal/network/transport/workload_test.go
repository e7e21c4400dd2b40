package transport_test

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/config"
	"github.com/sobel-market/livedge/internal/control/topology"
	"github.com/sobel-market/livedge/internal/network/transport"
	"github.com/sobel-market/livedge/internal/node/service/servicetest"
	"github.com/sobel-market/livedge/internal/testbed/emulator"
)

const (
	partDuration  = 200 * time.Millisecond
	videoDeadline = time.Second
	// audioPartBytes is 64 kbit/s with an index entry.
	audioPartBytes = 1750
	audioMbps      = 0.064
	receiverName   = "receiver"
)

// renditionBitrates is the ladder, by rank.
var renditionBitrates = []float64{500_000, 1_200_000, 2_500_000}

// emulatedLinks is a receiver in one region and senders in another.
type emulatedLinks struct {
	*servicetest.Cluster
	emulator *emulator.Server
	senders  []string
}

func startEmulatedLinks(t testing.TB, senderCount int, roundTrip time.Duration, disabledSafeguards ...string) *emulatedLinks {
	links := &emulatedLinks{}
	nodes := []cluster.Node{{Name: receiverName, Role: cluster.RoleRegional, Region: "west"}}
	for index := range senderCount {
		links.senders = append(links.senders, fmt.Sprintf("sender-%d", index))
		nodes = append(nodes, cluster.Node{Name: links.senders[index], Role: cluster.RoleRegional, Region: "east"})
	}
	roundTrips := []cluster.RoundTrip{{From: "east", To: "west", Milliseconds: float64(roundTrip.Milliseconds())}}
	proxyAddress := servicetest.ReserveAddress(t)
	proxies := emulator.AssignDialProxies(proxyAddress, append([]string{receiverName}, links.senders...))
	links.Cluster = servicetest.Start(t, servicetest.Options{Nodes: nodes, RoundTrips: roundTrips, Configure: func(settings *config.Node) {
		settings.DialProxy, settings.Testing.DisabledSafeguards = proxies[settings.Name], disabledSafeguards
	}})
	var err error
	links.emulator, err = emulator.Start(t.Context(), emulator.Options{
		Topology: topology.Topology{RoundTrips: roundTrips}, Nodes: links.Membership.Nodes, ProxyAddress: proxyAddress,
	})
	require.NoError(t, err)
	for _, name := range links.senders {
		require.Eventually(t, func() bool { return links.Node(name).Transport.Peer(receiverName).Alive }, testTimeout, pollPeriod)
	}
	return links
}

func (l *emulatedLinks) setFault(t testing.TB, direction string, conditions emulator.Conditions) {
	require.NoError(t, l.emulator.SetFault(emulator.Fault{ID: "test", Target: "region/west", Direction: direction, Conditions: conditions}))
}

// delivery is one part of a workload. arrivedAt is zero until it arrives.
type delivery struct {
	class             transport.Class
	size              int
	sentAt, arrivedAt time.Time
}

// workload offers each channel's audio and renditions, as an origin does, and records every admitted part.
type workload struct {
	stop func()

	mutex          sync.Mutex // guards the fields below
	deliveries     []delivery
	duplicateCount int
}

func startWorkload(t testing.TB, links *emulatedLinks, channelsPerSender int) *workload {
	w := &workload{}
	links.Node(receiverName).Transport.Handle(testKind, func(_ string, header, _ []byte) {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		index := binary.BigEndian.Uint64(header)
		part := &w.deliveries[index]
		if !part.arrivedAt.IsZero() {
			w.duplicateCount++
			return
		}
		part.arrivedAt = time.Now()
	})
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	for index, name := range links.senders {
		group.Go(func() {
			w.sendParts(ctx, links.Node(name).Transport, channelsPerSender, rand.New(rand.NewPCG(1, uint64(index))))
		})
	}
	w.stop = func() { cancel(); group.Wait() }
	t.Cleanup(w.stop)
	return w
}

func (w *workload) sendParts(ctx context.Context, sender *transport.Transport, channelCount int, random *rand.Rand) {
	payload, keys := make([]byte, 1<<18), make([]uint16, channelCount)
	for channel := range keys {
		keys[channel] = uint16(random.Uint32())
	}
	offer := func(message transport.Message, size int) {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		message.Kind, message.Header, message.Payload = testKind, binary.BigEndian.AppendUint64(nil, uint64(len(w.deliveries))), payload[:size]
		if sender.Offer(receiverName, message) {
			w.deliveries = append(w.deliveries, delivery{class: message.Class, size: size, sentAt: time.Now()})
		}
	}
	ticker := time.NewTicker(partDuration / time.Duration(channelCount))
	defer ticker.Stop()
	for count := 0; ctx.Err() == nil; count++ {
		<-ticker.C
		offer(transport.Message{Class: transport.Audio}, audioPartBytes)
		for rank, bitrate := range renditionBitrates {
			message := transport.Message{Class: transport.Video, ShedRank: uint8(rank), ShedKey: keys[count%channelCount], Deadline: sender.Now().Add(videoDeadline)}
			offer(message, int(bitrate/8*partDuration.Seconds()*(0.5+random.Float64())))
		}
	}
}

// summary describes the parts of one class that were sent in an interval.
type summary struct {
	// delays are those of the parts that arrived, in ascending order.
	delays       []time.Duration
	missingCount int
	// mbps counts the parts that arrived within videoDeadline.
	mbps float64
}

func (w *workload) summarize(class transport.Class, from, to time.Time) (result summary) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, part := range w.deliveries {
		switch delay := part.arrivedAt.Sub(part.sentAt); {
		case part.class != class || part.sentAt.Before(from) || !part.sentAt.Before(to):
		case part.arrivedAt.IsZero():
			result.missingCount++
		default:
			if result.delays = append(result.delays, delay); delay <= videoDeadline {
				result.mbps += float64(part.size) * 8 / 1e6 / to.Sub(from).Seconds()
			}
		}
	}
	slices.Sort(result.delays)
	return result
}

func (s summary) getPercentile(percent int) time.Duration {
	if len(s.delays) == 0 {
		return 0
	}
	return s.delays[(len(s.delays)-1)*percent/100]
}
