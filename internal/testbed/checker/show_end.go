package checker

import (
	"slices"

	"github.com/sobel-market/livedge/internal/control/config"
	"github.com/sobel-market/livedge/internal/testbed/history"
)

// checkShowEnd accepts the end of a show only after its host was absent for the
// reconnect window. The viewer then joins again, so its sequence starts anew.
func (s *session) checkShowEnd(event *history.Event) {
	s.checkCount[promiseAudio]++
	reconnectWindow := config.Default().ReconnectWindow
	isExplained := event.Time >= s.channel.End || slices.ContainsFunc(s.path.hostAbsent, func(absence interval) bool {
		// The last entry of a show is served until it is maxContentAge old.
		return absence.to-absence.from >= reconnectWindow && absence.from+reconnectWindow-maxAudioAge <= event.Time && event.Time < absence.to+maxContentAge
	})
	if !isExplained {
		s.checker.report(RuleFalseEnd, event, "the viewer was told that the show has ended, but the schedule has no absence of its host for %s", reconnectWindow)
	}
	s.resolveHoles(event, event.Time+reorderTime) // No later part or signal can close a hole.
	s.sequence, s.frames, s.hasJoined, s.staleAt = sequence{}, frameSequence{}, false, 0
}

// checkHang reports a session that ends in a long silence although audio has a path.
func (s *session) checkHang(leave *history.Event) {
	from := leave.Time - minHangTime
	if leave.Text == "" && s.playout.last[laneAudio].to <= from && !s.path.noAudio.with(s.admission.refused...).overlaps(from, leave.Time) {
		s.checker.report(RuleHang, s.locate(leave, s.playout.last[laneAudio].to), "no audio played in the last %s of the session, whose last response or signal came at %s",
			round(leave.Time-s.playout.last[laneAudio].to), round(s.lastActivity))
	}
}
