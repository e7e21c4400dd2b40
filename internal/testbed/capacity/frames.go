package capacity

import (
	"errors"
	"fmt"
	"hash/maphash"
	"sync"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/push"
	"github.com/sobel-market/livedge/internal/testbed/host"
	"github.com/sobel-market/livedge/internal/testbed/synthetic"
)

const (
	// framesPerViewerSecond is the frame rate of the video.
	framesPerViewerSecond = 30
	// frameCatalogSize is the number of recent frames, and of recent fragments, that a frameCatalog holds.
	frameCatalogSize = 256
)

var hashSeed = maphash.MakeSeed()

// frameRun is consecutive frames of one track.
type frameRun struct {
	first, count uint64
	// sendTime is when the host sent the last frame, and hash that of the bytes that had the frames.
	sendTime time.Time
	hash     uint64
}

// frameCatalog checks the frames of one track, however they are grouped. It compares each with its first copy by hash.
type frameCatalog struct {
	channel string
	isAudio bool

	mutex             sync.Mutex // guards the fields below
	frames, fragments [frameCatalogSize]frameRun
}

// verifyFrame checks an access unit or an AAC frame.
func (c *frameCatalog) verifyFrame(data []byte) (frameRun, error) {
	readStamp := synthetic.ReadVideoStamp
	if c.isAudio {
		readStamp = synthetic.ReadAudioStamp
	}
	stamp, found := readStamp(data)
	if !found || string(stamp.Channel) != c.channel || (stamp.Track == media.TrackAudio) != c.isAudio {
		return frameRun{}, c.describeError(errors.New("a frame is not of this track"))
	}
	frame := frameRun{first: stamp.Index, count: 1, sendTime: stamp.CaptureTime.Add(host.EncoderDelay), hash: maphash.Bytes(hashSeed, data)}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	known := &c.frames[frame.first%frameCatalogSize]
	if known.count > 0 && known.first == frame.first && known.hash != frame.hash {
		return frame, c.describeError(fmt.Errorf("frame %d differs from the copy of another viewer", frame.first))
	}
	*known = frame
	return frame, nil
}

// verifyFragment checks the data of a part or a chunk. It decodes only the first copy.
func (c *frameCatalog) verifyFragment(data []byte) (run frameRun, err error) {
	hash := maphash.Bytes(hashSeed, data)
	c.mutex.Lock()
	known := c.fragments[hash%frameCatalogSize]
	c.mutex.Unlock()
	if known.count > 0 && known.hash == hash {
		return known, nil
	}
	var fragments fmp4.Parts
	if err := fragments.Unmarshal(data); err != nil || len(fragments) != 1 || len(fragments[0].Tracks) != 1 {
		return run, c.describeError(errors.Join(errors.New("the data is not one fragment of one track"), err))
	}
	for _, sample := range fragments[0].Tracks[0].Samples {
		frame, err := c.verifyFrame(sample.Payload)
		if err == nil {
			err = c.extendRun(&run, frame)
		}
		if err != nil {
			return run, err
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	run.hash = hash
	c.fragments[hash%frameCatalogSize] = run
	return run, nil
}

// extendRun appends next to run, which may be empty.
func (c *frameCatalog) extendRun(run *frameRun, next frameRun) error {
	if run.count == 0 {
		run.first = next.first
	} else if expected := run.first + run.count; next.first != expected {
		return c.describeError(fmt.Errorf("frame %d follows frame %d", next.first, expected-1))
	}
	run.count, run.sendTime = run.count+next.count, next.sendTime
	return nil
}

func (c *frameCatalog) describeError(cause error) error {
	return fmt.Errorf("%w in channel %s (audio: %t): %w", errWrongContent, c.channel, c.isAudio, cause)
}

// readFrames reads a push response with chunks. Only a video frame with a chunk of its own counts as delivered.
func (a *audience) readFrames(reader *push.Reader, channel *watchedChannel) error {
	var received [2]frameRun
	for {
		message, err := reader.ReadMessage()
		if err != nil {
			return err
		}
		var track media.Track
		var data []byte
		switch message := message.(type) {
		case push.Part:
			track, data = message.Track, message.Data
		case push.Chunk:
			track, data = message.Track, message.Data
		case push.Gap:
			a.recorder.recordError(fmt.Errorf("gap in %s with cause %s", message.Track, message.Cause))
			received = [2]frameRun{}
		}
		if len(data) == 0 {
			continue
		}
		position := findTrackPosition(track)
		frames := &channel.tracks[position].frames
		run, err := frames.verifyFragment(data)
		if err == nil {
			err = frames.extendRun(&received[position], run)
		}
		if err != nil {
			return err
		}
		if track.IsVideo() && run.count == 1 {
			a.recorder.recordDelivery(run.sendTime)
		}
	}
}
