package media

import "time"

// PictureAction is what a transcoder does with a picture of its source. The values are transmitted.
type PictureAction uint8

const (
	// ActionEncodeKeyframe gives an IDR picture in every rendition. The first picture that a transcoder encodes has it.
	ActionEncodeKeyframe PictureAction = iota
	// ActionEncode gives a picture that depends on the previous one.
	ActionEncode
	// ActionDecode gives no output. Later pictures of the source may depend on this one.
	ActionDecode
)

// SourcePicture is an access unit for a transcoder. Times are on the session's media clock.
type SourcePicture struct {
	DecodeTime, PresentationTime time.Duration
	Action                       PictureAction
	// Keyframe is as in Frame.
	Keyframe bool
	Data     []byte
}

// DerivedPicture is an access unit from a transcoder. Each rendition's are in the order of presentation.
type DerivedPicture struct {
	// Rendition counts from 0, which is the transcoder's highest.
	Rendition int
	// PresentationTime is that of the SourcePicture, rounded to the nearest millisecond.
	PresentationTime time.Duration
	// Config is the AVCDecoderConfigurationRecord if the picture is a keyframe, and otherwise empty.
	Config []byte
	Data   []byte
}

// VideoSource describes the rendition of a host from which lower ones can be derived.
type VideoSource struct {
	Session uint64
	Track   Track
	// Width and Height are those of the displayed picture, with square pixels.
	Width, Height int
	FrameRate     float64
	// Bitrate is in bit/s.
	Bitrate int
	// KeyframeSize is that of the latest keyframe, in bytes.
	KeyframeSize int
}
