package ratecontrol

import "time"

// maxDebt bounds the wait that traffic above the rate causes.
const maxDebt = 100 * time.Millisecond

// Pacer spaces datagrams at a rate. The zero value is ready for use.
type Pacer struct {
	readyAt time.Duration
}

// ReadyAt returns the time from which the next datagram may be sent.
func (p *Pacer) ReadyAt() time.Duration { return p.readyAt }

// Spend accounts for byteCount bytes that were sent at now. maxBurst is the unused time that is made up for.
func (p *Pacer) Spend(now time.Duration, byteCount int, rate float64, maxBurst time.Duration) {
	duration := time.Duration(float64(byteCount) / rate * float64(time.Second))
	p.readyAt = min(max(p.readyAt, now-maxBurst)+duration, now+duration+maxDebt)
}
