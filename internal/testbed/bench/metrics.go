package bench

import (
	"bufio"
	"context"
	"math"
	"net/http"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/sobel-market/livedge/internal/system/threads"
	"github.com/sobel-market/livedge/internal/testbed/launcher"
	"github.com/sobel-market/livedge/internal/testbed/load"
	"github.com/sobel-market/livedge/internal/testbed/scenario"
)

const (
	cpuMetric    = "process_cpu_seconds_total"
	memoryMetric = "process_resident_memory_bytes"
	// scrapesPerSecond limits the cost of observing a large cluster.
	scrapesPerSecond = 200
)

// MetricSeries has one value for each second of the measurement, for the nodes of
// one role in one region: the increase of a counter, the sum of the nodes'
// memory, or the largest value of any other gauge.
type MetricSeries struct {
	IsCounter bool      `json:"is_counter,omitempty"`
	Values    []float64 `json:"values"`
}

func isCounter(name string) bool {
	name, _, _ = strings.Cut(name, "{")
	return strings.HasSuffix(name, "_total") || strings.HasSuffix(name, "_sum") || strings.HasSuffix(name, "_count")
}

func combineValues(name string, a, b float64) float64 {
	if isCounter(name) || name == memoryMetric {
		return a + b
	}
	return max(a, b)
}

func countSeconds(duration time.Duration) int { return int((duration + time.Second - 1) / time.Second) }

func (c *coordinator) collectMetrics(ctx context.Context) map[string]map[string]map[string]*MetricSeries {
	all := map[string]map[string]map[string]*MetricSeries{}
	secondCount, step := countSeconds(c.scenario.Duration), 1+len(c.cluster.Nodes)/scrapesPerSecond
	client := &http.Client{Transport: &http.Transport{DisableCompression: true}, Timeout: time.Duration(step) * 900 * time.Millisecond}
	defer client.CloseIdleConnections()
	var mutex sync.Mutex
	var scrapers sync.WaitGroup
	for index, node := range c.cluster.Nodes {
		if all[node.Region] == nil {
			all[node.Region] = map[string]map[string]*MetricSeries{}
		}
		if all[node.Region][string(node.Role)] == nil {
			all[node.Region][string(node.Role)] = map[string]*MetricSeries{}
		}
		byName := all[node.Region][string(node.Role)]
		// The scrapes of one round are spread over the time before its second.
		lead := time.Duration(index) * time.Duration(step) * time.Second / 2 / time.Duration(len(c.cluster.Nodes))
		scrapers.Go(func() {
			var previous map[string]float64
			for second, from := 0, 0; second < secondCount+step && c.sleepUntil(ctx, time.Duration(min(second, secondCount))*time.Second-lead); second += step {
				current := scrapeMetrics(ctx, client, node)
				if current == nil {
					continue
				}
				mutex.Lock()
				if previous != nil {
					addScrape(byName, previous, current, from, min(second, secondCount), secondCount)
				}
				mutex.Unlock()
				previous, from = current, second
			}
		})
	}
	scrapers.Wait()
	return all
}

// addScrape spreads one node's change over the seconds from from to to.
func addScrape(byName map[string]*MetricSeries, previous, current map[string]float64, from, to, secondCount int) {
	hasRestarted := current[cpuMetric] < previous[cpuMetric]
	for name, value := range current {
		if isCounter(name) {
			if !hasRestarted && value >= previous[name] {
				value -= previous[name]
			}
			value /= float64(to - from)
		}
		if byName[name] == nil {
			byName[name] = &MetricSeries{IsCounter: isCounter(name), Values: make([]float64, secondCount)}
		}
		for second := from; second < to; second++ {
			byName[name].Values[second] = combineValues(name, byName[name].Values[second], value)
		}
	}
}

