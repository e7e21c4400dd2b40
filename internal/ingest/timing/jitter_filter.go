package timing

import "time"

const (
	// minJitter is the least jitter for which runs of errors in one direction occur by chance and would move a clock.
	minJitter = 15 * time.Millisecond
	// jitterWindow is the number of frames over which the jitter and the mean error are taken.
	jitterWindow = 32
	// minJitterSamples is the number of frames after which the jitter is known.
	minJitterSamples = 4
)

// jitterFilter measures how far a track's timestamps scatter around its predicted times.
type jitterFilter struct {
	// errors are those of the two latest frames, the newest first. count frames have been added.
	errors [2]time.Duration
	count  int
	// curvatures has the latest second differences of the errors. Drift and steps leave most of them 0, and so do
	// buffers whose frames share a timestamp. For errors that are uniform within ±J, their median is about J.
	curvatures []time.Duration
	jitter     time.Duration
	// bias is the recent mean of the errors. Missing frames scatter the errors too, but only in one direction.
	bias time.Duration
}

func (f *jitterFilter) addError(frameError time.Duration) {
	if f.count++; f.count > len(f.errors) {
		f.curvatures = appendRecent(f.curvatures, (frameError - 2*f.errors[0] + f.errors[1]).Abs())
		f.jitter += (min(findMedian(f.curvatures), maxUnsupportedGap) - f.jitter) / time.Duration(min(max(f.count-minJitterSamples, 1), jitterWindow))
	}
	f.bias += (min(max(frameError, -2*f.jitter), 2*f.jitter) - f.bias) / (jitterWindow / 2)
	f.errors = [2]time.Duration{frameError, f.errors[0]}
}

// explains reports whether an error is within the track's jitter, which is at least minJitter.
func (f *jitterFilter) explains(frameError time.Duration) bool {
	return f.count > minJitterSamples && f.jitter >= minJitter && f.bias.Abs() <= f.jitter/2 && frameError.Abs() <= 2*f.jitter
}

// findCorrection returns the share of an error by which the clock follows the mean of the errors.
func (f *jitterFilter) findCorrection(frameError time.Duration) time.Duration {
	return frameError / time.Duration(min(f.count-minJitterSamples+1, jitterWindow))
}
