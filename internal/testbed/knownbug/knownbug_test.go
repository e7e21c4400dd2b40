package knownbug

import (
	"os"
	"path/filepath"
	"testing"
)

func TestBodyRunsAndNeitherResultFailsTheTest(t *testing.T) {
	const directoryVariable = "KNOWNBUG_OUTPUT_DIRECTORY"
	if os.Getenv(directoryVariable) == "" {
		t.Setenv(directoryVariable, t.TempDir())
		t.Setenv(bugVariable, allBugs)
	}
	for name, finish := range map[string]func(*testing.T){"fails": (*testing.T).FailNow, "passes": func(*testing.T) {}} {
		markerPath := filepath.Join(os.Getenv(directoryVariable), name)
		t.Run(name, func(t *testing.T) {
			ExpectFailure(t, "EXAMPLE-1", func(t *testing.T) {
				if err := os.WriteFile(markerPath, nil, 0o600); err != nil {
					t.Fatal(err)
				}
				finish(t)
			})
			if _, err := os.Stat(markerPath); err != nil {
				t.Errorf("the body did not run: %v", err)
			}
		})
	}
}

func TestBodyOfAnUnselectedBugIsSkipped(t *testing.T) {
	for _, selection := range []string{"", "EXAMPLE-2"} {
		t.Run("selection="+selection, func(t *testing.T) {
			t.Setenv(bugVariable, selection)
			ExpectFailure(t, "EXAMPLE-1", (*testing.T).FailNow)
			t.Errorf("the test was not skipped with %s=%q", bugVariable, selection)
		})
	}
}
