package bench

import (
	"context"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/schollz/progressbar/v3"

	"github.com/sobel-market/livedge/internal/testbed/checker"
	"github.com/sobel-market/livedge/internal/testbed/load"
)

// progress shows a bar on a terminal, and otherwise a line every few seconds.
type progress struct {
	options Options
	mutex   sync.Mutex
	bar     *progressbar.ProgressBar
}

func newProgress(options Options) *progress {
	p := &progress{options: options}
	if file, isFile := options.Log.(*os.File); isFile && !options.IsQuiet {
		if info, err := file.Stat(); err == nil && info.Mode()&os.ModeCharDevice != 0 {
			p.bar = progressbar.NewOptions(countSeconds(options.Scenario.Duration), progressbar.OptionSetWriter(file), progressbar.OptionSetWidth(15),
				progressbar.OptionSetPredictTime(false), progressbar.OptionSetElapsedTime(false), progressbar.OptionClearOnFinish())
		}
	}
	return p
}

func (p *progress) printLine(line string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.bar != nil {
		_ = p.bar.Clear() // A failed write to the terminal does not end the run.
	}
	fmt.Fprintln(p.options.Log, line)
}

func (p *progress) printEvent(text string) {
	if !p.options.IsQuiet {
		p.printLine(fmt.Sprintf("%5.1fs  %s", time.Since(p.options.Start).Seconds(), text))
	}
}

// follow shows this process's viewers until the measurement ends.
func (p *progress) follow(ctx context.Context, generator *load.Generator, check *checker.Checker) {
	// The samples of a second are complete after settleTime.
	const settleTime, lineInterval = 3 * time.Second, 5
	s := p.options.Scenario
	for second := 1; second <= countSeconds(s.Duration) && load.SleepUntil(ctx, p.options.Start.Add(time.Duration(second)*time.Second)); second++ {
		figures, violationCount := check.SummarizeSecond(time.Duration(second)*time.Second - settleTime)
		text := fmt.Sprintf("%d viewers, p50 %s, p99 %s, %d violations", generator.CountSessions(),
			checker.FormatMilliseconds(figures.Delay.P50), checker.FormatMilliseconds(figures.Delay.P99), violationCount)
		if p.bar != nil {
			p.mutex.Lock()
			p.bar.Describe(text)
			_ = p.bar.Set(second)
			p.mutex.Unlock()
		} else if second%lineInterval == 0 {
			p.printEvent(text)
		}
	}
	p.printEvent("reading the acknowledged parts back")
}

// Print writes a summary of r for people.
func (r *Report) Print(output io.Writer) {
	fmt.Fprintf(output, "\n%s, %s: %d nodes, %d channels, %.0f viewers at the peak, %d sessions, %.0f s\n\n",
		r.Scenario, r.Payload, r.Load.Nodes, r.Load.Channels, r.Load.PeakViewers, r.Sessions, r.Seconds)
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\tdelay p50\tp99\thealthy p99\tout of budget\tlate\tbitrate\tfirst frame p99\tlongest audio gap")
	printRow := func(name string, figures checker.Figures) {
		format := checker.FormatMilliseconds
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%.2f%%\t%.2f%%\t%.1f%%\t%s\t%s\n", name, format(figures.Delay.P50), format(figures.Delay.P99), format(figures.HealthyDelay.P99),
			100*figures.OutOfBudgetSeconds/max(figures.ViewerSeconds-figures.ExcludedSeconds, 1), 100*figures.LateShare, 100*figures.BitrateShare,
			format(figures.FirstFrame.P99), format(figures.AudioGap.Max))
	}
	printRow("all", r.Figures)
	for _, region := range slices.Sorted(maps.Keys(r.Regions)) {
		printRow("region "+region, r.Regions[region].Figures)
	}
	printRow("top 1% of channels", r.Popularity["top"])
	printRow("bottom half", r.Popularity["tail"])
	for _, cohort := range slices.Sorted(maps.Keys(r.Cohorts)) {
		printRow("cohort "+cohort, r.Cohorts[cohort])
	}
	table.Flush()
	fmt.Fprintf(output, "\nViewing:     %.0f s, of which %.1f s on hold, %.1f s audio-only and %.1f s without a path; %d skips\n",
		r.ViewerSeconds, r.HoldSeconds, r.AudioOnlySeconds, r.ExcludedSeconds, r.Skips)
	fmt.Fprintf(output, "Gaps:        %s\nFrames:      %d sent, %d lost\n", formatCounts(r.GapCauses), r.Frames.Sent, r.Frames.Lost)
	if r.OriginStarts != nil {
		fmt.Fprintf(output, "Origins:     %d starts, at most %d for a channel\n", r.OriginStarts.Total, r.OriginStarts.MaxPerChannel)
	}
	if r.Placement != nil {
		fmt.Fprintf(output, "Placement:   %d moves, %d reversals, at most %.1f%% of a region's channels in a second\n",
			r.Placement.Moves, r.Placement.Reversals, 100*r.Placement.MaxMovedShare)
	}
	for _, role := range roles {
		if tier, found := r.Tiers[role]; found {
			fmt.Fprintf(output, "%-12s %.2f cores, %.0f MB\n", role+":", tier.CPUCores, tier.PeakMemoryMB)
		}
	}
	fmt.Fprintf(output, "generators:  %.2f cores, %.0f MB, timers %d ms late at p99\n", r.Load.CPUCores, r.Load.MemoryMB, r.Load.TimerLag.P99)
	fmt.Fprintf(output, "Checks:      %s\nViolations:  %s\n", formatCounts(r.Checks), formatCounts(r.ViolationsByRule))
	for _, example := range r.Examples {
		if example.Channel == "" {
			fmt.Fprintln(output, example)
		}
	}
	for _, failure := range r.Failures {
		fmt.Fprintln(output, "Failed:     ", failure)
	}
	for _, reason := range r.InvalidReasons {
		fmt.Fprintln(output, "Invalid:    ", reason)
	}
}

func formatCounts[Key ~string](counts map[Key]int64) string {
	text := ""
	for _, key := range slices.Sorted(maps.Keys(counts)) {
		text += fmt.Sprintf(", %s %d", key, counts[key])
	}
	if text == "" {
		return "none"
	}
	return text[2:]
}
