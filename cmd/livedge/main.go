// Command livedge runs and operates a live streaming cluster.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/sobel-market/livedge/internal/system/version"
)

// rootCommand is extended by the init function of each subcommand's file.
var rootCommand = &cobra.Command{
	Use:          "livedge",
	Short:        "Low-latency live streaming across regions and edge sites",
	Version:      version.Get(),
	SilenceUsage: true,
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := rootCommand.ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}
