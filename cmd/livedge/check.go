package main

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/sobel-market/livedge/internal/testbed/bench"
)

func init() {
	var reportFile string
	var viewer uint64
	command := &cobra.Command{
		Use:   "check HISTORY...",
		Short: "Check a recorded history again, or merge the results of shards",
		Long: `Check the histories that "livedge bench --history" wrote for one run, or merge the
results that "livedge bench --result" wrote. The exit status is that of "livedge bench".`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			if viewer != 0 {
				return printSession(command, paths, viewer)
			}
			var results []*bench.ShardResult
			for _, path := range paths {
				read, err := bench.ReadResults(path)
				if err != nil {
					return err
				}
				results = append(results, read...)
			}
			return concludeRun(command, results, reportFile)
		},
	}
	command.Flags().StringVar(&reportFile, "report", "", "write the report to this JSON file")
	command.Flags().Uint64Var(&viewer, "viewer", 0, "print the events of the session with this number, as a violation names it, and check nothing")
	rootCommand.AddCommand(command)
}

func printSession(command *cobra.Command, paths []string, viewer uint64) error {
	for _, path := range paths {
		if err := bench.PrintSession(command.OutOrStdout(), path, viewer); err != nil {
			return err
		}
	}
	return nil
}

// concludeRun prints and writes the report, and returns an error unless the run passed.
func concludeRun(command *cobra.Command, results []*bench.ShardResult, reportFile string) error {
	report, err := bench.BuildReport(results)
	if err != nil {
		return err
	}
	report.Print(command.OutOrStdout())
	if reportFile != "" {
		if err := bench.WriteJSON(reportFile, report, " "); err != nil {
			return err
		}
	}
	switch {
	case !report.Valid:
		return errors.New("the run is invalid")
	case !report.Passed:
		return errors.New("the run failed")
	}
	command.Println("Passed.")
	return nil
}
