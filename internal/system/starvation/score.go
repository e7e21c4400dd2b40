package starvation

import "time"

const (
	// A node is Starved at starvedScore, and Suspected or Recovering from half of that. maxScore limits the time that recovery takes.
	starvedScore, maxScore = 0.4, 0.7
	// Until starvation is confirmed, a score grows by at most maxScoreBurst and maxScoreRate a second, so a peak of one second stays below starvedScore.
	maxScoreBurst, maxScoreRate = 0.1, 0.25
)

// score is a cumulative sum (CUSUM) of the seconds by which a share has exceeded its allowance.
type score struct {
	value float64
	// usedBurst is the part of maxScoreBurst that recent growth has taken.
	usedBurst float64
}

// add takes the excess of a share during elapsed, which is negative if the share was within its allowance.
func (s *score) add(excess float64, elapsed time.Duration, isConfirmed bool) {
	steadyGrowth := maxScoreRate * elapsed.Seconds()
	growth := excess * elapsed.Seconds()
	if !isConfirmed {
		growth = min(growth, steadyGrowth+maxScoreBurst-s.usedBurst)
	}
	s.value, s.usedBurst = min(max(s.value+growth, 0), maxScore), min(max(s.usedBurst+growth-steadyGrowth, 0), maxScoreBurst)
}
