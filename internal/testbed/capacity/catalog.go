package capacity

import (
	"bytes"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/testbed/host"
	"github.com/sobel-market/livedge/internal/testbed/synthetic"
)

// errWrongContent ends the benchmark. Any other error only fails a measurement.
var errWrongContent = errors.New("wrong content")

// catalogSize is the number of recent parts that a catalog holds.
const catalogSize = 64

// catalog checks the parts of one track. It decodes the first copy of each part,
// and compares every later copy with it.
type catalog struct {
	channel string
	isAudio bool

	decodeMutex sync.Mutex
	parts       [catalogSize]atomic.Pointer[verifiedPart]
}

// verifiedPart has consecutive frames of the catalog's track.
type verifiedPart struct {
	number                uint64
	data                  []byte
	firstFrame, lastFrame uint64
	// sendTime is when the host sent the last frame.
	sendTime time.Time
}

func (c *catalog) find(number uint64) *verifiedPart {
	if part := c.parts[number%catalogSize].Load(); part != nil && part.number == number {
		return part
	}
	return nil
}

// verify checks that data is part number, and that it follows previous unless that is nil.
func (c *catalog) verify(number uint64, data []byte, previous *verifiedPart) (*verifiedPart, error) {
	part, err := c.findOrDecode(number, data)
	switch {
	case err != nil:
	case !bytes.Equal(part.data, data):
		err = errors.New("it differs from the copy of another viewer")
	case previous != nil && part.firstFrame != previous.lastFrame+1:
		err = fmt.Errorf("frame %d follows frame %d", part.firstFrame, previous.lastFrame)
	}
	if err != nil {
		return nil, fmt.Errorf("%w in part %d of channel %s (audio: %t): %w", errWrongContent, number, c.channel, c.isAudio, err)
	}
	return part, nil
}

func (c *catalog) findOrDecode(number uint64, data []byte) (*verifiedPart, error) {
	if part := c.find(number); part != nil {
		return part, nil
	}
	c.decodeMutex.Lock()
	defer c.decodeMutex.Unlock()
	if part := c.find(number); part != nil {
		return part, nil
	}
	var fragments fmp4.Parts
	if err := fragments.Unmarshal(data); err != nil {
		return nil, err
	}
	if len(fragments) != 1 || len(fragments[0].Tracks) != 1 || len(fragments[0].Tracks[0].Samples) == 0 {
		return nil, errors.New("it is not one fragment of one track")
	}
	readStamp := synthetic.ReadVideoStamp
	if c.isAudio {
		readStamp = synthetic.ReadAudioStamp
	}
	part := &verifiedPart{number: number, data: bytes.Clone(data)}
	for position, sample := range fragments[0].Tracks[0].Samples {
		stamp, found := readStamp(sample.Payload)
		if position == 0 {
			part.firstFrame = stamp.Index
		}
		if !found || string(stamp.Channel) != c.channel || (stamp.Track == media.TrackAudio) != c.isAudio || stamp.Index != part.firstFrame+uint64(position) {
			return nil, fmt.Errorf("sample %d is not the track's next frame", position)
		}
		part.lastFrame, part.sendTime = stamp.Index, stamp.CaptureTime.Add(host.EncoderDelay)
	}
	c.parts[number%catalogSize].Store(part)
	return part, nil
}
