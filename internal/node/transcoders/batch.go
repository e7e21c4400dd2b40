package transcoders

import (
	"encoding/binary"
	"fmt"
	"math"
	"time"

	"github.com/sobel-market/livedge/internal/control/transcoding"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/wire"
)

const (
	// pollTimeout ends a batch without pictures, and maxBatchBytes one with many.
	pollTimeout   = 250 * time.Millisecond
	maxBatchBytes = 256 << 10
	// maxQueuedPictures exceeds what a transcoder gets at its start.
	maxQueuedPictures = 2048
)

// pictureBatch is the request of methodWrite and methodRead, and the response of the latter.
type pictureBatch struct {
	ID uint64
	// IsLast ends the pictures of its direction.
	IsLast, IsPreempted bool
	// Claim has neither a Channel nor Cores.
	Claim   transcoding.Claim
	Sources []media.SourcePicture
	Derived []media.DerivedPicture
}

// takeBatch waits up to pollTimeout for an element of queue, and adds those that are waiting. isLast is true once queue is closed and empty.
func takeBatch[Picture any](queue <-chan Picture, getSize func(Picture) int) (batch []Picture, isLast bool) {
	timeout := time.After(pollTimeout)
	for size := 0; size < maxBatchBytes && (len(batch) == 0 || len(queue) > 0); {
		select {
		case picture, isOpen := <-queue:
			if !isOpen {
				return batch, true
			}
			batch, size = append(batch, picture), size+getSize(picture)
		case <-timeout:
			return batch, false
		}
	}
	return batch, false
}

func (b pictureBatch) encode() []byte {
	buffer := wire.AppendBool(wire.AppendBool(wire.AppendBool(binary.AppendUvarint(nil, b.ID), b.IsLast), b.IsPreempted), b.Claim.IsRequired)
	for _, value := range [...]uint64{uint64(b.Claim.Priority), math.Float64bits(b.Claim.UnderservedViewers), uint64(b.Claim.Viewers), uint64(len(b.Sources))} {
		buffer = binary.AppendUvarint(buffer, value)
	}
	for _, picture := range b.Sources {
		buffer = binary.AppendVarint(binary.AppendVarint(buffer, int64(picture.DecodeTime)), int64(picture.PresentationTime))
		buffer = wire.AppendBytes(wire.AppendBool(append(buffer, byte(picture.Action)), picture.Keyframe), picture.Data)
	}
	buffer = binary.AppendUvarint(buffer, uint64(len(b.Derived)))
	for _, picture := range b.Derived {
		buffer = binary.AppendVarint(append(buffer, byte(picture.Rendition)), int64(picture.PresentationTime))
		buffer = wire.AppendBytes(wire.AppendBytes(buffer, picture.Config), picture.Data)
	}
	return buffer
}

// decodeBatch is the inverse of pictureBatch.encode. The result aliases encoded.
func decodeBatch(encoded []byte) (pictureBatch, error) {
	reader := wire.NewReader(encoded)
	batch := pictureBatch{ID: reader.ReadUvarint(), IsLast: reader.ReadBool(), IsPreempted: reader.ReadBool(), Claim: transcoding.Claim{
		IsRequired: reader.ReadBool(), Priority: int(reader.ReadUvarint()), UnderservedViewers: math.Float64frombits(reader.ReadUvarint()), Viewers: int(reader.ReadUvarint()),
	}}
	for range reader.ReadCount(maxBatchBytes) {
		batch.Sources = append(batch.Sources, media.SourcePicture{
			DecodeTime: time.Duration(reader.ReadVarint()), PresentationTime: time.Duration(reader.ReadVarint()),
			Action: media.PictureAction(reader.ReadUint8()), Keyframe: reader.ReadBool(), Data: reader.ReadBytes(),
		})
	}
	for range reader.ReadCount(maxBatchBytes) {
		batch.Derived = append(batch.Derived, media.DerivedPicture{
			Rendition: int(reader.ReadUint8()), PresentationTime: time.Duration(reader.ReadVarint()), Config: reader.ReadBytes(), Data: reader.ReadBytes(),
		})
	}
	if err := reader.Err(); err != nil {
		return pictureBatch{}, fmt.Errorf("decode a %d-byte batch of pictures: %w", len(encoded), err)
	}
	return batch, nil
}
