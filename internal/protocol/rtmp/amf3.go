package rtmp

import (
	"fmt"
	"math"

	"github.com/sobel-market/livedge/internal/protocol/wire"
)

// AMF3 type markers (Action Message Format 3, section 3.1).
const (
	amf3Undefined = iota
	amf3Null
	amf3False
	amf3True
	amf3Integer
	amf3Double
	amf3String
	amf3XMLDocument
	amf3Date
	amf3Array
	amf3Object
	amf3XML
	amf3ByteArray
)

// amf3Reader reads the AMF3 values of one message, which share their reference tables.
type amf3Reader struct {
	*wire.Reader
	strings []string
	traits  []amf3Traits
}

type amf3Traits struct {
	memberNames []string
	isDynamic   bool
}

// readValue returns the types of decodeAMF. A reference to an earlier object gives nil, as in AMF0.
func (r *amf3Reader) readValue(depth int) any {
	if depth > maxAMFDepth {
		r.Fail(fmt.Errorf("nesting depth exceeds the limit %d", maxAMFDepth))
	}
	marker := r.ReadUint8()
	switch marker {
	case amf3Undefined, amf3Null:
		return nil
	case amf3False, amf3True:
		return marker == amf3True
	case amf3Integer:
		return float64(int32(r.readU29()<<3) >> 3)
	case amf3Double:
		return math.Float64frombits(r.ReadUint64())
	case amf3String:
		return r.readString()
	}
	if marker > amf3ByteArray {
		r.Fail(fmt.Errorf("AMF3 type marker %#x is not supported", marker))
	}
	switch header := r.readU29(); {
	case header&1 == 0:
	case marker == amf3Date:
		r.ReadFixed(8)
	case marker == amf3Array:
		return r.readArray(header>>1, depth)
	case marker == amf3Object:
		return r.readObject(header>>1, depth)
	default:
		return string(r.ReadFixed(uint64(header >> 1)))
	}
	return nil
}

// readU29 reads a variable-length integer (section 1.3.1).
func (r *amf3Reader) readU29() (value uint32) {
	for range 3 {
		digit := r.ReadUint8()
		if value = value<<7 | uint32(digit&0x7f); digit < 0x80 {
			return value
		}
	}
	return value<<8 | uint32(r.ReadUint8())
}

func (r *amf3Reader) readString() string {
	header := r.readU29()
	if header&1 == 0 {
		return findReference(r, r.strings, header>>1)
	}
	text := string(r.ReadFixed(uint64(header >> 1)))
	if text != "" {
		r.strings = append(r.strings, text)
	}
	return text
}

func findReference[T any](r *amf3Reader, table []T, index uint32) (entry T) {
	if int(index) >= len(table) {
		r.Fail(fmt.Errorf("AMF3 reference %d exceeds the %d entries of its table", index, len(table)))
		return entry
	}
	return table[index]
}

func (r *amf3Reader) readProperties(properties object, depth int) {
	for name := r.readString(); name != "" && r.Err() == nil; name = r.readString() {
		properties[name] = r.readValue(depth + 1)
	}
}

// readArray returns an object if the array has only named elements.
func (r *amf3Reader) readArray(count uint32, depth int) any {
	properties, elements := object{}, []any(nil)
	for r.readProperties(properties, depth); count > 0 && r.Err() == nil; count-- {
		elements = append(elements, r.readValue(depth+1))
	}
	if elements == nil && len(properties) > 0 {
		return properties
	}
	return elements
}

func (r *amf3Reader) readObject(header uint32, depth int) object {
	traits := amf3Traits{isDynamic: header&4 != 0}
	switch {
	case header&1 == 0:
		traits = findReference(r, r.traits, header>>1)
	case header&2 != 0:
		r.Fail(fmt.Errorf("externalizable AMF3 class %q is not supported", r.readString()))
	default:
		r.readString() // The class name.
		for count := header >> 3; count > 0 && r.Err() == nil; count-- {
			traits.memberNames = append(traits.memberNames, r.readString())
		}
		r.traits = append(r.traits, traits)
	}
	properties := object{}
	for index := 0; index < len(traits.memberNames) && r.Err() == nil; index++ {
		properties[traits.memberNames[index]] = r.readValue(depth + 1)
	}
	if traits.isDynamic {
		r.readProperties(properties, depth)
	}
	return properties
}
