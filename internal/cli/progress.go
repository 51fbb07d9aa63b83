package cli

import (
	"fmt"
	"io"
	"os"
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"golang.org/x/term"
	"golang.org/x/time/rate"
)

type progressUnit int

const (
	unitBytes progressUnit = iota
	unitKeys
)

// progress reports a command's progress and retries on standard error. The bar is shown only on a terminal.
type progress struct {
	*progressbar.ProgressBar
	output       io.Writer
	retryNotices rate.Sometimes
}

// newProgress returns the progress towards total, which is -1 if it is unknown.
func newProgress(command *cobra.Command, total int64, unit progressUnit) *progress {
	output := command.ErrOrStderr()
	barOutput := io.Discard
	if isTerminal(output) {
		barOutput = output
	}
	return &progress{
		ProgressBar: progressbar.NewOptions64(total,
			progressbar.OptionSetWriter(barOutput),
			progressbar.OptionSetDescription(command.Name()),
			progressbar.OptionShowBytes(unit == unitBytes),
			progressbar.OptionShowCount(),
			progressbar.OptionSetWidth(20),
			progressbar.OptionThrottle(100*time.Millisecond),
			progressbar.OptionSetSpinnerChangeInterval(0),
		),
		output:       output,
		retryNotices: rate.Sometimes{Interval: time.Minute},
	}
}

func (p *progress) reportRetry(cause error) {
	p.retryNotices.Do(func() {
		p.clearLine()
		fmt.Fprintf(p.output, "retrying: %v\n", cause)
	})
}

func (p *progress) clearLine() { _ = p.Clear() }

func isTerminal(stream any) bool {
	file, isFile := stream.(*os.File)
	return isFile && term.IsTerminal(int(file.Fd()))
}
