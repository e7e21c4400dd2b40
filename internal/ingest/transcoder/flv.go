package transcoder

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/sobel-market/livedge/internal/protocol/publish"
)

// FLV adds no delay in a pipe, because each tag states its size (Adobe FLV specification 10.1, annex E).
const (
	flvHeader       = "FLV\x01\x01\x00\x00\x00\x09\x00\x00\x00\x00"
	tagHeaderSize   = 11
	videoHeaderSize = 5
	tagTrailerSize  = 4
	tagTypeVideo    = 9

	codecAVC          = 7
	frameTypeKeyframe = 1
	frameTypeDelta    = 2
	packetTypeConfig  = 0
	packetTypePicture = 1
)

// videoTag is an H.264 tag. Times are in the file's units.
type videoTag struct {
	isKeyframe                   bool
	packetType                   byte
	decodeTime, presentationTime int64
	data                         []byte
}

func (t videoTag) appendTo(buffer []byte) []byte {
	size, timestamp, frameType := uint32(videoHeaderSize+len(t.data)), uint32(t.decodeTime), byte(frameTypeDelta)
	if t.isKeyframe {
		frameType = frameTypeKeyframe
	}
	buffer = binary.BigEndian.AppendUint32(buffer, tagTypeVideo<<24|size)
	buffer = append(binary.BigEndian.AppendUint32(buffer, timestamp<<8|timestamp>>24), 0, 0, 0, frameType<<4|codecAVC)
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(t.packetType)<<24|uint32(t.presentationTime-t.decodeTime)&0xffffff)
	return binary.BigEndian.AppendUint32(append(buffer, t.data...), tagHeaderSize+size)
}

// readVideoTags calls handleTag for each video tag of a file. A file that ends early is no error, since the process reports its own.
func readVideoTags(file io.Reader, handleTag func(videoTag)) error {
	reader := bufio.NewReader(file)
	_, err := reader.Discard(len(flvHeader))
	for header := make([]byte, tagHeaderSize); err == nil; {
		if _, err = io.ReadFull(reader, header); err != nil {
			break
		}
		size, timestamp := int(binary.BigEndian.Uint32(header)&0xffffff), binary.BigEndian.Uint32(header[4:])
		if size > publish.MaxVideoFrameSize {
			return fmt.Errorf("tag size %d exceeds the limit of %d bytes", size, publish.MaxVideoFrameSize)
		}
		body := make([]byte, size+tagTrailerSize)
		if _, err = io.ReadFull(reader, body); err == nil && header[0] == tagTypeVideo && size > videoHeaderSize {
			decodeTime := int64(timestamp>>8 | timestamp<<24)
			handleTag(videoTag{
				isKeyframe: body[0]>>4 == frameTypeKeyframe, packetType: body[1], data: body[videoHeaderSize:size],
				decodeTime: decodeTime, presentationTime: decodeTime + int64(int32(binary.BigEndian.Uint32(body[1:])<<8)>>8),
			})
		}
	}
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return nil
	}
	return err
}
