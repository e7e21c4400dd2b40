package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/testbed/launcher"
)

var playlistAttribute = regexp.MustCompile(`([A-Z-]+)=("[^"]*"|[^,]*)`)

// observedPart is a part that a playlist listed.
type observedPart struct {
	uri, initURI            string
	duration                time.Duration
	programTime, listedAt   time.Time
	discontinuitySequence   int
	isIndependent, isFiller bool
	samples                 []*fmp4.Sample
}

// playlistObserver follows one media playlist as a player does, and checks the
// rules of LL-HLS that depend on how the origin cuts.
type playlistObserver struct {
	t        *testing.T
	url      *url.URL
	parts    []*observedPart
	byURI    map[string]*observedPart
	sequence int
	hasEnded bool
	// nextPosition is the query of the next blocking reload.
	nextPosition string
}

func fetchBody(ctx context.Context, target string, headers ...string) ([]byte, *http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, target, nil)
	if err != nil {
		return nil, nil, err
	}
	for ; len(headers) > 0; headers = headers[2:] {
		request.Header.Set(headers[0], headers[1])
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("GET %s: status %d: %s", target, response.StatusCode, body)
	}
	return body, response, err
}

// observeTracks follows the playlists of tracks until the show or the returned function ends that.
func observeTracks(t *testing.T, edgeURL, channel string, tracks ...string) (stop func() map[string]*playlistObserver) {
	ctx, cancel := context.WithCancel(t.Context())
	var workers sync.WaitGroup
	observers := map[string]*playlistObserver{}
	for _, track := range tracks {
		playlistURL, err := url.Parse(edgeURL + "/live/" + channel + "/" + track + "/playlist.m3u8")
		require.NoError(t, err)
		observer := &playlistObserver{t: t, url: playlistURL, byURI: map[string]*observedPart{}}
		observers[track] = observer
		workers.Go(func() { observer.run(ctx) })
	}
	t.Cleanup(workers.Wait)
	return func() map[string]*playlistObserver {
		// The show ends after the reconnect window, which the tests set to a few seconds.
		defer time.AfterFunc(15*time.Second, cancel).Stop()
		workers.Wait()
		cancel()
		return observers
	}
}

func (o *playlistObserver) run(ctx context.Context) {
	for ctx.Err() == nil && !o.hasEnded {
		text, response, err := fetchBody(ctx, o.url.String()+o.nextPosition) //nolint:bodyclose // fetchBody closes it.
		if err == nil {
			o.readPlaylist(ctx, string(text))
			continue
		}
		if len(o.parts) > 0 && response != nil {
			assert.Equal(o.t, http.StatusServiceUnavailable, response.StatusCode, "playlist of a live show: %v", err)
		}
		time.Sleep(50 * time.Millisecond)
	}
}

func (o *playlistObserver) readPlaylist(ctx context.Context, text string) {
	assert.Contains(o.t, text, "#EXT-X-TARGETDURATION:1\n")
	assert.Contains(o.t, text, "PART-TARGET=0.214\n")
	var next observedPart
	var segment, partCount int
	var previous *observedPart
	for line := range strings.Lines(text) {
		tag, value, _ := strings.Cut(strings.TrimSpace(line), ":")
		attributes := map[string]string{}
		for _, match := range playlistAttribute.FindAllStringSubmatch(value, -1) {
			attributes[match[1]] = strings.Trim(match[2], `"`)
		}
		switch tag {
		case "#EXT-X-MEDIA-SEQUENCE":
			segment, _ = strconv.Atoi(value)
			assert.GreaterOrEqual(o.t, segment, o.sequence)
			o.sequence = segment
		case "#EXT-X-DISCONTINUITY-SEQUENCE":
			next.discontinuitySequence, _ = strconv.Atoi(value)
		case "#EXT-X-DISCONTINUITY":
			next.discontinuitySequence++
		case "#EXT-X-MAP":
			next.initURI = attributes["URI"]
		case "#EXT-X-PROGRAM-DATE-TIME":
			next.programTime, _ = time.Parse(time.RFC3339Nano, value)
		case "#EXT-X-PART":
			if previous != nil && !previous.isIndependent {
				assert.GreaterOrEqual(o.t, previous.duration, 214*time.Millisecond*85/100, "part %s", previous.uri)
			}
			next.uri, next.isIndependent = attributes["URI"], attributes["INDEPENDENT"] == "YES"
			next.duration, _ = time.ParseDuration(attributes["DURATION"] + "s")
			assert.LessOrEqual(o.t, next.duration, 214*time.Millisecond)
			previous, partCount = o.addPart(ctx, next), partCount+1
			next.programTime = next.programTime.Add(next.duration)
		case "#EXTINF":
			duration, _ := time.ParseDuration(strings.TrimSuffix(value, ",") + "s")
			assert.Less(o.t, duration, 1500*time.Millisecond)
			segment, partCount, previous = segment+1, 0, nil
		case "#EXT-X-ENDLIST":
			o.hasEnded = true
		}
	}
	o.nextPosition = fmt.Sprintf("?_HLS_msn=%d&_HLS_part=%d", segment, partCount)
}

