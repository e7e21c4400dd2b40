package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/topology"
	"github.com/sobel-market/livedge/internal/testbed/emulator"
	"github.com/sobel-market/livedge/internal/testbed/launcher"
)

type numberedEvent struct {
	Sequence uint64
	ID       string
}

// postEvent returns status 0 if the request fails. It is safe for concurrent use.
func (c *apiClient) postEvent(httpClient *http.Client, channel, body string) (status int, saved numberedEvent) {
	request, _ := http.NewRequestWithContext(c.t.Context(), http.MethodPost, c.APIURL+"/v1/channels/"+channel+"/events", strings.NewReader(body))
	request.Header.Set("Authorization", "Bearer "+c.APIToken)
	response, err := httpClient.Do(request)
	if err != nil {
		return 0, saved
	}
	defer response.Body.Close()
	content, _ := io.ReadAll(response.Body)
	if response.StatusCode == http.StatusCreated {
		assert.NoError(c.t, json.Unmarshal(content, &saved))
	}
	return response.StatusCode, saved
}

// saveEvent repeats the request for an event with id while its outcome is unknown.
func (c *apiClient) saveEvent(channel, id string) numberedEvent {
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
		status, saved := c.postEvent(http.DefaultClient, channel, fmt.Sprintf(`{"id":%q,"type":"bid"}`, id))
		if status != http.StatusServiceUnavailable || time.Now().After(deadline) {
			assert.Equal(c.t, http.StatusCreated, status, "event %s", id)
			return saved
		}
	}
}

func (c *apiClient) listRecordedEvents(channel string) []numberedEvent {
	var manifest struct{ Events []numberedEvent }
	waitUntil(c.t, 30*time.Second, func() error {
		status, body := c.send("GET /v1/channels/"+channel+"/recording.json?rendition=audio", "")
		if status != http.StatusOK {
			return fmt.Errorf("the recording has status %d: %s", status, body)
		}
		return json.Unmarshal(body, &manifest)
	})
	return manifest.Events
}

// eventViewer is a Go viewer that records its timed events.
type eventViewer struct {
	name     string
	lastMile *emulator.LastMile

	mutex  sync.Mutex // guards events
	events []numberedEvent
}

// startEventViewer returns once the viewer plays.
func startEventViewer(t *testing.T, running *launcher.Cluster, channel, site string, protocol client.Protocol) *eventViewer {
	started := &eventViewer{name: fmt.Sprintf("the viewer at %s with protocol %d", site, protocol), lastMile: emulator.NewLastMile(emulator.Profile{})}
	var isPlaying atomic.Bool
	viewer, err := client.NewViewer(client.ViewerOptions{
		EdgeURLs: []string{running.InSite(site)[0].HTTPURL}, Channel: channel, Protocol: protocol, Dial: started.lastMile.DialContext,
		Trace: client.ViewerTrace{
			OnPlayed: func(client.ViewerPlayed) { isPlaying.Store(true) },
			OnTimedEvent: func(event client.TimedEvent) {
				started.mutex.Lock()
				defer started.mutex.Unlock()
				started.events = append(started.events, numberedEvent{event.Sequence, event.ID})
			},
		},
	})
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() { assert.NoError(t, viewer.Run(ctx)) })
	t.Cleanup(func() { cancel(); group.Wait() })
	require.Eventually(t, isPlaying.Load, 30*time.Second, 50*time.Millisecond, "%s does not play", started.name)
	return started
}

func (v *eventViewer) requireEvents(t *testing.T, expected []numberedEvent) {
	t.Helper()
	listEvents := func() []numberedEvent {
		v.mutex.Lock()
		defer v.mutex.Unlock()
		return slices.Clone(v.events)
	}
	for deadline := time.Now().Add(20 * time.Second); len(listEvents()) < len(expected) && time.Now().Before(deadline); {
		time.Sleep(100 * time.Millisecond)
	}
	require.Equal(t, expected, listEvents(), v.name)
}

// startBidders sends overlapping bids through each of nodeNames until stop is called. stop returns the responses in order of sequence.
func startBidders(api *apiClient, channel string, nodeNames ...string) (stop func() []numberedEvent) {
	var mutex sync.Mutex
	var saved []numberedEvent
	var group sync.WaitGroup
	ctx, cancel := context.WithCancel(api.t.Context())
	for _, name := range nodeNames {
		bidder := api.viaNode(name)
		group.Go(func() {
			for number := 0; ctx.Err() == nil; number++ {
				group.Go(func() {
					event := bidder.saveEvent(channel, fmt.Sprint(name, "-", number))
					mutex.Lock()
					defer mutex.Unlock()
					saved = append(saved, event)
				})
				time.Sleep(100 * time.Millisecond)
			}
		})
	}
	stop = func() []numberedEvent {
		cancel()
		group.Wait()
		return slices.SortedFunc(slices.Values(saved), func(a, b numberedEvent) int { return int(a.Sequence) - int(b.Sequence) })
	}
	api.t.Cleanup(func() { stop() })
	return stop
}

func (c *apiClient) getReplicas(channel string) []string {
	var record struct{ Replicas []string }
	require.NoError(c.t, json.Unmarshal(c.call(200, "GET /v1/channels/"+channel, ""), &record))
	return record.Replicas
}

