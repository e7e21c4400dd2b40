// Command livedge runs and operates a live streaming cluster.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// rootCommand is extended by the init function of each subcommand's file.
var rootCommand = &cobra.Command{
	Use:          "livedge",
	Short:        "Low-latency live streaming across regions and edge sites",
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
