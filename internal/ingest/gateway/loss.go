package gateway

import "time"

// lossDetector tells from one track's decode times how many of its pictures a reported loss has cost.
type lossDetector struct {
	// isReported is true from a report until the track's next picture. A report does not name the track.
	isReported bool
	// decodeTime is that of the latest picture, and interval the latest one without a loss.
	decodeTime, interval time.Duration
}

// countLostPictures takes each picture, and returns the number of lost ones directly before it.
func (d *lossDetector) countLostPictures(p *picture) int {
	elapsed := p.packet.DecodeTime - d.decodeTime
	if d.decodeTime = p.packet.DecodeTime; !p.followsLoss || d.interval <= 0 {
		d.interval = elapsed
		return 0
	}
	return int(elapsed.Round(d.interval)/d.interval) - 1
}
