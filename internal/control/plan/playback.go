package plan

import (
	"bytes"
	"strconv"
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

const (
	// MaxPlayerReports limits ChannelReport.Players.
	MaxPlayerReports = 32
	// MinPlayerReportInterval is how often a player reports at a node with few viewers.
	MinPlayerReportInterval = 3 * time.Second
	// playerReportSpacing limits a node to 10 reports a second at any number of viewers.
	playerReportSpacing = 100 * time.Millisecond
	// maxPlayerDelay excludes implausible reports.
	maxPlayerDelay = time.Minute

	// RungKey is the custom CMCD key (CTA-5004, section 3.1) whose token is the rung that is playing.
	RungKey = "com.livedge-rung"
)

// PlayerReport is what one player was playing at a time that does not depend on its state.
type PlayerReport struct {
	// Track is a video track, TrackAudio for audio only or TrackIndex for hold.
	Track media.Track
	// Delay runs from capture to playout.
	Delay time.Duration
}

// ComputePlayerReportInterval returns the time between two reports of one of a node's viewerCount viewers.
func ComputePlayerReportInterval(viewerCount int) time.Duration {
	return max(MinPlayerReportInterval, time.Duration(viewerCount)*playerReportSpacing)
}

// ParsePlayerReport reads the keys RungKey and ltc of CMCD. Only a player on hold may omit ltc.
func ParsePlayerReport(cmcd []byte) (report PlayerReport, isValid bool) {
	for pair := range bytes.SplitSeq(cmcd, []byte(",")) {
		switch key, value, _ := bytes.Cut(pair, []byte("=")); string(key) {
		case "ltc":
			milliseconds, _ := strconv.ParseUint(string(value), 10, 32) // An invalid value is 0 or too large.
			report.Delay = time.Duration(milliseconds) * time.Millisecond
		case RungKey:
			report.Track, isValid = parseRung(string(value))
		}
	}
	return report, isValid && (report.Track == media.TrackIndex || report.Delay > 0 && report.Delay <= maxPlayerDelay)
}

func parseRung(name string) (media.Track, bool) {
	switch name {
	case "hold":
		return media.TrackIndex, true
	case "audio-only":
		return media.TrackAudio, true
	}
	track, err := media.ParseTrack(name)
	return track, err == nil && track.IsVideo()
}
