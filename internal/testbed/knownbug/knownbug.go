// Package knownbug marks the tests of open bugs as expected failures.
package knownbug

import (
	"bytes"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

const (
	// bugVariable names the environment variable with the ID of the bug whose tests run as ordinary tests, or allBugs.
	bugVariable = "LIVEDGE_KNOWN_BUG"
	allBugs     = "all"
)

// ExpectFailure runs body, which asserts the behaviour that the bug bugID breaks, in a child process and
// logs its result. Neither result fails t, because some bugs depend on timing. The call must be the only
// statement of its test. With LIVEDGE_KNOWN_BUG set to bugID, body runs in t itself. With any other value
// than "all", t is skipped.
func ExpectFailure(t *testing.T, bugID string, body func(t *testing.T)) {
	t.Helper()
	if os.Getenv(bugVariable) == bugID {
		body(t)
		return
	} else if os.Getenv(bugVariable) != allBugs {
		t.Skipf("the tests of open bugs need %s=%s, which .ci/known-bugs sets", bugVariable, allBugs)
	}
	pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.timeout=10m", "-test.run="+pattern)
	command.Env = append(os.Environ(), bugVariable+"="+bugID)
	output, err := command.CombinedOutput()
	hasResult := func(result string) bool {
		return bytes.Contains(output, []byte("--- "+result+": "+t.Name()+" "))
	}
	switch {
	case hasResult("FAIL"):
		t.Logf("expected failure of %s:\n%s", bugID, output)
	case hasResult("PASS"):
		t.Logf("unexpected pass: %s of %s", t.Name(), bugID) // .ci/known-bugs lists these lines.
	case hasResult("SKIP"):
		t.Skipf("the test of %s was skipped:\n%s", bugID, output)
	default:
		t.Fatalf("the test of %s ended without a result: %v\n%s", bugID, err, output)
	}
}
