package audit

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	listedAgeLimit    = 5 * time.Second
	fetchableAgeLimit = 5500 * time.Millisecond
	failoverLimit     = 2 * time.Second
	// blockingTimeout exceeds the 3 s for which an edge holds a request.
	blockingTimeout = 4 * time.Second
)

var attributePattern = regexp.MustCompile(`([A-Z-]+)=(?:"([^"]*)"|([^,]*))`)

// listedPart is an EXT-X-PART with what the tags before it say.
type listedPart struct {
	uri, initURI                    string
	index, segment, discontinuities uint64
	indexInSegment                  int
	duration                        float64
	isIndependent                   bool
	captureTime                     time.Time
}

// listedSegment is a complete segment.
type listedSegment struct {
	uri         string
	captureTime time.Time
	parts       []listedPart
}

// hlsViewer implements docs/reference/hls.md for one track, and checks playlists against the HLS draft.
type hlsViewer struct {
	viewer
	track  int
	newest listedPart
	// hasPosition is true once newest is set.
	hasPosition bool
	// contents has the canonical parts that were fetched from the current edge.
	contents map[string][]byte
}

func (v *hlsViewer) run(ctx context.Context) {
	for sleepContext(ctx, 50*time.Millisecond) {
		channelURL, stay := v.selectNextEdge()
		v.contents = map[string][]byte{}
		// A stock player has no position after a switch of rendition or pathway.
		sendsPosition := v.hasPosition && v.random.IntN(2) == 0
		for deadline := time.Now().Add(stay); time.Now().Before(deadline) && v.reloadPlaylist(ctx, channelURL+formatTrack(v.track)+"/", sendsPosition); {
			sendsPosition = true
		}
	}
}

// reloadPlaylist fetches a playlist and all that it lists, and reports whether the edge is usable.
func (v *hlsViewer) reloadPlaylist(ctx context.Context, trackURL string, sendsPosition bool) bool {
	url, requestTime := trackURL+"playlist.m3u8", time.Now()
	if sendsPosition {
		url += fmt.Sprintf("?_HLS_msn=%d&_HLS_part=%d", v.newest.segment, v.newest.indexInSegment+1)
	}
	received := sendRequest(ctx, v.client, blockingTimeout, http.MethodGet, url, "", "")
	if received.status != 0 {
		state := received.header.Get("Livedge-State")
		v.record.check("P5 a live response has a state", state == "healthy" || state == "degraded", "%s: %q", url, state)
		v.record.checkTimed("P2 a position from another edge is valid", received.status != http.StatusBadRequest, "%s: %s", url, received)
	}
	if received.status != http.StatusOK {
		v.record.countEvent(fmt.Sprint("playlist responses with status ", received.status))
		return false
	}
	parts, segments := v.parsePlaylist(url, string(received.body))
	if !v.record.check("a playlist lists a part", len(parts) > 0, "%s:\n%s", url, received.body) {
		return false
	}
	newest, oldestTime := parts[len(parts)-1], parts[0].captureTime
	if len(segments) > 0 {
		oldestTime = segments[0].captureTime
	}
	v.record.checkLimit("P2 age of listed media", requestTime.Sub(oldestTime), listedAgeLimit, url)
	// Without a position, the guarantee rests on the nodes' estimates of cluster time.
	check := v.record.checkTimed
	if sendsPosition {
		check = func(rule string, isMet bool, format string, values ...any) {
			v.record.check(rule, isMet, format, values...)
		}
	}
	check("P2 the newest part never decreases", newest.index >= v.newest.index, "%s: %d after %d", url, newest.index, v.newest.index)
	if newest.index >= v.newest.index {
		v.newest, v.hasPosition = newest, true
	}
	for _, part := range parts {
		if !v.fetchListed(ctx, trackURL, part.initURI, part.captureTime) || !v.fetchPart(ctx, trackURL, part) {
			return false
		}
	}
	if v.random.IntN(10) == 0 {
		v.fetchElsewhere(ctx, parts[v.random.IntN(len(parts))])
	}
	for _, segment := range segments {
		if !v.fetchSegment(ctx, trackURL, segment) {
			return false
		}
	}
	return !bytes.Contains(received.body, []byte("#EXT-X-ENDLIST"))
}

// fetchElsewhere requires that one of the other sites supplies a listed part, as it must if this one is lost.
func (v *hlsViewer) fetchElsewhere(ctx context.Context, part listedPart) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	site, statuses, requestTime := v.cluster.findSiteName(v.edgeURLs[v.edgeIndex]), make(chan int, len(v.edgeURLs)), time.Now()
	others := slices.DeleteFunc(slices.Clone(v.edgeURLs), func(url string) bool { return v.cluster.findSiteName(url) == site })
	for _, url := range others {
		go func() {
			statuses <- sendRequest(ctx, v.client, failoverLimit, http.MethodGet, url+"/live/"+v.show.ID+"/"+formatTrack(v.track)+"/"+part.uri, "", "").status
		}()
	}
	var failures []int
	for range others {
		status := <-statuses
		if status == http.StatusOK {
			break
		}
		failures = append(failures, status)
	}
	v.record.checkTimed("P2 another site supplies a listed part", len(failures) < len(others) || ctx.Err() != nil || time.Since(part.captureTime) > fetchableAgeLimit,
		"%s: %s, listed by %s, gets %v after %s", v.name, part.uri, site, failures, time.Since(requestTime))
}

