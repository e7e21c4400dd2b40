package synthetic

import (
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/sobel-market/livedge/internal/media/bitstream"
)

// The barcode is the low 32 bits of the capture time in Unix milliseconds, in
// the first two macroblocks of the picture, 16 bits each, the high half first.
// Each is a grid of 4x4 cells of 4x4 pixels in raster order, most significant
// bit first; a bright cell is 1.
const (
	barcodeCellSize = 4
	glyphCellSize   = 3
	clockLayout     = "15:04:05.0"

	lumaDark       = 16
	lumaBackground = 64
	lumaBright     = 235
)

// glyphs has 3x5 bitmaps in raster order, one octal digit for each row.
var glyphs = map[byte]uint16{
	'0': 0o75557, '1': 0o26227, '2': 0o71747, '3': 0o71717, '4': 0o55711, '5': 0o74717,
	'6': 0o74757, '7': 0o71111, '8': 0o75757, '9': 0o75717, ':': 0o02020, '.': 0o00002,
}

// picture draws a barcode and a UTC clock on a background whose colour depends on the channel.
type picture struct {
	video      *bitstream.VideoWriter
	background bitstream.Macroblock
	barcode    [2]bitstream.Macroblock
	clock      [len(clockLayout)]bitstream.Macroblock
	// The previous frame's content, so that a delta frame has only what changed.
	drawnCode  [2]uint16
	drawnClock [len(clockLayout)]byte
	tiles      []bitstream.Tile
}

func newPicture(video *bitstream.VideoWriter, channel string) *picture {
	p := &picture{video: video}
	hash := xxhash.Sum64String(channel)
	for index := range p.background {
		switch {
		case index < 256:
			p.background[index] = lumaBackground
		case index < 320:
			p.background[index] = byte(104 + hash%48)
		default:
			p.background[index] = byte(104 + hash>>8%48)
		}
	}
	return p
}

// draw returns the tiles for captureTime, valid until the next call.
func (p *picture) draw(captureTime time.Time, keyframe bool) []bitstream.Tile {
	p.tiles = p.tiles[:0]
	milliseconds := uint32(captureTime.UnixMilli())
	for index, code := range [2]uint16{uint16(milliseconds >> 16), uint16(milliseconds)} {
		if keyframe || code != p.drawnCode[index] {
			p.drawnCode[index] = code
			p.addTile(index, &p.barcode[index], barcodeCellSize, func(x, y int) byte {
				if code<<(y/barcodeCellSize*4+x/barcodeCellSize)&0x8000 != 0 {
					return lumaBright
				}
				return lumaDark
			})
		}
	}
	// A keyframe extends macroblocks to the right and, in column 0, downward.
	if keyframe {
		p.tiles = append(p.tiles, bitstream.Tile{Address: 2, Samples: &p.background},
			bitstream.Tile{Address: p.video.Columns(), Samples: &p.background})
	}
	clockAddress := p.video.Rows()/2*p.video.Columns() + (p.video.Columns()-len(clockLayout))/2
	for index, character := range captureTime.UTC().AppendFormat(make([]byte, 0, len(clockLayout)), clockLayout) {
		if keyframe || character != p.drawnClock[index] {
			p.drawnClock[index] = character
			glyph := glyphs[character]
			p.addTile(clockAddress+index, &p.clock[index], glyphCellSize, func(x, y int) byte {
				if x >= 3 && x < 12 && y < 15 && glyph<<(y/glyphCellSize*3+x/glyphCellSize-1)&0o40000 != 0 {
					return lumaBright
				}
				return lumaBackground
			})
		}
	}
	return p.tiles
}

// addTile draws samples from getLuma, which is constant within each cellSize rows.
func (p *picture) addTile(address int, samples *bitstream.Macroblock, cellSize int, getLuma func(x, y int) byte) {
	const size = bitstream.MacroblockSize
	*samples = p.background
	for y := range size {
		row := samples[y*size:][:size]
		if y%cellSize > 0 {
			copy(row, samples[(y-1)*size:])
			continue
		}
		for x := range row {
			row[x] = getLuma(x, y)
		}
	}
	p.tiles = append(p.tiles, bitstream.Tile{Address: address, Samples: samples})
}