// scrapeMetrics returns each metric under its name, and each counter with labels
// also as name{label=value}. It returns nil if the node does not answer.
func scrapeMetrics(ctx context.Context, client *http.Client, node launcher.Node) map[string]float64 {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, node.MetricsURL, nil)
	if err != nil {
		return nil
	}
	response, err := client.Do(request)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	values, lines := map[string]float64{}, bufio.NewScanner(response.Body)
	for lines.Scan() {
		line := lines.Text()
		name := line[:max(strings.IndexAny(line, "{ "), 0)]
		if name != cpuMetric && name != memoryMetric && !strings.HasPrefix(name, "livedge_") || strings.HasSuffix(name, "_bucket") {
			continue
		}
		separator := strings.LastIndexByte(line, ' ')
		if value, err := strconv.ParseFloat(line[separator+1:], 64); err == nil && !math.IsNaN(value) && !math.IsInf(value, 0) {
			values[name] = combineValues(name, values[name], value)
			if separator > len(name) && isCounter(name) {
				values[strings.ReplaceAll(line[:separator], `"`, "")] = value
			}
		}
	}
	if lines.Err() != nil {
		return nil
	}
	return values
}

// measureOwnUsage returns this process's CPU time during the measurement, and its memory at the end.
func measureOwnUsage(ctx context.Context, start time.Time, duration time.Duration) (cpuSeconds, memoryMB float64) {
	readCPUTime := func(at time.Time) time.Duration {
		load.SleepUntil(ctx, at)
		return threads.ReadCPUTime()
	}
	before, after := readCPUTime(start), readCPUTime(start.Add(duration))
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	return (after - before).Seconds(), math.Round(float64(memory.Sys-memory.HeapReleased) / (1 << 20))
}

// Metric summarizes a metric over the nodes and the time that a filter selects.
type Metric struct {
	// Total and MaxPerSecond are the increase of a counter.
	Total        float64 `json:"total"`
	MaxPerSecond float64 `json:"max_per_second"`
	// Max is the largest value of a gauge on any node.
	Max float64 `json:"max"`
}

// Tier is the resource use of all nodes of one role.
type Tier struct {
	CPUSeconds   float64 `json:"cpu_seconds"`
	CPUCores     float64 `json:"cpu_cores"`
	PeakCPUCores float64 `json:"peak_cpu_cores"`
	PeakMemoryMB float64 `json:"peak_memory_mb"`
}

// combineSeries returns each metric's values for the seconds, the region and the role
// that are selected. An empty role selects every role.
func (o *Observations) combineSeries(filter scenario.Filter, role string) map[string][]float64 {
	combined := map[string][]float64{}
	for region, byRole := range o.Metrics {
		for seriesRole, byName := range byRole {
			if filter.Region != "" && filter.Region != region || role != "" && role != seriesRole {
				continue
			}
			for name, series := range byName {
				values := selectSeconds(series.Values, filter)
				if combined[name] == nil {
					combined[name] = make([]float64, len(values))
				}
				for second, value := range values {
					combined[name][second] = combineValues(name, combined[name][second], value)
				}
			}
		}
	}
	return combined
}

func selectSeconds[T any](values []T, filter scenario.Filter) []T {
	if filter.To > 0 {
		values = values[:min(countSeconds(filter.To), len(values))]
	}
	return values[min(int(filter.From/time.Second), len(values)):]
}

func summarizeValues(values []float64) (total, peak float64) {
	for _, value := range values {
		total, peak = total+value, max(peak, value)
	}
	return roundFigure(total), roundFigure(peak)
}

func roundFigure(value float64) float64 { return math.Round(value*1e4) / 1e4 }

func (o *Observations) summarizeMetrics(filter scenario.Filter) map[string]Metric {
	metrics := map[string]Metric{}
	for name, values := range o.combineSeries(filter, "") {
		if total, peak := summarizeValues(values); isCounter(name) {
			metrics[name] = Metric{Total: total, MaxPerSecond: peak}
		} else {
			metrics[name] = Metric{Max: peak}
		}
	}
	return metrics
}

var roles = []string{"regional", "edge", "controller", "registry"}

func (o *Observations) summarizeTiers(filter scenario.Filter) map[string]Tier {
	tiers := map[string]Tier{}
	for _, role := range roles {
		if series := o.combineSeries(filter, role); len(series[cpuMetric]) > 0 {
			seconds, peakCores := summarizeValues(series[cpuMetric])
			_, peakBytes := summarizeValues(series[memoryMetric])
			tiers[role] = Tier{seconds, roundFigure(seconds / float64(len(series[cpuMetric]))), peakCores, math.Round(peakBytes / (1 << 20))}
		}
	}
	return tiers
}
