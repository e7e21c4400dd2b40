package placement

import (
	"math"

	"github.com/sobel-market/livedge/internal/control/plan"
)

// Form is an assignment without its rendition cap: where a feed's stages run, and in what units its frames travel.
type Form struct {
	Cut               plan.Cut
	ChunkMilliseconds uint8
}

var (
	formFrames      = Form{Cut: plan.DefaultCut}
	formChunks      = Form{plan.DefaultCut, 100}
	formParts       = Form{plan.CutAfterPackage, plan.WholeParts}
	formAllRegional = Form{plan.CutAllRegional, plan.WholeParts}
)

// solverForms are the forms that can win, from the least delay to the least edge CPU. Their order decides between those that the model rates the same.
// Chunks are packaged at the edge, so a later cut saves nothing with them, and an earlier cut than the default never gains anything.
// Playlists from the regional node come last, since any request for one adds traffic.
var solverForms = [...]Form{formFrames, formChunks, formParts, formAllRegional}

func getForm(assignment plan.Assignment) Form {
	return Form{assignment.Cut, assignment.ChunkMilliseconds}
}

func (f Form) withCap(renditionCap uint8) plan.Assignment {
	return plan.Assignment{Cut: f.Cut, RenditionCap: renditionCap, ChunkMilliseconds: f.ChunkMilliseconds}
}

// getFillTime returns how long the first frame of a chunk or part waits for its end, in milliseconds.
func (f Form) getFillTime() float64 { return max(float64(f.ChunkMilliseconds), frameDuration) }

func (f Form) isStreamed() bool { return f.ChunkMilliseconds < plan.WholeParts }

// getChunkRate returns the chunks of one track in a second. The end of a part also ends a chunk.
func (f Form) getChunkRate() float64 {
	if !f.isStreamed() {
		return 0
	}
	return min(math.Ceil(partDuration/f.getFillTime())*1000/partDuration, 1000/frameDuration)
}

// countFurtherWrites returns how many more writes a second a viewer takes than with whole parts, if interval milliseconds lie between two.
func countFurtherWrites(interval float64) float64 {
	return max(1000/max(interval, frameDuration)-1000/partDuration, 0)
}

// getWriteRate returns the further writes to each push viewer in a second, at a site with writeInterval.
func (f Form) getWriteRate(writeInterval float64) float64 {
	return min(max(f.getChunkRate()-1000/partDuration, 0), countFurtherWrites(writeInterval))
}

// formCounts has the number of feeds in each form, in the order of their first occurrence.
type formCounts []formCount

type formCount struct {
	Form
	count int
}

func (c formCounts) add(form Form) formCounts {
	for index := range c {
		if c[index].Form == form {
			c[index].count++
			return c
		}
	}
	return append(c, formCount{form, 1})
}

// findCommon returns the form with the highest count, and previous in a tie.
func (c formCounts) findCommon(previous Form) Form {
	common := formCount{Form: previous}
	for _, other := range c {
		if other.count > common.count || other.count == common.count && other.Form == previous {
			common = other
		}
	}
	return common.Form
}
