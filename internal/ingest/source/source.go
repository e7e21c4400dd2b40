// Package source defines what an ingest protocol delivers to the gateway, which
// repairs and times every protocol's stream in the same way.
package source

import (
	"fmt"
	"time"

	"github.com/sobel-market/livedge/internal/ingest/timing"
)

// Request is what an encoder states before it sends media.
type Request struct {
	// Protocol is the lower-case name that logs and metrics use, such as "srt".
	Protocol      string
	RemoteAddress string
	Channel       string
	StreamKey     string
	// IsByteStream is true if the protocol always carries video with start codes and audio as ADTS, so neither is a defect.
	IsByteStream bool
	// HasFinalDecodeTimes is true if the protocol has corrected and aligned the decode times, so the gateway only adds capture times.
	HasFinalDecodeTimes bool
}

// Connection is one encoder that has sent its Request. One goroutine calls its methods, apart from Interrupt.
type Connection interface {
	// Accept tells the encoder to send media.
	Accept() error
	// ReadPacket returns io.EOF once the encoder has left. Reading can continue after a MalformedError.
	ReadPacket() (Packet, error)
	// Interrupt makes ReadPacket return the packets that have arrived, and then an error.
	Interrupt()
	// Close releases the connection, also before Accept. A reason that is not nil
	// is a refusal, of which the encoder learns as much as the protocol allows.
	Close(reason error)
}

// Pinger is a Connection whose encoder may answer pings behind its queued media. Packet.Uplink carries the results.
type Pinger interface {
	// Ping does nothing while a ping is unanswered.
	Ping()
}

// Packet is a decoder configuration or coded media of H.264 or AAC.
type Packet struct {
	IsVideo bool
	// TrackID distinguishes the tracks of one kind. Only audio track 0 is used.
	TrackID uint8
	// IsConfig marks an AVCDecoderConfigurationRecord, parameter sets with start codes, or an AudioSpecificConfig.
	IsConfig bool
	// Keyframe is the encoder's flag, if the protocol has one. An IDR picture does not need it.
	Keyframe bool
	// IsWithheld marks audio that the protocol has held back for too long for viewers. It is only recorded.
	IsWithheld bool
	// DecodeTime is on a clock that all tracks share. It may start at any value, and does not wrap.
	DecodeTime        time.Duration
	CompositionOffset time.Duration
	// ArrivedAt excludes the time that the packet has spent in the protocol's receive buffer.
	ArrivedAt time.Time
	// Data is NAL units with lengths or start codes, one raw AAC frame, or ADTS frames.
	Data []byte
	// Uplink is zero if the protocol has no queue on the uplink that can hold seconds of media.
	Uplink timing.Uplink
}

// MalformedError reports media that was lost or could not be parsed.
type MalformedError struct {
	IsVideo bool
	Err     error
}

func (e MalformedError) Error() string { return e.Err.Error() }

func (e MalformedError) Unwrap() error { return e.Err }

// UnsupportedCodecError reports media that is neither H.264 nor AAC.
type UnsupportedCodecError struct {
	IsVideo bool
	Codec   string
}

func (e UnsupportedCodecError) Error() string {
	if e.IsVideo {
		return fmt.Sprintf("video codec %s is not supported, expected H.264", e.Codec)
	}
	return fmt.Sprintf("audio codec %s is not supported, expected AAC", e.Codec)
}
