package link

import (
	"math"
	"time"
)

const (
	// demandTime is the time constant of the demand's average. It spans a keyframe interval.
	demandTime = 3 * time.Second
	// A level is one rank of Video, or RedundantAudio. Its keys are divided into bucketCount buckets, which are numbered across levels.
	levelCount, bucketCount     = bandCount*RanksPerBand + 1, 256
	noCutoffBucket, bandBuckets = levelCount * bucketCount, RanksPerBand * bucketCount
)

// demandMeter averages the rates that producers would like to send, by priority.
type demandMeter struct {
	// Each byte counts as weight, which grows exponentially in place of a decay of the sums.
	weight       float64
	essentialSum float64
	levelSums    [levelCount]float64
	bucketSums   [levelCount]*[bucketCount]float64
	// totalTime is the sum of the elapsed time, weighted likewise.
	totalTime float64
}

func isSheddable(class Class) bool { return class == Video || class == RedundantAudio }

func findBucket(priority Priority) int {
	level := levelCount - 1
	if priority.Class() == Video {
		level = min(int(priority.Rank()), levelCount-2)
	}
	return level*bucketCount + int(uint16(priority))*bucketCount>>16
}

func convertBucket(bucket int) Priority {
	level, key := bucket/bucketCount, uint16(bucket%bucketCount<<16/bucketCount)
	switch {
	case level >= levelCount:
		return NoCutoff
	case level == levelCount-1:
		return NewPriority(RedundantAudio, 0, key)
	}
	return NewPriority(Video, uint8(level), key)
}

func (d *demandMeter) addDemand(priority Priority, byteCount float64) {
	switch weighted := d.weight * byteCount; {
	case priority.Class() <= Audio:
		d.essentialSum += weighted
	case isSheddable(priority.Class()):
		bucket := findBucket(priority)
		level := bucket / bucketCount
		if d.bucketSums[level] == nil {
			d.bucketSums[level] = new([bucketCount]float64)
		}
		d.levelSums[level] += weighted
		d.bucketSums[level][bucket%bucketCount] += weighted
	}
}

// advance ages the demand.
func (d *demandMeter) advance(elapsed time.Duration) {
	const maxWeight = 1e6
	factor := math.Exp(min(elapsed.Seconds()/demandTime.Seconds(), math.Log(maxWeight)))
	d.totalTime += d.weight * (factor - 1) * demandTime.Seconds()
	if d.weight *= factor; d.weight < maxWeight {
		return
	}
	for level, sums := range d.bucketSums {
		if d.levelSums[level] /= d.weight; d.levelSums[level] < 1 {
			d.levelSums[level], d.bucketSums[level] = 0, nil
			continue
		}
		for index := range sums {
			sums[index] /= d.weight
		}
	}
	d.essentialSum, d.totalTime, d.weight = d.essentialSum/d.weight, d.totalTime/d.weight, 1
}

// measureEssentialRate returns the demand of Control and Audio.
func (d *demandMeter) measureEssentialRate() float64 { return d.essentialSum / d.totalTime }

// measureLowestRate returns the demand of Control, Audio and the lowest live renditions.
func (d *demandMeter) measureLowestRate() float64 {
	return (d.essentialSum + d.levelSums[0]) / d.totalTime
}

// shortenHistory makes all past demand count as that of duration, so that the average follows a change sooner.
func (d *demandMeter) shortenHistory(duration time.Duration) {
	d.weight = max(d.weight, d.totalTime/duration.Seconds())
}

// measureTotalRate returns the demand of all classes but Bulk.
func (d *demandMeter) measureTotalRate() float64 {
	sum := d.essentialSum
	for _, levelSum := range d.levelSums {
		sum += levelSum
	}
	return sum / d.totalTime
}

// measureRateBelow returns the demand that cutoff admits.
func (d *demandMeter) measureRateBelow(cutoff int) float64 {
	sum, level := d.essentialSum, cutoff/bucketCount
	for _, levelSum := range d.levelSums[:level] {
		sum += levelSum
	}
	if level < levelCount && d.bucketSums[level] != nil {
		for _, bucketSum := range d.bucketSums[level][:cutoff%bucketCount] {
			sum += bucketSum
		}
	}
	return sum / d.totalTime
}

// findCutoff returns the first bucket whose demand does not fit into rate.
func (d *demandMeter) findCutoff(rate float64) int {
	remaining := max(rate*d.totalTime-d.essentialSum, 0)
	for level, levelSum := range d.levelSums {
		if levelSum <= remaining {
			remaining -= levelSum
			continue
		}
		for index, sum := range d.bucketSums[level] {
			if remaining -= sum; remaining < 0 {
				return level*bucketCount + index
			}
		}
		remaining = 0
	}
	return noCutoffBucket
}
