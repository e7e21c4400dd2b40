package shows

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/asticode/go-astits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/assert"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/media/bitstream"
	"github.com/sobel-market/livedge/internal/storage/archive"
	"github.com/sobel-market/livedge/internal/storage/catalog"
	"github.com/sobel-market/livedge/internal/storage/recording"
	"github.com/sobel-market/livedge/internal/storage/replay"
	"github.com/sobel-market/livedge/internal/testbed/synthetic"
)

// checkedStore is an archive in memory. It fails the test at a write that removes an item from a file.
type checkedStore struct {
	t *testing.T

	mutex sync.Mutex // guards the fields below
	files map[string][]byte
	// items has the result of listItems for each of files.
	items map[string][]string
}

const endListTag = "#EXT-X-ENDLIST"

// formatFrame returns the item of a frame. It starts with the name of the channel's incarnation, as that of a bid does.
func formatFrame(stamp synthetic.Stamp) string {
	return fmt.Sprintf("%s frame %s %s", stamp.Channel, stamp.Track, stamp.CaptureTime.UTC().Format("15:04:05.000000"))
}

func listStreamFrames(t *testing.T, stream []byte) (items []string) {
	demuxer := astits.NewDemuxer(context.Background(), bytes.NewReader(stream), astits.DemuxerOptPacketSize(188))
	for data, err := demuxer.NextData(); !errors.Is(err, astits.ErrNoMorePackets) && assert.NoError(t, err); data, err = demuxer.NextData() {
		var units h264.AnnexB
		var packets mpeg4audio.ADTSPackets
		if data.PES != nil && data.PES.Header.StreamID == 0xe0 && assert.NoError(t, units.Unmarshal(data.PES.Data)) {
			if stamp, found := synthetic.ReadVideoStamp(bitstream.JoinNALUnits(units)); found {
				items = append(items, formatFrame(stamp))
			}
		} else if data.PES != nil && data.PES.Header.StreamID == 0xc0 && assert.NoError(t, packets.Unmarshal(data.PES.Data)) {
			for _, packet := range packets {
				if stamp, found := synthetic.ReadAudioStamp(packet.AU); found {
					items = append(items, formatFrame(stamp))
				}
			}
		}
	}
	return items
}

// listItems returns the frames, bids, slots, files or shows that the file called name has.
func (s *checkedStore) listItems(name string, content []byte) (items []string) {
	switch {
	case path.Ext(name) == ".ts":
		return listStreamFrames(s.t, content)
	case path.Ext(name) == ".m3u8":
		for line := range strings.Lines(string(content)) {
			if line = strings.TrimSpace(line); line[0] != '#' || line == endListTag && s.hasEndEntry(path.Dir(name), items[len(items)-1]) {
				items = append(items, line)
			}
		}
	case path.Ext(name) == ".bin":
		file, err := replay.DecodeSourceFile(content)
		assert.NoError(s.t, err)
		for _, index := range file.Indexes {
			items = append(items, fmt.Sprint("entry ", index))
		}
	case path.Base(path.Dir(name)) == "events":
		var events []recording.Event
		assert.NoError(s.t, json.Unmarshal(content, &events))
		for _, event := range events {
			items = append(items, event.ID)
		}
	case path.Base(name) == replay.DescriptionName:
		var description replay.Description
		assert.NoError(s.t, json.Unmarshal(content, &description))
		for _, file := range description.EventFiles {
			items = append(items, file.Name)
		}
	default:
		var stored catalog.Catalog
		assert.NoError(s.t, json.Unmarshal(content, &stored))
		for _, show := range stored.Shows {
			if items = append(items, show.ID); show.Timeline != nil {
				for index := range show.Timeline.Segments {
					items = append(items, fmt.Sprint("segment ", show.Timeline.FirstNumber+index))
				}
			}
		}
	}
	return items
}

