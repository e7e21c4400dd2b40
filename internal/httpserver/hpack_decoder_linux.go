package httpserver

import (
	"bytes"
	"encoding/binary"
	"errors"

	"golang.org/x/net/http2/hpack"
)

// fieldKind is what a request field's name means to the server.
type fieldKind uint8

// The pseudo-header fields come first.
const (
	kindMethod fieldKind = iota
	kindScheme
	kindPath
	kindAuthority
	kindHost
	kindTE
	kindAcceptEncoding
	kindCMCD
	// The values of the remaining kinds are not kept.
	kindIgnored
	// kindForbidden makes an HTTP/2 request malformed (RFC 9113 §8.2).
	kindForbidden
)

func classifyName(name []byte) fieldKind {
	switch string(name) {
	case ":method":
		return kindMethod
	case ":scheme":
		return kindScheme
	case ":path":
		return kindPath
	case ":authority":
		return kindAuthority
	case "host":
		return kindHost
	case "te":
		return kindTE
	case "accept-encoding":
		return kindAcceptEncoding
	case "cmcd-request", "cmcd-status":
		return kindCMCD
	case "", "connection", "keep-alive", "proxy-connection", "transfer-encoding", "upgrade":
		return kindForbidden
	}
	for _, character := range name {
		if character <= ' ' || character >= 0x7f || character == ':' || 'A' <= character && character <= 'Z' {
			return kindForbidden
		}
	}
	return kindIgnored
}

// decodedField is a request field. A browser repeats a dozen fields by index in
// every request, so they are classified once, when they enter the table.
type decodedField struct {
	value               []byte
	nameSize, valueSize uint16
	kind                fieldKind
	acceptsGzip         bool
}

// size is the field's size in the dynamic table and in a header list.
func (f *decodedField) size() int { return int(f.nameSize) + int(f.valueSize) + hpackEntryOverhead }

func (f *decodedField) setValue(value []byte) {
	f.value, f.valueSize = nil, uint16(len(value))
	if f.kind == kindAcceptEncoding {
		f.acceptsGzip = acceptsGzip(value)
	} else if f.kind < kindIgnored {
		f.value = value
	}
}

// staticTable is Appendix A of RFC 7541, by index.
var staticTable = func() (table [hpackFirstDynamicIndex]decodedField) {
	for index := 1; index < len(table); index++ {
		fields, _ := hpack.NewDecoder(0, nil).DecodeFull([]byte{hpackIndexed | byte(index)})
		table[index] = decodedField{kind: classifyName([]byte(fields[0].Name)), nameSize: uint16(len(fields[0].Name))}
		table[index].setValue([]byte(fields[0].Value))
	}
	return table
}()

var errInvalidHPACK = errors.New("invalid HPACK representation")

// fieldDecoder decodes field blocks (RFC 7541). Unlike hpack.Decoder, it
// allocates only for a value that enters the dynamic table and is of use.
type fieldDecoder struct {
	// table has the dynamic table's entries, oldest first.
	table                 []decodedField
	tableSize, tableLimit int
}

// blockReader reads the primitives of one field block, and retains the first error.
type blockReader struct {
	input []byte
	// text holds the last Huffman-coded string.
	text *bytes.Buffer
	err  error
}

// readInteger reads an integer with a prefix of prefixBits (§5.1).
func (r *blockReader) readInteger(prefixBits int) int {
	const maxInteger = 1 << 20
	if len(r.input) == 0 {
		r.err = errInvalidHPACK
		return 0
	}
	prefixLimit := 1<<prefixBits - 1
	value := int(r.input[0]) & prefixLimit
	if r.input = r.input[1:]; value < prefixLimit {
		return value
	}
	excess, size := binary.Uvarint(r.input)
	if size <= 0 || excess > maxInteger {
		r.err = errInvalidHPACK
		return 0
	}
	r.input = r.input[size:]
	return value + int(excess)
}

// readString reads a string literal (§5.2), which is valid until the next one.
func (r *blockReader) readString() []byte {
	isHuffman := len(r.input) > 0 && r.input[0]&0x80 != 0
	size := r.readInteger(7)
	if r.err != nil || size > len(r.input) || size > 2*maxHeaderBytes {
		r.err = errInvalidHPACK
		return nil
	}
	text := r.input[:size]
	if r.input = r.input[size:]; !isHuffman {
		return text
	}
	r.text.Reset()
	_, r.err = hpack.HuffmanDecode(r.text, text)
	return r.text.Bytes()
}

// decodeBlock passes each field of block to emit. scratch holds decoded strings.
func (d *fieldDecoder) decodeBlock(block []byte, scratch *bytes.Buffer, emit func(decodedField)) error {
	reader := blockReader{input: block, text: scratch}
	for hasField := false; len(reader.input) > 0 && reader.err == nil; {
		var field decodedField
		switch first := reader.input[0]; {
		case first&hpackIndexed != 0:
			field = d.findEntry(&reader, reader.readInteger(7))
		case first&hpackLiteralIndexing != 0:
			field = d.readLiteral(&reader, 6)
			field.value = bytes.Clone(field.value)
			d.table, d.tableSize = append(d.table, field), d.tableSize+field.size()
			d.evictEntries()
		case first&hpackTableSize != 0:
			if d.tableLimit = reader.readInteger(5); hasField || d.tableLimit > headerTableSize {
				return errInvalidHPACK
			}
			d.evictEntries()
			continue
		default:
			field = d.readLiteral(&reader, 4)
		}
		if hasField = true; reader.err == nil {
			emit(field)
		}
	}
	return reader.err
}

func (d *fieldDecoder) findEntry(reader *blockReader, index int) decodedField {
	switch position := len(d.table) - 1 - (index - hpackFirstDynamicIndex); {
	case index == 0 || position < 0:
		reader.err = errInvalidHPACK
		return decodedField{}
	case index < hpackFirstDynamicIndex:
		return staticTable[index]
	default:
		return d.table[position]
	}
}

func (d *fieldDecoder) readLiteral(reader *blockReader, prefixBits int) (field decodedField) {
	if index := reader.readInteger(prefixBits); index > 0 {
		field = d.findEntry(reader, index)
	} else {
		name := reader.readString()
		field.kind, field.nameSize = classifyName(name), uint16(len(name))
	}
	field.setValue(reader.readString())
	return field
}

func (d *fieldDecoder) evictEntries() {
	for d.tableSize > d.tableLimit {
		d.tableSize -= d.table[0].size()
		d.table = d.table[1:]
	}
}
