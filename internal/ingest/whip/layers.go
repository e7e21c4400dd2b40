package whip

import (
	"bytes"
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"github.com/sobel-market/livedge/internal/ingest/source"
	"github.com/sobel-market/livedge/internal/media/bitstream"
)

const (
	// A layer has stopped if the others advance without it for minLayerTimeout and for three of its picture intervals.
	minLayerTimeout = retransmissionTimeout + 100*time.Millisecond
	// initialLayerInterval applies until a layer's second picture.
	initialLayerInterval = time.Second
	// maxLayerOffset is how far the decode times of one instant may differ between layers.
	maxLayerOffset = 100 * time.Millisecond
)

// layerSet keeps a picture on the track of every simulcast layer. A sender turns layers off when its bandwidth
// estimate falls. The track of such a layer carries the nearest other layer, from a keyframe of that one
// until a keyframe of its own. The methods are safe for concurrent use.
type layerSet struct {
	write func(source.Packet)

	mutex sync.Mutex
	// layers has those that have sent a picture.
	layers []*layer
}

type layer struct {
	trackID    uint8
	pixelCount int
	// decodeTime is that of the layer's latest picture, and interval the time from the one before.
	decodeTime, interval time.Duration
	// overtakenAt is when the first later picture of another layer arrived since this one's latest packet, or zero.
	overtakenAt time.Time
	isStopped   bool
	// hasPaused is true from a stop until the next picture.
	needsKeyframe, hasPaused bool
	// carried is the layer whose pictures the track has, and writtenTime the decode time of the track's latest.
	carried     *layer
	writtenTime time.Duration
	// isCatchingUp is true from a change of carried until that layer has passed writtenTime.
	isCatchingUp bool
}

func (s *layerSet) findLayer(trackID uint8) *layer {
	if index := slices.IndexFunc(s.layers, func(l *layer) bool { return l.trackID == trackID }); index >= 0 {
		return s.layers[index]
	}
	return nil
}

// observePayload takes each packet with media, so that a layer that waits for a keyframe after a loss has not stopped.
func (s *layerSet) observePayload(trackID uint8) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if sender := s.findLayer(trackID); sender != nil {
		sender.overtakenAt, sender.isStopped = time.Time{}, false
	}
}

// getState reports whether the layer has stopped, and whether a track waits for its keyframe.
func (s *layerSet) getState(trackID uint8) (isStopped, needsKeyframe bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	sender := s.findLayer(trackID)
	return sender != nil && sender.isStopped, sender != nil && sender.needsKeyframe
}

// addPicture writes packet, a decodable picture of the layer packet.TrackID, to each track that carries that layer.
func (s *layerSet) addPicture(packet source.Packet) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	sender, isKeyframe := s.findLayer(packet.TrackID), hasKeyframe(packet.Data)
	if sender == nil {
		sender = &layer{trackID: packet.TrackID, interval: initialLayerInterval}
		sender.carried, s.layers = sender, append(s.layers, sender)
	} else if !sender.hasPaused {
		sender.interval = packet.DecodeTime - sender.decodeTime
	}
	sender.decodeTime, sender.hasPaused, sender.needsKeyframe = packet.DecodeTime, false, false
	if isKeyframe {
		sender.pixelCount = cmp.Or(countPixels(packet.Data), sender.pixelCount)
	}
	for _, other := range s.layers {
		other.observeProgress(packet)
	}
	var packets []source.Packet
	for _, track := range s.layers {
		if track.carried != sender && s.selectLayer(track) == sender {
			if isKeyframe {
				track.carried, track.isCatchingUp = sender, true
			} else {
				sender.needsKeyframe = true
			}
		}
		if track.carried == sender {
			packets = append(packets, track.makePacket(packet))
		}
	}
	for _, written := range packets {
		s.write(written)
	}
}

// observeProgress takes each picture of any layer. The timeout is in arrival time, because the layers are read one after another when the node has paused.
func (l *layer) observeProgress(packet source.Packet) {
	switch {
	case packet.DecodeTime <= l.decodeTime+maxLayerOffset:
	case l.overtakenAt.IsZero():
		l.overtakenAt = packet.ArrivedAt
	case packet.ArrivedAt.Sub(l.overtakenAt) > max(minLayerTimeout, 3*l.interval):
		l.isStopped, l.hasPaused = true, true
	}
}

// selectLayer returns the layer that belongs on the track of own: itself, or else the next smaller one that is sent, or else the next larger.
func (s *layerSet) selectLayer(own *layer) (selected *layer) {
	if !own.isStopped {
		return own
	}
	measureDistance := func(l *layer) int {
		if l.pixelCount <= own.pixelCount {
			return own.pixelCount - l.pixelCount
		}
		return l.pixelCount
	}
	for _, candidate := range s.layers {
		if !candidate.isStopped && (selected == nil || measureDistance(candidate) < measureDistance(selected)) {
			selected = candidate
		}
	}
	return selected
}

// makePacket returns packet for the track of l.
func (l *layer) makePacket(packet source.Packet) source.Packet {
	if l.isCatchingUp = l.isCatchingUp && packet.DecodeTime < l.writtenTime+time.Millisecond; l.isCatchingUp {
		packet.DecodeTime = l.writtenTime + time.Millisecond
	}
	if l.writtenTime = packet.DecodeTime; packet.TrackID != l.trackID {
		// The reader owns the data of each packet.
		packet.TrackID, packet.Data = l.trackID, bytes.Clone(packet.Data)
	}
	return packet
}

// countPixels returns the picture size that the SPS in accessUnit states, or 0.
func countPixels(accessUnit []byte) int {
	for unit := range bytes.SplitSeq(accessUnit, []byte{0, 0, 1}) {
		if len(unit) > 0 && bitstream.GetUnitType(unit) == h264.NALUTypeSPS {
			if _, sps, err := bitstream.RepairSequenceSet(bytes.TrimRight(unit, "\x00")); err == nil {
				return sps.Width() * sps.Height()
			}
		}
	}
	return 0
}