// fetchListed stores the content of uri, or nil for a slate or expired media, and reports whether the edge answered.
func (v *hlsViewer) fetchListed(ctx context.Context, trackURL, uri string, captureTime time.Time) bool {
	if _, isFetched := v.contents[uri]; isFetched {
		return true
	}
	received := sendRequest(ctx, v.client, blockingTimeout, http.MethodGet, trackURL+uri, "", "")
	if received.status == 0 {
		return false
	}
	age := time.Since(captureTime)
	v.record.checkTimed("P2 a listed URI answers 200", received.status == http.StatusOK || age > fetchableAgeLimit, "%s%s at age %s: %s", trackURL, uri, age, received)
	if v.contents[uri] = nil; received.status == http.StatusOK && received.header.Get("Livedge-Fallback") == "" {
		v.contents[uri] = received.body
	}
	return true
}

func (v *hlsViewer) fetchPart(ctx context.Context, trackURL string, part listedPart) bool {
	_, wasFetched := v.contents[part.uri]
	isAnswered := v.fetchListed(ctx, trackURL, part.uri, part.captureTime)
	if content := v.contents[part.uri]; !wasFetched && content != nil {
		samples, _ := v.show.checkViewedPart(v.track, part.index, content)
		v.record.check("HLS an independent part starts with a keyframe", !part.isIndependent || len(samples) == 0 || samples[0].isSync, "%s%s", trackURL, part.uri)
	}
	return isAnswered
}

func (v *hlsViewer) fetchSegment(ctx context.Context, trackURL string, segment listedSegment) bool {
	_, wasFetched := v.contents[segment.uri]
	isAnswered := v.fetchListed(ctx, trackURL, segment.uri, segment.captureTime)
	var expected []byte
	for _, part := range segment.parts {
		if v.contents[part.uri] == nil {
			return isAnswered
		}
		expected = append(expected, v.contents[part.uri]...)
	}
	if content := v.contents[segment.uri]; !wasFetched && content != nil && expected != nil {
		v.record.check("HLS a segment is its parts", bytes.Equal(content, expected), "%s%s", trackURL, segment.uri)
	}
	return isAnswered
}

func (v *hlsViewer) parsePlaylist(url, text string) (parts []listedPart, segments []listedSegment) {
	var next listedPart
	var segment listedSegment
	var targetDuration, partTarget float64
	keyPrefix := v.show.ID + "/" + formatTrack(v.track) + "/"
	for line := range strings.SplitSeq(strings.TrimSpace(text), "\n") {
		tag, value, _ := strings.Cut(line, ":")
		attributes := map[string]string{}
		for _, match := range attributePattern.FindAllStringSubmatch(value, -1) {
			attributes[match[1]] = match[2] + match[3]
		}
		switch tag {
		case "#EXT-X-TARGETDURATION":
			targetDuration = parseDecimal(value)
		case "#EXT-X-PART-INF":
			partTarget = parseDecimal(attributes["PART-TARGET"])
		case "#EXT-X-MEDIA-SEQUENCE":
			next.segment = uint64(parseDecimal(value))
		case "#EXT-X-DISCONTINUITY-SEQUENCE":
			next.discontinuities = uint64(parseDecimal(value))
		case "#EXT-X-DISCONTINUITY":
			next.discontinuities++
		case "#EXT-X-MAP":
			next.initURI = attributes["URI"]
		case "#EXT-X-PROGRAM-DATE-TIME":
			next.captureTime, _ = time.Parse(time.RFC3339Nano, value)
			segment.captureTime = next.captureTime
		case "#EXT-X-PART":
			next.uri, next.duration, next.isIndependent = attributes["URI"], parseDecimal(attributes["DURATION"]), attributes["INDEPENDENT"] == "YES"
			digits, _, _ := strings.Cut(next.uri, ".")
			next.index = uint64(parseDecimal(digits))
			v.record.checkConstant("P2 a listed part never changes", keyPrefix+digits, fmt.Sprint(next))
			v.record.check("HLS a part is within PART-TARGET", next.duration <= partTarget, "%s: %s", url, line)
			if len(segment.parts) > 0 {
				previous := segment.parts[len(segment.parts)-1]
				v.record.check("HLS a dependent inner part has 85% of PART-TARGET", previous.isIndependent || previous.duration >= 0.85*partTarget, "%s: %+v", url, previous)
			}
			parts, segment.parts = append(parts, next), append(segment.parts, next)
			next.indexInSegment, next.captureTime = next.indexInSegment+1, next.captureTime.Add(time.Duration(next.duration*float64(time.Second)))
		case "#EXTINF":
			v.record.check("HLS a segment is within TARGETDURATION", math.Round(parseDecimal(strings.TrimSuffix(value, ","))) <= targetDuration, "%s: %s", url, line)
			v.record.checkConstant("P2 a listed segment never changes", fmt.Sprint(keyPrefix, next.segment), fmt.Sprint(value, segment.captureTime, next.discontinuities, next.initURI))
		default:
			if !strings.HasPrefix(line, "#") {
				segment.uri = line
				segments, segment = append(segments, segment), listedSegment{}
				next.segment, next.indexInSegment = next.segment+1, 0
			}
		}
	}
	return parts, segments
}

func parseDecimal(text string) float64 {
	value, _ := strconv.ParseFloat(text, 64)
	return value
}
