package edge

import (
	"time"

	"github.com/sobel-market/livedge/internal/delivery/httpserver"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/push"
)

// moveRepeatInterval is the period of a draining node's moves. A player ignores one on a
// new response, which a load balancer may have sent to this node again.
const moveRepeatInterval = time.Second

// writeMove asks the viewer of a push response to continue elsewhere, if it is one
// of those that should. A viewer is counted, and told, on the response with its audio.
func (e *exchange) writeMove(output *httpserver.Output, current *view, now time.Time) {
	isDue := e.push.moveTime.IsZero() && e.push.request.Tracks.Contains(media.TrackAudio)
	if current.status.isMoving {
		isDue = now.Sub(e.push.moveTime) >= moveRepeatInterval
	}
	if !isDue {
		return
	}
	if target, isMoving := e.service.admission.takeMove(current.status.isMoving); isMoving {
		output.Write(push.Move{URL: selectURL(target, e.join.isTLS), Site: target.Site}.AppendTo(nil))
		e.push.moveTime = now
	}
}

// acceptsMove reports whether request comes from an LL-HLS player that follows the Livedge-Move header.
func acceptsMove(request *httpserver.Request) bool {
	_, found := findParameter(request.Query, push.MoveParameter)
	return found
}

// addMoveField is writeMove for the playlist response in output, if its request passed acceptsMove.
func (e *exchange) addMoveField(output *httpserver.Output, current *view) {
	if e.join == nil || output.Size() == 0 {
		return
	}
	if target, _ := e.service.admission.takeMove(current.status.isMoving); target.Name != "" {
		// A cache must not repeat the field to other viewers.
		output.AddFields(httpserver.NewField(push.HeaderMove, selectURL(target, e.join.isTLS)), fieldNoStore)
	}
}