func TestConcurrentBidsHaveOneOrderThroughAReplacementAndAKilledOrigin(t *testing.T) {
	layout := newSmallTopology()
	layout.Regions = append(layout.Regions, topology.Region{Name: "south"})
	for _, region := range []string{"east", "west", "north"} {
		layout.RoundTrips = append(layout.RoundTrips, cluster.RoundTrip{From: region, To: "south", Milliseconds: 220})
	}
	running := startCluster(t, launcher.Options{Topology: layout})
	api := newAPIClient(t, running).viaNode("west-registry-0")
	startHost(t, running, createChannel(t, running, "auction", "east"), useLowBitrates)
	api.waitForShowState("auction", "live")
	viewers := []*eventViewer{
		startEventViewer(t, running, "auction", "east-1", client.ProtocolPush), startEventViewer(t, running, "auction", "west-1", client.ProtocolHLS),
		startEventViewer(t, running, "auction", "west-1", client.ProtocolPush), startEventViewer(t, running, "auction", "east-1", client.ProtocolHLS),
	}
	stopBidders := startBidders(api, "auction", "east-registry-0", "north-registry-0", "south-controller-0")
	time.Sleep(time.Second)

	// The bids of the distant node reach the origin after later ones have been played.
	heal := api.partition("node/south-controller-0", "")
	time.Sleep(1500 * time.Millisecond)
	heal()

	// Two viewers miss more than an edge keeps.
	for _, viewer := range viewers[2:] {
		viewer.lastMile.SetProfile(emulator.Profile{Conditions: emulator.Conditions{Partition: true}})
		time.AfterFunc(8*time.Second, func() { viewer.lastMile.SetProfile(emulator.Profile{}) })
	}
	api.call(204, "PUT /v1/nodes/north-regional-0/drain", "")
	waitUntil(t, 30*time.Second, func() error {
		if replicas := api.getReplicas("auction"); slices.Contains(replicas, "north-regional-0") {
			return fmt.Errorf("the replicas are %v", replicas)
		}
		return nil
	})
	require.NoError(t, running.Kill(t.Context(), api.callObject(200, "GET /v1/channels/auction/show", "")["origin"].(string)))
	time.Sleep(10 * time.Second)

	saved := stopBidders()
	require.Greater(t, len(saved), 200)
	for position, event := range saved {
		require.Equal(t, uint64(position+1), event.Sequence, "event %s", event.ID)
	}
	for _, viewer := range viewers {
		viewer.requireEvents(t, saved)
	}
	require.Equal(t, saved, api.listRecordedEvents("auction"))
}

func TestEventSequenceContinuesInTheNextShowAndJumpsInANewGeneration(t *testing.T) {
	t.Parallel()
	running := startCluster(t, launcher.Options{})
	api := newAPIClient(t, running)
	channel := createChannel(t, running, "auction", "east")
	firstShow := startHost(t, running, channel, endShowOnStop)
	api.waitForShowState("auction", "live")
	saved := []numberedEvent{api.saveEvent("auction", "first")}
	require.NoError(t, firstShow.stop())
	api.waitForShowState("auction", "ended")

	startHost(t, running, channel, useLowBitrates)
	api.waitForShowState("auction", "live")
	viewer := startEventViewer(t, running, "auction", "west-1", client.ProtocolPush)
	viewer.lastMile.SetProfile(emulator.Profile{Conditions: emulator.Conditions{Partition: true}})
	saved = append(saved, api.saveEvent("auction", "second"))
	api.restartRegionalNodes(nil)
	saved = append(saved, api.saveEvent("auction", "third"))
	require.Equal(t, []numberedEvent{{1, "first"}, {2, "second"}, {1<<32 + 1, "third"}}, saved)
	require.Equal(t, saved[1], api.saveEvent("auction", "second"))
	time.Sleep(6 * time.Second)
	viewer.lastMile.SetProfile(emulator.Profile{})
	viewer.requireEvents(t, saved[1:])
	require.Equal(t, saved, api.listRecordedEvents("auction"))
}

func TestControlEventIsSavedWithinABurstOfBids(t *testing.T) {
	running := startCluster(t, launcher.Options{})
	api := newAPIClient(t, running).viaNode("west-registry-0")
	startHost(t, running, createChannel(t, running, "auction", "east"), useLowBitrates)
	api.waitForShowState("auction", "live")
	viewer := startEventViewer(t, running, "auction", "west-1", client.ProtocolPush)
	api.call(400, "POST /v1/channels/auction/events", `{"type":"close","priority":"high"}`)

	const bidCount, connectionCount = 5000, 250
	httpClient := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: connectionCount}}
	defer httpClient.CloseIdleConnections()
	var sentCount, refusedCount atomic.Int64
	var bidders sync.WaitGroup
	defer bidders.Wait()
	for range connectionCount {
		bidders.Go(func() {
			for sentCount.Add(1) <= bidCount {
				if status, _ := api.postEvent(httpClient, "auction", `{"type":"bid"}`); status != http.StatusCreated && assert.Equal(t, http.StatusTooManyRequests, status) {
					refusedCount.Add(1)
				}
			}
		})
	}
	require.Eventually(t, func() bool { return refusedCount.Load() > 500 }, 30*time.Second, time.Millisecond)
	closing := api.callObject(201, "POST /v1/channels/auction/events", `{"id":"close","type":"close","priority":"control"}`)
	require.Equal(t, "control", closing["priority"])
	bidders.Wait()

	recorded := api.listRecordedEvents("auction")
	require.Len(t, recorded, bidCount-int(refusedCount.Load())+1)
	require.Contains(t, recorded, numberedEvent{uint64(closing["sequence"].(float64)), "close"})
	viewer.requireEvents(t, recorded)
}
