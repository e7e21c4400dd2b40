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
)

const (
	// readLimit is the time within which a saved part must be readable.
	readLimit = 10 * time.Second
	// eventTimeError allows for the length of a part and the error of a host's clock offset.
	eventTimeError = 500 * time.Millisecond
)

// manifest is recording.json.
type manifest struct {
	SHA256 string
	Events []struct {
		ID     string
		Time   time.Time
		Offset float64
	}
	Parts []struct {
		Track, SHA256 string
		Index         uint64
	}
}

func formatPartPath(s *show, saved savedPart) string {
	return s.formatPath(partKey{int(saved.Track), saved.PartIndex})
}

func (s *show) formatPath(key partKey) string {
	return fmt.Sprintf("/v1/channels/%s/parts/%s/%d", s.ID, formatTrack(key.track), key.index)
}

// isLost reports a response that is right only because several disks were lost after saveTime.
func (s *show) isLost(saveTime time.Time, received response) bool {
	isLost := received.status == http.StatusNotFound && s.record.mayBeLost(saveTime)
	if isLost {
		s.record.countEvent("reads that found a part lost with several disks")
	}
	return isLost
}

// isUnavailable reports a response that claims nothing.
func isUnavailable(received response) bool {
	return received.status == 0 || received.status == http.StatusServiceUnavailable
}

