package media

import "time"

// SourceFrame is a frame with the identity and the times that its publisher gave it.
//
// The identity of a frame is its session, its track and its Number. Frames with
// one identity have one content, wherever and however often they are stored.
type SourceFrame struct {
	// Number counts the frames of the track in the session from 0, without gaps.
	Number uint64
	// Discontinuity counts the steps of the session's media clock against its capture
	// clock. It is shared by all tracks, and never falls as Number rises.
	Discontinuity uint32
	// DecodeTime is on the media clock that all tracks share, in whole microseconds. It rises strictly with Number.
	DecodeTime        time.Duration
	CompositionOffset time.Duration
	// CaptureTime is cluster time, in whole microseconds.
	CaptureTime time.Time
	Keyframe    bool
	// Data is as in Frame.
	Data []byte
}

// GetSessionStart returns the cluster time at which session started. A capture
// time is this time plus the frame's decode time and capture offset.
func GetSessionStart(session uint64) time.Time { return time.UnixMicro(int64(session)) }
