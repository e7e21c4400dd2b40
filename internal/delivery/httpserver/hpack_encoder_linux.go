package httpserver

import (
	"slices"
	"strconv"
)

// Representations and indexes of RFC 7541 §6 and Appendix A.
const (
	hpackIndexed         = 0x80
	hpackLiteralIndexing = 0x40
	hpackLiteral         = 0x00
	hpackTableSize       = 0x20
	hpackEntryOverhead   = 32

	hpackStatus200         = 8
	hpackFirstDynamicIndex = 62
	// hpackMaxIndex is the largest index that takes one byte.
	hpackMaxIndex = 126
	// hpackContentLength is a literal without indexing whose name has index 28.
	hpackContentLength = "\x0f\x0d"
)

// fieldEncoder writes response headers from the encodings in each Field. It adds
// constant fields to the peer's dynamic table, and never evicts one.
type fieldEncoder struct {
	// table has the dynamic table's entries, oldest first.
	table     []*Field
	tableSize int
	// isTableDisabled is set once the peer allows less than the default size.
	isTableDisabled, owesSizeUpdate bool
}

func (e *fieldEncoder) setTableLimit(limit uint32) {
	if limit < headerTableSize && !e.isTableDisabled {
		*e = fieldEncoder{isTableDisabled: true, owesSizeUpdate: true}
	}
}

func (e *fieldEncoder) appendHeader(block []byte, output *Output) []byte {
	if e.owesSizeUpdate {
		block, e.owesSizeUpdate = append(block, hpackTableSize), false
	}
	if output.status == 200 {
		block = append(block, hpackIndexed|hpackStatus200)
	} else {
		block = appendDecimal(append(block, hpackLiteral|hpackStatus200), output.status)
	}
	for _, field := range output.fields {
		block = e.appendField(block, field)
	}
	if output.isDone {
		block = appendDecimal(append(block, hpackContentLength...), output.size)
	}
	return block
}

func (e *fieldEncoder) appendField(block []byte, field *Field) []byte {
	representation := byte(hpackLiteral)
	if field.isConstant && !e.isTableDisabled {
		if position := slices.Index(e.table, field); position >= 0 {
			return append(block, hpackIndexed|byte(hpackFirstDynamicIndex+len(e.table)-1-position))
		}
		size := e.tableSize + len(field.name) + len(field.value) + hpackEntryOverhead
		if size <= headerTableSize && hpackFirstDynamicIndex+len(e.table) <= hpackMaxIndex {
			e.table, e.tableSize, representation = append(e.table, field), size, hpackLiteralIndexing
		}
	}
	return append(append(block, representation), field.literal...)
}

// appendDecimal appends value as a string literal.
func appendDecimal(block []byte, value int) []byte {
	start := len(block)
	block = strconv.AppendInt(append(block, 0), int64(value), 10)
	block[start] = byte(len(block) - start - 1)
	return block
}
