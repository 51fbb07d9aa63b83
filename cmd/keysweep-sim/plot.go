package main

import (
	"github.com/spf13/cobra"

	"github.com/keysweep/keysweep/internal/sim/report"
)

func newPlotCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "plot REPORT.json DIRECTORY",
		Short: "Draw a report's coverage, holders, backlog, connections and peer load as SVG files",
		Args:  cobra.ExactArgs(2),
		RunE: func(_ *cobra.Command, arguments []string) error {
			result, err := report.ReadJSON(arguments[0])
			if err != nil {
				return err
			}
			return result.WritePlots(arguments[1])
		},
	}
}
