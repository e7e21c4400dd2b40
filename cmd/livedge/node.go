package main

import (
	"context"
	"os"
	"os/signal"

	"github.com/spf13/cobra"

	"github.com/sobel-market/livedge/internal/control/config"
	"github.com/sobel-market/livedge/internal/node"
)

func init() {
	var configFile string
	command := &cobra.Command{
		Use:   "node --config FILE",
		Short: "Run one node",
		Long:  "Run one node. On SIGTERM it hands its hosts and viewers to other nodes before it\nstops. On SIGINT it stops at once.",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			settings, err := config.Load(configFile)
			if err != nil {
				return err
			}
			interrupted, stop := signal.NotifyContext(context.WithoutCancel(command.Context()), os.Interrupt)
			defer stop()
			return node.Run(interrupted, settings, command.Context().Done())
		},
	}
	command.Flags().StringVar(&configFile, "config", "", "the node's configuration `file`")
	cobra.CheckErr(command.MarkFlagRequired("config"))
	rootCommand.AddCommand(command)
}
