package timeline

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The uplink is down from 3 s to connectTime, so the first show's Finish arrives with the second show's backlog.
func TestShowThatStartsInTheOutageInWhichThePreviousOneEndedSavesItsBacklog(t *testing.T) {
	const restartTime, connectTime, endTime = 5 * time.Second, 11 * time.Second, 16 * time.Second
	s := newSimulation(t)
	s.publish(generateAudio(48000, 0, 3*time.Second), generateVideo(30, 30, 0, 3*time.Second))
	s.advance(connectTime)
	s.cutter.Finish(true, s.getTime())
	tracks := [][]*hostFrame{generateAudio(48000, restartTime, endTime), generateVideo(30, 30, restartTime, endTime)}
	for _, frame := range slices.Concat(tracks...) {
		frame.DecodeTime -= restartTime
		frame.sendAt = max(frame.sendAt, connectTime+(frame.sendAt-restartTime)/100)
	}
	s.configuresBeforeResend = true
	s.publishDeclared(tracks...)
	require.Equal(t, noFrames, s.finish(true).discardedCount)
}
