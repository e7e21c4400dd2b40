package main

import (
	"github.com/spf13/cobra"

	"github.com/sobel-market/livedge/internal/config"
	"github.com/sobel-market/livedge/internal/node"
)

func init() {
	var configFile string
	command := &cobra.Command{
		Use:   "node --config FILE",
		Short: "Run one node",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			settings, err := config.Load(configFile)
			if err != nil {
				return err
			}
			return node.Run(command.Context(), settings)
		},
	}
	command.Flags().StringVar(&configFile, "config", "", "the node's configuration `file`")
	cobra.CheckErr(command.MarkFlagRequired("config"))
	rootCommand.AddCommand(command)
	rootCommand.Version = node.GetVersion()
}
