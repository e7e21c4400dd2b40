package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/sobel-market/livedge/internal/testbed/scenario"
	"github.com/sobel-market/livedge/internal/testbed/simulation"
)

func init() {
	var overrides scenario.Scenario
	var drawsFaults bool
	command := &cobra.Command{
		Use:   "simulate SCENARIO",
		Short: "Run a scenario's cluster in virtual time, on one core",
		Long: `Run the links, replication, distribution and admission of a scenario's cluster in
virtual time, with models of its machines, hosts and viewers. The same seed gives
the same result. The exit status is 0 only if every invariant holds.
docs/reference/simulation.md lists the invariants and the models.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			s, err := scenario.Load(arguments[0], func(s *scenario.Scenario) { overrideScenario(s, overrides, command.Flags()) })
			if err != nil {
				return err
			}
			if drawsFaults {
				simulation.DrawFaults(s)
			}
			output := command.OutOrStdout()
			for _, fault := range s.Faults {
				fmt.Fprintln(output, "Fault:", fault)
			}
			result, err := simulation.Run(s)
			if err != nil {
				return err
			}
			if err := result.WriteTable(output); err != nil {
				return err
			}
			for _, violation := range result.Violations {
				fmt.Fprintln(output, "Violation:", violation)
			}
			if len(result.Violations) > 0 {
				return fmt.Errorf("seed %d has %d violations", s.Seed, len(result.Violations))
			}
			return nil
		},
	}
	addOverrideFlags(command.Flags(), &overrides)
	command.Flags().BoolVar(&drawsFaults, "draw-faults", false, "replace the scenario's faults with an episode that the seed selects")
	rootCommand.AddCommand(command)
}
