package replication

import (
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/testbed/plantedbug"
)

type plantedBug struct{ name, file, original, replacement string }

// plantedBugs are known mistakes in replication protocols, each as an edit of this package's source.
var plantedBugs = []plantedBug{
	{
		"acknowledge before the flush", "follower.go",
		"s.follower.unacknowledged = append(s.follower.unacknowledged, record.Slot)", "s.sendAcknowledgement(record.Slot)",
	},
	{"accept from a fenced origin", "follower.go", "if epoch < s.promised {", "if epoch < s.promised && s.findLiveOriginPeer() == nil {"},
	{"accept a slot before its parent is saved", "follower.go", "s.isParentSaved(&record) && ", ""},
	{"ignore the voter's tail", "election.go", " || !s.mergeAll(message.Records)", ""},
	{"ignore epochs when logs differ", "stream.go", "current.Epoch >= record.Epoch", "record.Epoch != s.promised"},
	{"recover entries that continue a discarded one", "origin.go", " || pending.PreviousTerm != origin.last.Term", ""},
	{"rewrite an inherited slot without a quorum read", "append.go", "case record.Index < origin.firstOwnIndex:", "case false:"},
	{"trust the disk after a restart", "membership.go", "isFirst && isNew && config.Version == 0 && s.promised == 0", "isFirst"},
	{"leave the earlier process's epoch unfenced", "catchup.go", "case s.config.getOwner(s.promised) == s.machine.self:", "case false:"},
	{"report a forgotten slot as absent", "repair.go", "s.isVoter() && !s.log.isMissing(slot, 0)", "s.isVoter()"},
	{"forget the slots that a peer is missing", "history.go", "spans := slices.Clone(l.missing)", "var spans []span"},
	{"continue after two concurrent restarts", "catchup.go", "return answer.hasFlag(flagRecovering)", "return false"},
	{"take a replicaIndex from its predecessor twice", "catchup.go", " && (s.transfer.nonce == 0 || s.transfer.nonce == request.message.nonce)", ""},
	{"count a promise from a voter's earlier process", "catchup.go", "\t\ts.campaign = nil\n", ""},
	{"skip tentative slots in repair", "repair.go", "if message.hasFlag(flagIncomplete) {", "if false {"},
	{"count a range as copied before its flush", "range_fetch.go", "if fetch.unflushedCount == 0 {", "if true {"},
	{"forget the slots that a range omits", "range_fetch.go", "omitted = append(omitted, slot)", "omitted = nil"},
	{"take an empty range as proof of absence", "range_fetch.go", "round.singles = append(round.singles, omitted...)", ""},
	{"serve a tentative record in a range", "range_source.go", "if s.log.isSaved(slot) {", "if s.log.isSaved(slot) || s.log.pending.get(slot) != nil {"},
	{"announce a slot that one disk marks as saved", "confirmation.go", "isMarkedElsewhere || record.isMarkedElsewhere", "isMarkedElsewhere || true"},
}

// plantedOutageBugs show only in the schedules of TestLongOutages.
var plantedOutageBugs = []plantedBug{
	{"count a silent predecessor as copied", "repair.go", "isPredecessor && source.Removed", "isPredecessor && source.Lost"},
	{"forget the predecessor of a replaced successor", "membership.go", "next.Former[c.Retiring] = slices.Index(c.Replicas, c.Joining)", ""},
	{"start a generation without a fence", "status.go", "Fenced: s.isFenced()", "Fenced: s.hasLostQuorum() && s.hasLostPeer()"},
}

// plantedExclusionBugs show only in the schedules of TestSimulationWithoutSpares.
var plantedExclusionBugs = []plantedBug{
	{"save with an excluded replica", "exclusion.go", "return s.exclusion != nil && s.exclusion.excluded == other", "s.exclusion = nil\n\treturn false"},
	{"keep a recoverySnapshot after the readmission", "exclusion.go", "s.dropRecoverySnapshot()\n\ts.send(", "s.send("},
	{"return a recoverySnapshot without its records", "exclusion.go", "answer.Records = append(answer.Records, record)", ""},
	{"return a recoverySnapshot without its spans", "exclusion.go", "s.log.selectLacking(state.history.spans)", "s.log.selectLacking(nil)"},
	{"return a recoverySnapshot twice", "exclusion.go", "if state.catchUpNonce != answer.nonce {", "if false {"},
	{"keep the confirmations of a seal", "membership.go", "s.sealedPeers = nil", ""},
}

// runSimulationProcess runs the test called testName without the race detector, which has
// nothing to find in it and makes it ten times slower.
func runSimulationProcess(t *testing.T, testName string, scheduleCount int, buildFlags ...string) ([]byte, error) {
	if testing.Short() {
		t.Skip("compiles the package again")
	}
	arguments := slices.Concat([]string{"test", "-race=false", "-vet=off"}, buildFlags)
	arguments = append(arguments, "-run", "^"+testName+"$", ".", "-schedules", strconv.Itoa(scheduleCount))
	return exec.CommandContext(t.Context(), "go", arguments...).CombinedOutput()
}

func TestSimulationOfManySchedules(t *testing.T) {
	for _, testName := range []string{"TestSimulation", "TestLongOutages", "TestSimulationOfUncommittedParts", "TestSimulationWithoutSpares", "TestSimulationOfGracefulStops"} {
		output, err := runSimulationProcess(t, testName, 3000)
		require.NoError(t, err, "%s", output)
	}
}

// TestSimulationCatchesPlantedBugs compiles the package with each bug and requires a safety violation.
func TestSimulationCatchesPlantedBugs(t *testing.T) {
	requireViolations(t, "TestSimulation", plantedBugs)
	requireViolations(t, "TestLongOutages", plantedOutageBugs)
	requireViolations(t, "TestSimulationWithoutSpares", plantedExclusionBugs)
}

func requireViolations(t *testing.T, testName string, bugs []plantedBug) {
	for _, bug := range bugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			overlayPath := plantedbug.WriteOverlay(t, bug.file, bug.original, bug.replacement)
			output, _ := runSimulationProcess(t, testName, 50_000, "-overlay", overlayPath)
			_, violation, found := strings.Cut(string(output), "replay with ")
			require.True(t, found, "the simulation missed the bug: %s", output)
			violation, _, _ = strings.Cut(violation, "\n")
			require.NotContains(t, violation, "no convergence")
			t.Log(violation)
		})
	}
}
