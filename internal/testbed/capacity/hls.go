package capacity

import (
	"bytes"
	"compress/gzip"
	"context"
	"fmt"
	"io"
	"net/http"
	"path"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// chainsPerViewer is a blocking playlist reload and a hinted part, for audio and video.
const chainsPerViewer = 4

// chain is an endless sequence of requests, each sent when the last is answered.
type chain interface {
	formatPath() string
	handleBody(body []byte) error
}

// playlistVersion is what a chain needs of a media playlist.
type playlistVersion struct {
	body []byte
	// reloadQuery asks for the next version.
	reloadQuery string
	// The hinted part's URI is hintPrefix, hintNumber and hintSuffix.
	hintPrefix, hintSuffix string
	hintNumber             uint64
}

var (
	audioURIPattern = regexp.MustCompile(`(?m)^#EXT-X-MEDIA:.*URI="([^"]+)"`)
	videoURIPattern = regexp.MustCompile(`(?m)^[^#\n].*$`)
	sequencePattern = regexp.MustCompile(`#EXT-X-MEDIA-SEQUENCE:(\d+)`)
	hintPattern     = regexp.MustCompile(`#EXT-X-PRELOAD-HINT:TYPE=PART,URI="([^"]*?)(\d+)(\.m[p4][4s])`)
)

// parsePlaylist accepts the playlists of livedge and of MediaMTX. It drops the
// hint's query, so that a late part is late rather than a slate.
func parsePlaylist(body []byte) (*playlistVersion, error) {
	content := body
	if reader, err := gzip.NewReader(bytes.NewReader(body)); err == nil {
		if content, err = io.ReadAll(reader); err != nil {
			return nil, err
		}
	}
	text := string(content)
	sequence, hint := sequencePattern.FindStringSubmatch(text), hintPattern.FindStringSubmatch(text)
	if sequence == nil || hint == nil {
		return nil, fmt.Errorf("playlist %.200q has no media sequence or no preload hint", text)
	}
	segment, _ := strconv.Atoi(sequence[1])
	hintNumber, _ := strconv.ParseUint(hint[2], 10, 64)
	openSegment := text[max(0, strings.LastIndex(text, "#EXTINF:")):]
	return &playlistVersion{
		body: bytes.Clone(body), hintPrefix: hint[1], hintNumber: hintNumber, hintSuffix: hint[3],
		reloadQuery: fmt.Sprintf("?_HLS_msn=%d&_HLS_part=%d", segment+strings.Count(text, "#EXTINF:"), strings.Count(openSegment, "#EXT-X-PART:")),
	}, nil
}

// playlistCache parses each version of one playlist once.
type playlistCache struct {
	path string
	// newest is where a joining viewer starts.
	newest atomic.Pointer[playlistVersion]

	mutex    sync.Mutex // guards previous and changes of newest
	previous [8]*playlistVersion
}

func (c *playlistCache) parse(body []byte) (*playlistVersion, error) {
	if newest := c.newest.Load(); newest != nil && bytes.Equal(newest.body, body) {
		return newest, nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, version := range c.previous {
		if version != nil && bytes.Equal(version.body, body) {
			return version, nil
		}
	}
	version, err := parsePlaylist(body)
	if err != nil {
		return nil, fmt.Errorf("%w in %s: %w", errWrongContent, c.path, err)
	}
	c.previous[version.hintNumber%uint64(len(c.previous))] = version
	if newest := c.newest.Load(); newest == nil || version.hintNumber > newest.hintNumber {
		c.newest.Store(version)
	}
	return version, nil
}

func (a *audience) discoverAllPlaylists(ctx context.Context) error {
	var group errgroup.Group
	for _, channel := range a.channels {
		group.Go(func() error { return retryUntilStarted(ctx, func() error { return a.discoverPlaylists(ctx, channel) }) })
	}
	return group.Wait()
}

// discoverPlaylists finds the media playlists of channel and their positions.
func (a *audience) discoverPlaylists(ctx context.Context, channel *watchedChannel) error {
	directory := "/live/" + channel.name + "/"
	multivariant, err := fetchText(ctx, "http://"+a.endpoint.plainAddress+directory+"index.m3u8")
	if err != nil {
		return err
	}
	audio := audioURIPattern.FindSubmatch(multivariant)
	if audio == nil {
		return fmt.Errorf("multivariant playlist %.200q has no audio", multivariant)
	}
	for position, uri := range [][]byte{audio[1], videoURIPattern.Find(multivariant)} {
		playlists := &channel.tracks[position].playlists
		playlists.path = directory + string(uri)
		body, err := fetchText(ctx, "http://"+a.endpoint.plainAddress+playlists.path)
		if err == nil {
			_, err = playlists.parse(body)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func fetchText(ctx context.Context, url string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET %s: %s", url, response.Status)
	}
	return io.ReadAll(response.Body)
}

// newChains returns one viewer's chains, at the newest position.
func (a *audience) newChains(channel *watchedChannel) (chains []chain) {
	for position := range channel.tracks {
		track := &channel.tracks[position]
		newest := track.playlists.newest.Load()
		chains = append(chains, &playlistChain{recorder: &a.recorder, track: track, version: newest}, &partChain{
			recorder: &a.recorder, track: track, number: newest.hintNumber,
			prefix: path.Dir(track.playlists.path) + "/" + newest.hintPrefix, suffix: newest.hintSuffix,
		})
	}
	return chains
}

type playlistChain struct {
	recorder *recorder
	track    *watchedTrack
	version  *playlistVersion
}

func (c *playlistChain) formatPath() string { return c.track.playlists.path + c.version.reloadQuery }

// handleBody records the delay of the first part that the playlist adds.
func (c *playlistChain) handleBody(body []byte) error {
	version, err := c.track.playlists.parse(body)
	if err != nil {
		return err
	}
	if version.hintNumber < c.version.hintNumber {
		return fmt.Errorf("%w in %s: part %d is hinted after part %d", errWrongContent, c.track.playlists.path, version.hintNumber, c.version.hintNumber)
	}
	if added := c.track.find(c.version.hintNumber); added != nil {
		c.recorder.recordDelay(added.sendTime)
	}
	c.version = version
	return nil
}

type partChain struct {
	recorder       *recorder
	track          *watchedTrack
	prefix, suffix string
	number         uint64
	previous       *verifiedPart
}

func (c *partChain) formatPath() string {
	return c.prefix + strconv.FormatUint(c.number, 10) + c.suffix
}

func (c *partChain) handleBody(body []byte) (err error) {
	if c.previous, err = c.track.verify(c.number, body, c.previous); err == nil {
		c.recorder.recordDelivery(c.previous.sendTime)
		c.number++
	}
	return err
}
