package e2e

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestWrongArgumentsFailAndNameTheCause(t *testing.T) {
	for arguments, expected := range map[string]string{
		"fault kil site/london":                                          `unknown command "kil"`,
		"status --api-url 127.0.0.1:7500":                                "must start with http:// or https://",
		"bench ../scenarios/smoke.yaml --report missing/report.json":     "cannot write missing/report.json",
		"watch ch0 --edge https://127.0.0.1:8443 --ca-file ../README.md": "contains no PEM certificate",
	} {
		command := exec.CommandContext(t.Context(), getBinary(t), strings.Fields(arguments)...)
		command.Env = append(command.Environ(), "LIVEDGE_API_TOKEN=unused")
		output, err := command.CombinedOutput()
		assert.Error(t, err, arguments)
		assert.Contains(t, string(output), expected, arguments)
	}
}
