package simulation

import (
	"fmt"
	"io"
	"text/tabwriter"
	"time"

	"github.com/sobel-market/livedge/internal/network/transport/link"
	"github.com/sobel-market/livedge/internal/testbed/scenario"
)

// Result is the outcome of a run.
type Result struct {
	// Seconds counts from the end of the warm-up.
	Seconds    []Second
	Violations []string
	// MaxOriginStartCount is the largest number of origins that one channel has started after the warm-up.
	MaxOriginStartCount int
}

// Second is the whole cluster during one second.
type Second struct {
	// A sample is one viewer for one part. It is reduced unless it has the top rendition within the budget.
	SampleCount, OutOfBudgetCount, ReducedCount int
	OutOfBudgetByRegion                         map[string]int
	// StreamedCount samples got their video in chunks, whose ages at the edge add up to ChunkAgeSum.
	StreamedCount                          int
	ChunkAgeSum                            time.Duration
	MaxAudioGap                            time.Duration
	RedirectCount, RefusalCount, MoveCount int
	OriginStartCount                       int
	// SentBytes has what all links sent of each class, and OtherBytes their headers, acknowledgements and padding.
	SentBytes  [link.ClassCount]uint64
	OtherBytes uint64
	// ForwardedBytes has the audio and video that each node sent to edge nodes, and ViewerCounts its viewers at the end.
	ForwardedBytes, ViewerCounts map[string]int
	// The fields below are those at the end of the second. Only links between running nodes shed or are silent.
	LinkCount, SheddingLinkCount, SilentLinkCount int
	// UnsavedPartCount is the number of parts that hosts have not had acknowledged.
	UnsavedPartCount int
	// MaxLag is that of the slowest node, and MaxUtilization the share of its cores that the busiest has used.
	MaxLag         time.Duration
	MaxUtilization float64

	// The examples for messages.
	silentAudience, reducedAudience *audience
	impairedLink                    string
}

func newResult(s *scenario.Scenario) *Result {
	result := &Result{Seconds: make([]Second, (s.Duration+time.Second-1)/time.Second)}
	for index := range result.Seconds {
		second := &result.Seconds[index]
		second.OutOfBudgetByRegion, second.ForwardedBytes, second.ViewerCounts = map[string]int{}, map[string]int{}, map[string]int{}
	}
	return result
}

// GetOutOfBudgetShare returns the share of samples without video within the budget.
func (s *Second) GetOutOfBudgetShare() float64 {
	return float64(s.OutOfBudgetCount) / float64(max(s.SampleCount, 1))
}

// GetStreamedShare returns the share of samples whose video came in chunks.
func (s *Second) GetStreamedShare() float64 {
	return float64(s.StreamedCount) / float64(max(s.SampleCount, 1))
}

// WriteTable writes one row for each second.
func (r *Result) WriteTable(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "s\tviewers\tout %\treduced %\tstreamed %\tchunk age\taudio gap\tredirects\trefusals\tmoves\torigin starts\tunsaved\t"+
		"Mbit/s: control\taudio\tvideo\tredundant\tbulk\tother\tlinks\tshedding\tsilent\tlag\tCPU %\t  out of budget by region")
	for index, s := range r.Seconds {
		fmt.Fprintf(table, "%d\t%d\t%.2f\t%.2f\t%.0f\t%s\t%s\t%d\t%d\t%d\t%d\t%d\t", index, s.SampleCount/int(time.Second/partDuration), 100*s.GetOutOfBudgetShare(),
			100*float64(s.ReducedCount)/float64(max(s.SampleCount, 1)), 100*s.GetStreamedShare(), (s.ChunkAgeSum / time.Duration(max(s.StreamedCount, 1))).Round(time.Millisecond),
			s.MaxAudioGap, s.RedirectCount, s.RefusalCount, s.MoveCount, s.OriginStartCount, s.UnsavedPartCount)
		for _, byteCount := range append(s.SentBytes[:], s.OtherBytes) {
			fmt.Fprintf(table, "%.1f\t", float64(byteCount)*8/1e6)
		}
		fmt.Fprintf(table, "%d\t%d\t%d\t%s\t%.0f\t  %v\n", s.LinkCount, s.SheddingLinkCount, s.SilentLinkCount,
			s.MaxLag.Round(time.Millisecond), 100*s.MaxUtilization, fmt.Sprint(s.OutOfBudgetByRegion)[len("map"):])
	}
	return table.Flush()
}