func (o *playlistObserver) addPart(ctx context.Context, part observedPart) *observedPart {
	if known := o.byURI[part.uri]; known != nil {
		assert.Equal(o.t, known.duration, part.duration, "part %s", part.uri)
		assert.Equal(o.t, known.discontinuitySequence, part.discontinuitySequence, "part %s", part.uri)
		return known
	}
	part.listedAt = time.Now()
	o.parts, o.byURI[part.uri] = append(o.parts, &part), &part
	target, _ := o.url.Parse(part.uri)
	body, response, err := fetchBody(ctx, target.String()) //nolint:bodyclose // fetchBody closes it.
	var fragments fmp4.Parts
	if ctx.Err() == nil && assert.NoError(o.t, errors.Join(err, fragments.Unmarshal(body))) {
		part.isFiller, part.samples = response.Header.Get("Livedge-Fallback") != "", fragments[0].Tracks[0].Samples
	}
	return &part
}

// countFrames returns the number of samples in parts that are not a slate.
func (o *playlistObserver) countFrames() (count int) {
	for _, part := range o.parts {
		if !part.isFiller {
			count += len(part.samples)
		}
	}
	return count
}

func (o *playlistObserver) countDiscontinuities() int {
	return o.parts[len(o.parts)-1].discontinuitySequence - o.parts[0].discontinuitySequence
}

// runFFmpeg fails the test if ffmpeg fails or logs an error, and returns its standard output.
func runFFmpeg(t *testing.T, arguments ...string) string {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var log bytes.Buffer
	command := exec.CommandContext(ctx, requireProgram(t, "ffmpeg"), append([]string{"-hide_banner", "-nostdin", "-loglevel", "error"}, arguments...)...)
	command.Stderr = &log
	output, err := command.Output()
	assert.NoError(t, err)
	assert.Empty(t, log.String())
	return string(output)
}

// decodeFrames decodes input with ffmpeg, and returns the checksum of each video frame and the number of audio frames.
func decodeFrames(t *testing.T, input string, outputOptions ...string) (videoChecksums []string, audioCount int) {
	t.Helper()
	arguments := append([]string{"-threads", "1", "-i", input}, outputOptions...)
	output := runFFmpeg(t, append(arguments, "-fps_mode", "passthrough", "-enc_time_base", "1:90000", "-f", "framecrc", "-")...)
	hasVideo := strings.Contains(output, "#media_type 0: video")
	for line := range strings.Lines(output) {
		if fields := strings.Split(line, ","); hasVideo && fields[0] == "0" {
			videoChecksums = append(videoChecksums, strings.TrimSpace(fields[5]))
		} else if !strings.HasPrefix(line, "#") {
			audioCount++
		}
	}
	return videoChecksums, audioCount
}

// downloadRecording returns the path of a file with the channel's recording.
func downloadRecording(t *testing.T, running *launcher.Cluster, channel, query string) string {
	t.Helper()
	body, _, err := fetchBody(t.Context(), running.APIURL+"/v1/channels/"+channel+"/recording.mp4"+query, "Authorization", "Bearer "+running.APIToken) //nolint:bodyclose // fetchBody closes it.
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "recording.mp4")
	require.NoError(t, os.WriteFile(path, body, 0o600))
	return path
}
