package e2e

import (
	"bufio"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/testbed/launcher"
)

// upProcess is a running "livedge up".
type upProcess struct {
	*launcher.Cluster
	command *exec.Cmd
	// printed maps the first word of each line of the output to the second.
	printed map[string]string
}

func startUp(t *testing.T, binary, stateDirectory string, arguments ...string) *upProcess {
	up := &upProcess{printed: map[string]string{}, command: exec.Command(binary, append([]string{"up", "--state-dir", stateDirectory}, arguments...)...)}
	up.command.Dir, up.command.Stderr = t.TempDir(), t.Output()
	output, err := up.command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, up.command.Start())
	t.Cleanup(func() { up.stop(t) })
	for lines := bufio.NewScanner(output); up.printed["Press"] == "" && lines.Scan(); {
		if words := strings.Fields(lines.Text()); len(words) > 1 {
			up.printed[words[0]] = words[1]
		}
	}
	up.Cluster, err = launcher.Attach(stateDirectory)
	require.NoError(t, err)
	return up
}

// stop requires that SIGTERM ends every process.
func (u *upProcess) stop(t *testing.T) {
	if u.command.ProcessState != nil {
		return
	}
	require.NoError(t, u.command.Process.Signal(syscall.SIGTERM))
	require.NoError(t, u.command.Wait())
	for _, node := range u.Nodes {
		require.ErrorIs(t, syscall.Kill(node.PID, 0), syscall.ESRCH, node.Name)
	}
}

func runCommand(t *testing.T, directory string, arguments ...string) {
	t.Helper()
	command := exec.Command(requireProgram(t, arguments[0]), arguments[1:]...)
	command.Dir = directory
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%v: %s", arguments, output)
}

// TestInstalledBinariesRunUpAndKeepData installs from a release archive and from
// a git URL. The second binary opens the state directory of the first.
func TestInstalledBinariesRunUpAndKeepData(t *testing.T) {
	getBinary(t)
	checkout, err := filepath.Abs("..")
	require.NoError(t, err)
	if _, err := os.Stat(filepath.Join(checkout, ".git")); err != nil {
		t.Skip("the source is not a git checkout")
	}
	directory := t.TempDir()
	runCommand(t, checkout, "bash", "deploy/release.sh", directory, runtime.GOOS+"/"+runtime.GOARCH)
	runCommand(t, directory, "bash", "-c", "mkdir archive && tar -xzf livedge-*.tar.gz -C archive --strip-components 1")
	runCommand(t, directory, "git", "clone", "--quiet", "file://"+checkout, "clone")
	runCommand(t, filepath.Join(directory, "clone"), "env", "GOBIN="+directory, "go", "install", "./cmd/livedge")
	require.NoError(t, os.RemoveAll(filepath.Join(directory, "clone")))

	stateDirectory := t.TempDir()
	first := startUp(t, filepath.Join(directory, "archive", "livedge"), stateDirectory)
	waitForStatus(t, 20*time.Second, first.printed["LL-HLS"], http.StatusOK)
	waitForStatus(t, time.Second, first.printed["Player"], http.StatusOK)
	part := newAPIClient(t, first.Cluster).call(200, "GET /v1/channels/demo-1/parts/audio/0", "")
	first.stop(t)

	second := startUp(t, filepath.Join(directory, "livedge"), stateDirectory, "--no-demo")
	require.Equal(t, first.APIURL, second.APIURL)
	require.Equal(t, part, newAPIClient(t, second.Cluster).call(200, "GET /v1/channels/demo-1/parts/audio/0", ""))
}
