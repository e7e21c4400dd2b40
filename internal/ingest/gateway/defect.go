package gateway

// Defect is a kind of fault in an encoder's stream that does not end its connection.
type Defect string

// Defects that cost a packet or a part of one.
const (
	// DefectMalformed is a message, frame or configuration that cannot be parsed.
	DefectMalformed Defect = "malformed"
	// DefectUndecodable is a frame without its configuration, its keyframe or its first slice.
	DefectUndecodable Defect = "undecodable"
)

// Defects that are repaired without loss.
const (
	// DefectFraming is start codes, empty NAL units, ADTS headers, a configuration
	// sent as a frame, or one picture in several messages.
	DefectFraming Defect = "framing"
	// DefectSequenceSet is an SPS whose VUI cannot be parsed.
	DefectSequenceSet Defect = "sps"
	// DefectTimestamp is a timestamp that jumps, repeats or moves back.
	DefectTimestamp Defect = "timestamp"
)
