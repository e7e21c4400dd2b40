package ratecontrol

import "time"

// The wait that traffic above the rate causes is bounded by maxDebt, or by the time of maxDebtBytes if that is longer.
// On a narrow link one packet takes longer than maxDebt, and the next acknowledgement would cancel its wait.
const maxDebt, maxDebtBytes = 100 * time.Millisecond, 3000

// Pacer spaces datagrams at a rate. The zero value is ready for use.
type Pacer struct {
	readyAt time.Duration
}

// ReadyAt returns the time from which the next datagram may be sent.
func (p *Pacer) ReadyAt() time.Duration { return p.readyAt }

// Spend accounts for byteCount bytes that were sent at now. maxBurst is the unused time that is made up for.
func (p *Pacer) Spend(now time.Duration, byteCount int, rate float64, maxBurst time.Duration) {
	byteTime := float64(time.Second) / rate
	p.readyAt = min(max(p.readyAt, now-maxBurst), now+max(maxDebt, time.Duration(maxDebtBytes*byteTime))) + time.Duration(float64(byteCount)*byteTime)
}
