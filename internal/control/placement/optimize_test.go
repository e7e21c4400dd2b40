package placement

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/placement/solver"
	"github.com/sobel-market/livedge/internal/control/topology"
)

var oracleSiteCount = flag.Int("oracle-sites", 1, "sites in each generated instance that is compared with CBC")

// instanceShape describes a generated region with 2,000 channels.
type instanceShape struct {
	name string
	zipf float64
	// The shares scale each limit from what the feeds need without limits. Zero is no limit.
	cpuShare, memoryShare, backhaulShare, regionalShare float64
	addedDelay                                          float64
}

var instanceShapes = []instanceShape{
	{name: "ample", zipf: 1},
	{name: "cpu", zipf: 1, cpuShare: 0.8, addedDelay: 300},
	{name: "backhaul", zipf: 1.2, backhaulShare: 0.4},
	{name: "audio-only", zipf: 0.8, backhaulShare: 0.08},
	{name: "flat", zipf: 0, cpuShare: 0.7, backhaulShare: 0.5, addedDelay: 300},
	{name: "all-limits", zipf: 1.3, cpuShare: 0.7, memoryShare: 0.45, backhaulShare: 0.6, regionalShare: 0.9, addedDelay: 300},
}

func generateSnapshot(shape instanceShape, siteCount int) *Snapshot {
	layout := topology.Default()
	layout.Sites = nil
	for index := range siteCount {
		layout.Sites = append(layout.Sites, topology.Site{Name: fmt.Sprint("site-", index), Region: "us-east", RoundTripMilliseconds: 15 + 7*float64(index), ViewerShare: 1})
	}
	workload := DefaultWorkload()
	workload.ViewerCount, workload.ZipfExponent, workload.LowerShare = 37500*siteCount, shape.zipf, 2.0/3
	snapshot := BuildSnapshot(layout, "us-east", workload)
	random := rand.New(rand.NewPCG(1, 2))
	for siteIndex := range snapshot.Sites {
		site := &snapshot.Sites[siteIndex]
		site.RoundTrip += shape.addedDelay
		site.Transit += shape.addedDelay / 2
		for index := range site.Feeds {
			feed := &site.Feeds[index]
			feed.Upstream += 200 * random.Float64()
			for rendition := range feed.Channel.Ladder {
				feed.Channel.Ladder[rendition] *= 0.95 + 0.1*random.Float64()
			}
		}
	}
	unlimited := Optimize(snapshot).Solution.Use
	for siteIndex := range snapshot.Sites {
		for dimension, share := range []float64{shape.cpuShare, shape.memoryShare, shape.backhaulShare} {
			snapshot.Sites[siteIndex].Resources[dimension] = Resource{Limit: share * unlimited[siteIndex*siteDimensionCount+dimension] / usableShare}
		}
	}
	snapshot.RegionalCPU.Limit = shape.regionalShare * unlimited[len(unlimited)-1] / usableShare
	return snapshot
}

// subtractUnavoidableCost makes each item's cheapest option free, so that a gap
// is relative to the cost that the limits cause.
func subtractUnavoidableCost(problem *solver.Problem) {
	for _, group := range problem.Groups {
		for _, options := range group.Items {
			least := math.Inf(1)
			for _, option := range options {
				least = min(least, option.Cost)
			}
			for index := range options {
				options[index].Cost -= least
			}
		}
	}
}

// formatLP writes problem in the CPLEX LP format.
func formatLP(problem *solver.Problem) []byte {
	var objective, choices, binaries bytes.Buffer
	rows := make([]bytes.Buffer, len(problem.Limits))
	for groupIndex, group := range problem.Groups {
		for item, options := range group.Items {
			for index, option := range options {
				name := fmt.Sprintf("x%d_%d_%d", groupIndex, item, index)
				fmt.Fprintf(&objective, " + %.9g %s\n", option.Cost, name)
				fmt.Fprintf(&choices, " + %s", name)
				fmt.Fprintln(&binaries, name)
				for dimension, resource := range group.Resources {
					if limit := problem.Limits[resource]; limit != solver.Unlimited {
						fmt.Fprintf(&rows[resource], " + %.9g %s\n", 1000*option.Use[dimension]/limit, name)
					}
				}
			}
			fmt.Fprintln(&choices, " = 1")
		}
	}
	for index := range rows {
		if rows[index].Len() > 0 {
			fmt.Fprintln(&choices, rows[index].String(), "<= 1000")
		}
	}
	return fmt.Appendf(nil, "Minimize\n%sSubject To\n%sBinaries\n%sEnd\n", &objective, &choices, &binaries)
}

