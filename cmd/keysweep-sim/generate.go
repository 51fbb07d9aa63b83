package main

import (
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/keysweep/keysweep/internal/sim/generator"
)

func newGenerateCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "generate SEED",
		Short:   "Print the scenario file that a seed generates",
		Example: "  keysweep-sim generate 7 > seed-7.yaml",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			seed, err := strconv.ParseUint(arguments[0], 10, 64)
			if err != nil {
				return fmt.Errorf("seed is %q, must be an integer from 0", arguments[0])
			}
			content, err := generator.Generate(seed)
			if err != nil {
				return err
			}
			_, err = command.OutOrStdout().Write(content)
			return err
		},
	}
}
