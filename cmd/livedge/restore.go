package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/sobel-market/livedge/internal/control/restore"
)

func init() {
	var options restore.Options
	command := &cobra.Command{
		Use:   "restore BACKUP --state-dir DIRECTORY",
		Short: "Start a new cluster identity from a backup of the registry",
		Long: `Restore a stopped cluster from BACKUP, which is a copy of a member's registry.log
or of a regional node's directory.v1.json.gz. The command writes a new cluster ID
to each members.json in the state directory, and nodes/NAME/data/registry.log.restored
for each registry member. It deletes nothing. The members and their addresses are
those of members.json, so run "livedge init" first if hosts have changed.

The backup's stream keys are suspended, because they may have been revoked since.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			options.BackupFile = arguments[0]
			result, err := restore.Run(command.Context(), options)
			if err != nil {
				return err
			}
			_, err = fmt.Fprint(command.OutOrStdout(), result.FormatReport())
			return err
		},
	}
	command.Flags().StringVar(&options.StateDirectory, "state-dir", "", "the output `directory` of livedge init, or the state directory of livedge up")
	command.Flags().StringArrayVar(&options.RegionalDirectories, "regional-directory", nil,
		"the directory.v1.json.gz `file` of a regional node whose disk has survived, which locates later recordings (repeatable)")
	command.Flags().BoolVar(&options.KeepStreamKeys, "keep-stream-keys", false, "suspend neither stream keys nor viewers' access, so that what was withdrawn after the backup works again")
	command.Flags().BoolVar(&options.AllowRepetition, "again", false, "restore the backup of the previous restore again, which undoes every change since")
	cobra.CheckErr(command.MarkFlagRequired("state-dir"))
	rootCommand.AddCommand(command)
}