// hasEndEntry reports whether the segment called segmentName has the entry that ends its show, which nothing can then continue.
func (s *checkedStore) hasEndEntry(showDirectory, segmentName string) bool {
	parsed, _ := replay.ParseName(segmentName)
	file, err := replay.DecodeSourceFile(s.files[path.Join(showDirectory, replay.FormatSourceName(parsed.Number))])
	if err != nil || len(file.Indexes) == 0 {
		return false
	}
	payload, _ := file.ReadPart(media.TrackIndex, file.Indexes[len(file.Indexes)-1], nil)
	record, err := media.DecodeIndexRecord(payload)
	return err == nil && record.Entry.EndOfShow
}

func (s *checkedStore) getVersion(name string) archive.Version {
	if s.files[name] == nil {
		return ""
	}
	return archive.Version(fmt.Sprint(xxhash.Sum64(s.files[name])))
}

func (s *checkedStore) putFile(writer, name string, content []byte, expected archive.Version) (archive.Version, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.getVersion(name) != expected {
		return "", archive.ErrConflict
	}
	items := s.listItems(name, content)
	if removed := subtractItems(s.items[name], items); len(removed) > 0 {
		s.t.Errorf("at %s, node %s removed %d items from %s, such as %q", time.Now().Format(time.TimeOnly), writer, len(removed), name, removed[0])
	}
	s.files[name], s.items[name] = bytes.Clone(content), items
	return s.getVersion(name), nil
}

// overwriteFile replaces a file without a check, as release 5237dcef did. Nil content removes the file.
func (s *checkedStore) overwriteFile(name string, content []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.files[name], s.items[name] = content, nil; content != nil {
		s.items[name] = s.listItems(name, content)
	}
}

func (s *checkedStore) copyFiles() map[string][]byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return maps.Clone(s.files)
}

func subtractItems(items, removed []string) []string {
	isRemoved := map[string]bool{}
	for _, item := range removed {
		isRemoved[item] = true
	}
	return slices.DeleteFunc(slices.Clone(items), func(item string) bool { return isRemoved[item] })
}

// listReplays returns the frames and bids that a player gets from each show whose playlist has ended, by the show's directory.
func (s *checkedStore) listReplays() map[string][]string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	replays := map[string][]string{}
	for name, content := range s.files {
		if directory := path.Dir(name); path.Base(name) == "v0.m3u8" && bytes.Contains(content, []byte(endListTag)) {
			for _, listed := range slices.Concat(s.items[name], s.items[path.Join(directory, replay.DescriptionName)]) {
				replays[directory] = append(replays[directory], s.items[path.Join(directory, listed)]...)
			}
		}
	}
	return replays
}

// storeClient is one node's access to the checkedStore.
type storeClient struct {
	archive.Store
	node *simulatedNode
}

// storeFault is how the store treats a node's requests.
type storeFault int32

const (
	storeWorks storeFault = iota
	storeRefuses
	// storeDelays applies each request after 7 s, and storeLosesResponses applies it and reports an error.
	storeDelays
	storeLosesResponses
	storeFaultCount
)

var errStoreFault = errors.New("injected fault of the store")

func (c storeClient) runRequest(request func(store *checkedStore) error) error {
	fault := storeFault(c.node.storeFault.Load())
	if time.Sleep(20 * time.Millisecond); fault == storeRefuses {
		return errStoreFault
	} else if fault == storeDelays {
		time.Sleep(7 * time.Second)
	}
	if err := request(c.node.cluster.store); fault != storeLosesResponses {
		return err
	}
	return errStoreFault
}

func (c storeClient) Put(_ context.Context, name, _ string, content []byte, expected archive.Version) (version archive.Version, _ error) {
	err := c.runRequest(func(store *checkedStore) (err error) {
		version, err = store.putFile(c.node.cluster.name+"/"+c.node.name, name, content, expected)
		return err
	})
	return version, err
}

func (c storeClient) GetVersion(_ context.Context, name string) (version archive.Version, _ error) {
	err := c.runRequest(func(store *checkedStore) error {
		store.mutex.Lock()
		defer store.mutex.Unlock()
		version = store.getVersion(name)
		return nil
	})
	return version, err
}

func (c storeClient) Get(_ context.Context, name string) (content []byte, _ error) {
	err := c.runRequest(func(store *checkedStore) error {
		store.mutex.Lock()
		defer store.mutex.Unlock()
		if content = store.files[name]; content == nil {
			return fs.ErrNotExist
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return content, nil
}
