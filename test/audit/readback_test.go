package audit

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/sobel-market/livedge/client"
)

// readLimit is the time within which a saved part must be readable.
const readLimit = 10 * time.Second

// manifest is recording.json.
type manifest struct {
	SHA256 string
	Events []struct{ ID string }
	Parts  []struct {
		Track, SHA256 string
		Index         uint64
	}
}

func formatPartPath(s *show, saved client.Acknowledgement) string {
	return fmt.Sprintf("/v1/channels/%s/parts/%s/%d", s.ID, formatTrack(int(saved.Track)), saved.PartIndex)
}

// isUnavailable reports a response that claims nothing.
func isUnavailable(received response) bool {
	return received.status == 0 || received.status == http.StatusServiceUnavailable
}

func (s *show) checkSavedPart(saved client.Acknowledgement, received response) {
	path := formatPartPath(s, saved)
	if !s.record.check("P1 a saved part reads back", received.status == http.StatusOK, "%s: %s", path, received) {
		return
	}
	_, numbers := s.checkPart(int(saved.Track), saved.PartIndex, received.body)
	isComplete := len(numbers) == saved.FrameCount && numbers[0] == int(saved.FirstFrame) && numbers[len(numbers)-1] == int(saved.FirstFrame)+saved.FrameCount-1
	s.record.check("P1 a saved part has the acknowledged frames", isComplete, "%s has %v, expected %+v", path, numbers, saved)
}

// readPartsContinuously reads random saved parts, half of them just acknowledged, through random nodes.
func (s *show) readPartsContinuously(ctx context.Context, running *cluster, random *rand.Rand) {
	for nodes := running.listNodes("regional"); sleepContext(ctx, 100*time.Millisecond); {
		parts := s.listSavedParts()
		if len(parts) == 0 {
			continue
		}
		saved := parts[max(len(parts)-1-random.IntN(2)*random.IntN(len(parts)), 0)]
		// The first node may be the one that has failed, so a second one is asked too.
		requestContext, cancel := context.WithCancel(ctx)
		responses, firstIndex, requestTime := make(chan response, 2), random.IntN(len(nodes)), time.Now()
		for offset := range cap(responses) {
			go func() {
				responses <- running.callAPI(requestContext, nodes[(firstIndex+offset)%len(nodes)].APIURL, http.MethodGet, formatPartPath(s, saved), "")
			}()
		}
		received := <-responses
		if isUnavailable(received) {
			received = <-responses
		}
		cancel()
		s.record.checkTimed("P1 a saved part is available", !isUnavailable(received) || ctx.Err() != nil, "%s: %s", formatPartPath(s, saved), received)
		if !isUnavailable(received) {
			s.record.checkLimit("P1 time to read a saved part", time.Since(requestTime), readLimit, formatPartPath(s, saved))
			s.checkSavedPart(saved, received)
		}
	}
}

// readManifestsContinuously requires that a recording is complete or unavailable.
func (s *show) readManifestsContinuously(ctx context.Context, running *cluster, random *rand.Rand) {
	for nodes := running.listNodes("regional"); sleepContext(ctx, time.Second); {
		s.readManifest(ctx, running, nodes[random.IntN(len(nodes))])
	}
}

func (s *show) readManifest(ctx context.Context, running *cluster, source node) {
	parts := s.listSavedParts()
	received := running.callAPI(ctx, source.APIURL, http.MethodGet, "/v1/channels/"+s.ID+"/recording.json?rendition=audio", "")
	if len(parts) > 0 && !isUnavailable(received) {
		s.checkManifest(received, parts, trackAudio)
	}
}