func (s *show) checkSavedPart(saved savedPart, received response) {
	path := formatPartPath(s, saved)
	if s.isLost(saved.time, received) || !s.record.check("P1 a saved part reads back", received.status == http.StatusOK, "%s: %s", path, received) {
		return
	}
	var numbers []int
	if saved.IsBacklog {
		// A backlog record can also have the frames of other acknowledgements.
		samples, err := parseSamples(received.body)
		s.record.check("a part is well-formed CMAF", err == nil, "%s: %v", path, err)
		s.record.checkConstant("a backlog record has one content", path, hashContent(received.body))
		numbers = slices.Compact(slices.Sorted(slices.Values(s.listFrameNumbers(int(saved.Track), samples))))
		numbers = slices.DeleteFunc(numbers, func(number int) bool {
			return number < int(saved.FirstFrame) || number >= int(saved.FirstFrame)+saved.FrameCount
		})
	} else {
		_, numbers = s.checkPart(int(saved.Track), saved.PartIndex, received.body)
	}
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
		// The first node may be the one that has failed, so one of another region is asked too.
		requestContext, cancel := context.WithCancel(ctx)
		responses, firstIndex, requestTime := make(chan response, 2), random.IntN(len(nodes)), time.Now()
		for offset := range cap(responses) {
			go func() {
				responses <- running.callAPI(requestContext, nodes[(firstIndex+offset*len(nodes)/2)%len(nodes)].APIURL, http.MethodGet, formatPartPath(s, saved), "")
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
func (s *show) checkManifest(received response, parts []savedPart, tracks ...int) (parsed manifest) {
	if len(parts) > 0 && s.isLost(parts[len(parts)-1].time, received) {
		return parsed
	}
	if !s.record.check("P1 a recording exists", received.status == http.StatusOK && json.Unmarshal(received.body, &parsed) == nil, "%s: %s", s.ID, received) {
		return parsed
	}
	hashes, missingParts := map[string]string{}, []string{}
	for _, part := range parsed.Parts {
		hashes[fmt.Sprint(part.Track, "/", part.Index)] = part.SHA256
	}
	for _, saved := range parts {
		if key := fmt.Sprint(formatTrack(int(saved.Track)), "/", saved.PartIndex); saved.IsBacklog {
			// Late frames are in no part. checkRecordedFrames requires them in the file.
			continue
		} else if hashes[key] != "" {
			s.record.checkPartHash(s.ID, int(saved.Track), saved.PartIndex, hashes[key])
		} else if slices.Contains(tracks, int(saved.Track)) && !s.record.mayBeLost(saved.time) {
			missingParts = append(missingParts, key)
		}
	}
	s.record.check("P1 a recording has every saved part", len(missingParts) == 0, "%s lacks %d parts: %v", s.ID, len(missingParts), missingParts[:min(len(missingParts), 10)])
	return parsed
}

// sendEventsContinuously repeats each event at random nodes until one confirms or refuses it.
func (s *show) sendEventsContinuously(ctx context.Context, running *cluster, random *rand.Rand) {
	nodes := running.listNodes("regional")
	var firstTime time.Time
	for number, attempt := 0, 0; sleepContext(ctx, 300*time.Millisecond); attempt++ {
		id, wasLive := fmt.Sprint(s.ID, "-bid-", number), s.isLive(time.Now())
		if attempt == 0 {
			s.mutex.Lock()
			firstTime, s.eventTimes[id] = time.Now(), time.Now()
			s.mutex.Unlock()
		}
		// The short timeout leaves some outcomes unknown.
		received := sendRequest(ctx, running.client, time.Duration(100+random.IntN(1500))*time.Millisecond, http.MethodPost,
			nodes[random.IntN(len(nodes))].APIURL+"/v1/channels/"+s.ID+"/events", running.APIToken, fmt.Sprintf(`{"id": %q, "type": "bid"}`, id))
		s.record.check("a bid in a live show is saved or unknown", !wasLive || received.status == http.StatusCreated || isUnavailable(received), "%s: %s", id, received)
		var saved struct {
			PartIndex uint64 `json:"part_index"`
			Time      time.Time
		}
		if received.status == http.StatusCreated && json.Unmarshal(received.body, &saved) == nil {
			s.checkEventPart(id, saved.PartIndex)
			s.record.checkTimed("an event's time is that of its request", saved.Time.After(firstTime.Add(-eventTimeError)) && saved.Time.Before(time.Now().Add(eventTimeError)),
				"%s has the time %s, %s after its first request", id, saved.Time, saved.Time.Sub(firstTime))
			s.savedEvents, number, attempt = append(s.savedEvents, id), number+1, -1
		} else if attempt == 0 && !isUnavailable(received) {
			s.refusedEvents, number, attempt = append(s.refusedEvents, id), number+1, -1
		}
	}
}

// readEverything checks each saved or viewed part and the recording of a show that has ended.
func (s *show) readEverything(t *testing.T, running *cluster) {
	parts, deadline := s.listSavedParts(), time.Now().Add(progressTimeout)
	var group errgroup.Group
	group.SetLimit(32)
	readPart := func(path string, check func(response)) {
		group.Go(func() error {
			for ; ; time.Sleep(200 * time.Millisecond) {
				if received := running.callAPI(t.Context(), running.APIURL, http.MethodGet, path, ""); !isUnavailable(received) || time.Now().After(deadline) {
					check(received)
					return nil
				}
			}
		})
	}
	for _, saved := range parts {
		readPart(formatPartPath(s, saved), func(received response) { s.checkSavedPart(saved, received) })
	}
	for key, viewTime := range s.viewedParts {
		readPart(s.formatPath(key), func(received response) {
			if !s.isLost(viewTime, received) && s.record.check("P1 a part that a viewer got reads back", received.status == http.StatusOK, "%s: %s", s.formatPath(key), received) {
				s.checkPart(key.track, key.index, received.body)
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
	for _, id := range s.savedEvents {
		s.record.check("a recording has each confirmed event once", eventCounts[id] == 1 || eventCounts[id] == 0 && s.mayHaveLostEvent(id), "%s appears %d times", id, eventCounts[id])
	}
	for _, id := range s.refusedEvents {
		s.record.check("a refused event is not saved", eventCounts[id] == 0, "%s", id)
	}
	if !s.isNative() || len(parsed.Parts) == 0 {
		return
	}
	s.checkRecordingFile(running.requireAPI(t, http.MethodGet, path+".mp4", "").body, parsed)
}
