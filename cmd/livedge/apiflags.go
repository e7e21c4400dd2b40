package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/sobel-market/livedge/internal/control/provision"
	"github.com/sobel-market/livedge/internal/testbed/launcher"
)

// apiFlags select the management API of a running cluster.
type apiFlags struct {
	stateDirectory, url, tokenFile, caFile string
}

func (f *apiFlags) register(command *cobra.Command) {
	command.Flags().StringVar(&f.stateDirectory, "state-dir", "", `directory of "livedge up" or "livedge init" (default $LIVEDGE_STATE_DIR)`)
	command.Flags().StringVar(&f.url, "api-url", "", "URL of the management API (default $LIVEDGE_API_URL)")
	command.Flags().StringVar(&f.tokenFile, "api-token-file", "", "file with the API token (default the token in $LIVEDGE_API_TOKEN)")
	command.Flags().StringVar(&f.caFile, "ca-file", "", "certificate authority of an https --api-url (default the system's)")
	command.MarkFlagsMutuallyExclusive("state-dir", "api-url")
}

// connect returns a description whose CallAPI reaches the selected cluster.
func (f *apiFlags) connect() (*launcher.Description, error) {
	if directory := cmp.Or(f.stateDirectory, os.Getenv("LIVEDGE_STATE_DIR")); directory != "" && f.url == "" {
		attached, err := launcher.Attach(directory)
		if err != nil {
			return nil, err
		}
		return &attached.Description, attached.SelectRunningAPI(context.Background())
	}
	url, token := cmp.Or(f.url, os.Getenv("LIVEDGE_API_URL")), os.Getenv("LIVEDGE_API_TOKEN")
	if f.tokenFile != "" {
		var err error
		if token, err = provision.ReadAPIToken(f.tokenFile); err != nil {
			return nil, err
		}
	}
	if url == "" || token == "" {
		return nil, errors.New("set --state-dir, or --api-url and --api-token-file")
	}
	if !strings.HasPrefix(url, "http://") && !strings.HasPrefix(url, "https://") {
		return nil, fmt.Errorf("API URL %q must start with http:// or https://", url)
	}
	return &launcher.Description{APIURL: strings.TrimSuffix(url, "/"), APIToken: strings.TrimSpace(token), CAFile: f.caFile}, nil
}