// checkManifest requires that a manifest lists those of parts that are on tracks.
func (s *show) checkManifest(received response, parts []client.Acknowledgement, tracks ...int) (parsed manifest) {
	if !s.record.check("P1 a recording exists", received.status == http.StatusOK && json.Unmarshal(received.body, &parsed) == nil, "%s: %s", s.ID, received) {
		return parsed
	}
	hashes, missingParts := map[string]string{}, []string{}
	for _, part := range parsed.Parts {
		hashes[fmt.Sprint(part.Track, "/", part.Index)] = part.SHA256
	}
	for _, saved := range parts {
		if key := fmt.Sprint(formatTrack(int(saved.Track)), "/", saved.PartIndex); hashes[key] != "" {
			s.record.checkPartHash(s.ID, int(saved.Track), saved.PartIndex, hashes[key])
		} else if slices.Contains(tracks, int(saved.Track)) {
			missingParts = append(missingParts, key)
		}
	}
	s.record.check("P1 a recording has every saved part", len(missingParts) == 0, "%s lacks %d parts: %v", s.ID, len(missingParts), missingParts[:min(len(missingParts), 10)])
	return parsed
}

// sendEventsContinuously repeats each event at random nodes until one confirms it.
func (s *show) sendEventsContinuously(ctx context.Context, running *cluster, random *rand.Rand) {
	nodes := running.listNodes("regional")
	for number := 0; sleepContext(ctx, 300*time.Millisecond); {
		id := fmt.Sprint(s.ID, "-bid-", number)
		// The short timeout leaves some outcomes unknown.
		received := sendRequest(ctx, running.client, time.Duration(100+random.IntN(1500))*time.Millisecond, http.MethodPost,
			nodes[random.IntN(len(nodes))].APIURL+"/v1/channels/"+s.ID+"/events", running.APIToken, fmt.Sprintf(`{"id": %q, "type": "bid"}`, id))
		var saved struct {
			PartIndex uint64 `json:"part_index"`
		}
		if received.status == http.StatusCreated && json.Unmarshal(received.body, &saved) == nil {
			s.record.checkConstant("an event has one part", id, fmt.Sprint(saved.PartIndex))
			s.mutex.Lock()
			s.savedEvents[id] = saved.PartIndex
			s.mutex.Unlock()
			number++
		}
	}
}

// readEverything checks each saved part and the recording of a show that has ended.
func (s *show) readEverything(t *testing.T, running *cluster) {
	parts := s.listSavedParts()
	var group errgroup.Group
	group.SetLimit(32)
	for _, saved := range parts {
		group.Go(func() error {
			for deadline := time.Now().Add(progressTimeout); ; time.Sleep(200 * time.Millisecond) {
				if received := running.callAPI(t.Context(), running.APIURL, http.MethodGet, formatPartPath(s, saved), ""); !isUnavailable(received) || time.Now().After(deadline) {
					s.checkSavedPart(saved, received)
					return nil
				}
			}
		})
	}
	require.NoError(t, group.Wait())

	path := "/v1/channels/" + s.ID + "/recording"
	parsed := s.checkManifest(running.requireAPI(t, http.MethodGet, path+".json", ""), parts, trackAudio, trackVideo0)
	eventCounts := map[string]int{}
	for _, event := range parsed.Events {
		eventCounts[event.ID]++
	}
	for id := range s.savedEvents {
		s.record.check("a recording has each confirmed event once", eventCounts[id] == 1, "%s appears %d times", id, eventCounts[id])
	}
	if !s.isNative() || len(parsed.Parts) == 0 {
		return
	}
	file := running.requireAPI(t, http.MethodGet, path+".mp4", "").body
	samples, err := parseSamples(file)
	s.record.check("a recording matches its manifest", err == nil && hashContent(file) == parsed.SHA256, "%s: %v", s.ID, err)
	for trackID, track := range map[uint32]int{1: trackVideo0, 2: trackAudio} {
		numbers := s.listFrameNumbers(track, slices.DeleteFunc(slices.Clone(samples), func(candidate sample) bool { return candidate.trackID != trackID }))
		repeatCount := 0
		for position := 1; position < len(numbers); position++ {
			if numbers[position] <= numbers[position-1] {
				repeatCount++
			}
		}
		s.record.check("P1 a recording has its frames once and in order", repeatCount == 0, "%s/%s goes backward %d times", s.ID, formatTrack(track), repeatCount)
	}
}
