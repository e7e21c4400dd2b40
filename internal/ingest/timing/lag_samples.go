package timing

import (
	"math"
	"time"
)

// maxRecentSamples limits the samples of a track whose media time does not advance.
const maxRecentSamples = 512

// lagSample is how far the other tracks lead a packet when it arrives.
type lagSample struct{ mediaTime, lag time.Duration }

// lagSamples belong to consecutive packets of one track.
type lagSamples []lagSample

func (s lagSamples) addRecent(sample lagSample) lagSamples { return append(s, sample).selectRecent() }

// selectRecent returns the shortest suffix of s that spans lateTrackWindow.
func (s lagSamples) selectRecent() lagSamples {
	for len(s) > maxRecentSamples || len(s) > 2 && (s[len(s)-1].mediaTime-s[1].mediaTime).Abs() >= lateTrackWindow {
		s = s[1:]
	}
	return s
}

// findLagRange returns the smallest and the largest lag, or zeros if s is empty.
func (s lagSamples) findLagRange() (minLag, maxLag time.Duration) {
	for index, sample := range s {
		if index == 0 {
			minLag, maxLag = sample.lag, sample.lag
		}
		minLag, maxLag = min(minLag, sample.lag), max(maxLag, sample.lag)
	}
	return minLag, maxLag
}

// measureInterval returns the mean media time between two packets, or 0 if s has fewer than two.
func (s lagSamples) measureInterval() time.Duration {
	if len(s) < 2 {
		return 0
	}
	return (s[len(s)-1].mediaTime - s[0].mediaTime) / time.Duration(len(s)-1)
}

// boundSlope returns the magnitude of the least-squares slope of the lag over the media time, plus
// two standard errors. s has at least three samples. The result is NaN if their media times are equal.
func (s lagSamples) boundSlope() float64 {
	var sumX, sumY, sumXX, sumXY, sumYY float64
	for _, sample := range s {
		x, y := (sample.mediaTime - s[0].mediaTime).Seconds(), (sample.lag - s[0].lag).Seconds()
		sumX, sumY, sumXX, sumXY, sumYY = sumX+x, sumY+y, sumXX+x*x, sumXY+x*y, sumYY+y*y
	}
	count := float64(len(s))
	sumXX, sumXY, sumYY = sumXX-sumX*sumX/count, sumXY-sumX*sumY/count, sumYY-sumY*sumY/count
	slope := sumXY / sumXX
	return math.Abs(slope) + 2*math.Sqrt(max(sumYY-slope*sumXY, 0)/(count-2)/sumXX)
}
