package placement

import "github.com/sobel-market/livedge/internal/control/plan"

// Form is an assignment without its rendition cap: where a feed's stages run, and in what units its frames travel.
type Form struct {
	Cut               plan.Cut
	ChunkMilliseconds uint8
}

var (
	formFrames = Form{Cut: plan.DefaultCut}
	// formAllEdge also brings the unwatched renditions to the site.
	formAllEdge     = Form{Cut: plan.CutAllEdge}
	formAllRegional = Form{plan.CutAllRegional, plan.WholeParts}
)

// solverForms are the forms that can win, and their order decides between those that the model rates the same.
// Chunks are packaged at the edge, so a later cut saves nothing with them, and without them an earlier one gains nothing.
// Playlists from the regional node come last, since any request for one adds traffic.
var solverForms = [...]Form{formFrames, {plan.DefaultCut, 100}, {plan.CutAfterPackage, plan.WholeParts}, formAllEdge, formAllRegional}

func getForm(assignment plan.Assignment) Form {
	return Form{assignment.Cut, assignment.ChunkMilliseconds}
}

func (f Form) withCap(renditionCap uint8) plan.Assignment {
	return plan.Assignment{Cut: f.Cut, RenditionCap: renditionCap, ChunkMilliseconds: f.ChunkMilliseconds}
}

// getFillTime returns how long the first frame of a chunk or part waits for its end, in milliseconds.
func (f Form) getFillTime() float64 { return max(float64(f.ChunkMilliseconds), frameDuration) }

// getChunkRate returns the chunks of one track in a second. The end of a part also ends a chunk.
func (f Form) getChunkRate() float64 {
	if f.ChunkMilliseconds >= plan.WholeParts {
		return 0
	}
	return min(1000/f.getFillTime()+1000/partDuration, 1000/frameDuration)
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