// compareWithCBC solves problem with the ILP solver CBC, to a proven gap of 0.1%.
func compareWithCBC(t *testing.T, problem *solver.Problem) {
	if _, err := exec.LookPath("cbc"); err != nil && os.Getenv("CI") != "true" {
		t.Skip("cbc (Debian package coinor-cbc) is not installed")
	}
	subtractUnavoidableCost(problem)
	start := time.Now()
	solution := solver.Solve(problem)
	solveTime := time.Since(start)
	path := filepath.Join(t.TempDir(), "problem.lp")
	require.NoError(t, os.WriteFile(path, formatLP(problem), 0o600))
	output, err := exec.Command("cbc", path, "ratioGap", "0.001", "solve").CombinedOutput()
	require.NoError(t, err)
	match := regexp.MustCompile(`(?s)Result - Optimal solution found.*Objective value:\s+(\S+)`).FindSubmatch(output)
	require.NotNil(t, match, "%s", output)
	optimum, err := strconv.ParseFloat(string(match[1]), 64)
	require.NoError(t, err)
	t.Logf("cost %.6g in %s and %d iterations, reported gap %.3f%%; CBC %.6g in %s; difference %+.3f%%", solution.Cost, solveTime.Round(time.Millisecond),
		solution.Iterations, 100*solution.Gap(), optimum, (time.Since(start) - solveTime).Round(time.Millisecond), 100*(solution.Cost-optimum)/max(optimum, 1))
	require.True(t, solution.Feasible)
	require.LessOrEqual(t, solution.LowerBound, optimum*(1+1e-6)+1e-6)
	require.LessOrEqual(t, solution.Cost, optimum*1.01+1e-6)
}

func TestGeneratedInstancesAreWithinOnePercentOfCBC(t *testing.T) {
	for _, shape := range instanceShapes {
		t.Run(shape.name, func(t *testing.T) {
			t.Parallel()
			compareWithCBC(t, Optimize(generateSnapshot(shape, *oracleSiteCount)).Problem)
		})
	}
}

// The files are from GET /debug/placement/problem of controllers in scenarios.
func TestRecordedInstancesAreWithinOnePercentOfCBC(t *testing.T) {
	paths, err := filepath.Glob("testdata/*.json.gz")
	require.NoError(t, err)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			reader, err := gzip.NewReader(bytes.NewReader(content))
			require.NoError(t, err)
			var problem solver.Problem
			require.NoError(t, json.NewDecoder(reader).Decode(&problem))
			compareWithCBC(t, &problem)
		})
	}
}

func TestSevenSitesAreWithinOnePercentOfTheLowerBound(t *testing.T) {
	for _, shape := range instanceShapes {
		problem := Optimize(generateSnapshot(shape, 7)).Problem
		subtractUnavoidableCost(problem)
		solution := solver.Solve(problem)
		t.Logf("%s: gap %.3f%% after %d iterations", shape.name, 100*solution.Gap(), solution.Iterations)
		require.True(t, solution.Feasible, shape.name)
		require.Less(t, solution.Gap(), 0.01, shape.name)
	}
}

// BenchmarkOptimize builds and solves a region of 2,000 channels at 7 sites.
func BenchmarkOptimize(b *testing.B) {
	for _, shape := range instanceShapes {
		snapshot := generateSnapshot(shape, 7)
		b.Run(shape.name, func(b *testing.B) {
			for b.Loop() {
				Optimize(snapshot)
			}
		})
	}
}
