package rtmp

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/sobel-market/livedge/internal/protocol/wire"
)

// AMF0 type markers (Action Message Format 0, section 2.1).
const (
	amfNumber      = 0x00
	amfBoolean     = 0x01
	amfString      = 0x02
	amfObject      = 0x03
	amfNull        = 0x05
	amfUndefined   = 0x06
	amfReference   = 0x07
	amfECMAArray   = 0x08
	amfObjectEnd   = 0x09
	amfStrictArray = 0x0a
	amfDate        = 0x0b
	amfLongString  = 0x0c
	amfUnsupported = 0x0d
	amfXML         = 0x0f
	amfTypedObject = 0x10
	// amfSwitchToAMF3 precedes one AMF3 value (section 3.1).
	amfSwitchToAMF3 = 0x11

	maxAMFDepth = 16
)

// object is an AMF0 object or ECMA array.
type object = map[string]any

// decodeAMF returns the values of body as float64, bool, string, object, []any or nil.
func decodeAMF(body []byte) ([]any, error) {
	source := wire.NewReader(body)
	reader := &amf3Reader{Reader: &source}
	var values []any
	for reader.Len() > 0 {
		values = append(values, readAMFValue(reader, 0))
	}
	if err := reader.Err(); err != nil {
		return nil, fmt.Errorf("decode %d bytes of AMF0: %w", len(body), err)
	}
	return values, nil
}

func readAMFValue(reader *amf3Reader, depth int) any {
	if depth > maxAMFDepth {
		reader.Fail(fmt.Errorf("nesting depth exceeds the limit %d", maxAMFDepth))
	}
	switch marker := reader.ReadUint8(); marker {
	case amfNumber:
		return math.Float64frombits(reader.ReadUint64())
	case amfBoolean:
		return reader.ReadBool()
	case amfString:
		return readAMFString(reader.Reader, 2)
	case amfLongString, amfXML:
		return readAMFString(reader.Reader, 4)
	case amfObject:
		return readAMFProperties(reader, depth)
	case amfECMAArray:
		reader.ReadFixed(4)
		return readAMFProperties(reader, depth)
	case amfTypedObject:
		readAMFString(reader.Reader, 2)
		return readAMFProperties(reader, depth)
	case amfStrictArray:
		var elements []any
		for count := readBigEndian(reader.Reader, 4); count > 0 && reader.Err() == nil; count-- {
			elements = append(elements, readAMFValue(reader, depth+1))
		}
		return elements
	case amfDate:
		reader.ReadFixed(10)
	case amfReference:
		reader.ReadFixed(2)
	case amfSwitchToAMF3:
		return reader.readValue(depth)
	case amfNull, amfUndefined, amfUnsupported:
	default:
		reader.Fail(fmt.Errorf("type marker %#x is not supported", marker))
	}
	return nil
}

func readAMFProperties(reader *amf3Reader, depth int) object {
	properties := object{}
	// Some encoders omit the end marker of the last ECMA array in a message.
	for reader.Len() > 0 {
		name := readAMFString(reader.Reader, 2)
		if rest := *reader.Reader; name == "" && rest.ReadUint8() == amfObjectEnd {
			*reader.Reader = rest
			break
		}
		properties[name] = readAMFValue(reader, depth+1)
	}
	return properties
}

func readAMFString(reader *wire.Reader, lengthSize uint64) string {
	return string(reader.ReadFixed(uint64(readBigEndian(reader, lengthSize))))
}

func readBigEndian(reader *wire.Reader, size uint64) (value uint32) {
	for _, digit := range reader.ReadFixed(size) {
		value = value<<8 | uint32(digit)
	}
	return value
}

// appendAMF appends values of the types float64, int, string, object and nil.
func appendAMF(buffer []byte, values ...any) []byte {
	appendString := func(text string) {
		buffer = append(binary.BigEndian.AppendUint16(buffer, uint16(len(text))), text...)
	}
	for _, value := range values {
		switch value := value.(type) {
		case int:
			buffer = appendAMF(buffer, float64(value))
		case float64:
			buffer = binary.BigEndian.AppendUint64(append(buffer, amfNumber), math.Float64bits(value))
		case string:
			buffer = append(buffer, amfString)
			appendString(value)
		case object:
			buffer = append(buffer, amfObject)
			for _, name := range slices.Sorted(maps.Keys(value)) {
				appendString(name)
				buffer = appendAMF(buffer, value[name])
			}
			buffer = append(buffer, 0, 0, amfObjectEnd)
		default:
			buffer = append(buffer, amfNull)
		}
	}
	return buffer
}

// getValue returns values[index] if it has type T, and otherwise the zero T.
func getValue[T any](values []any, index int) (value T) {
	if index < len(values) {
		value, _ = values[index].(T)
	}
	return value
}
