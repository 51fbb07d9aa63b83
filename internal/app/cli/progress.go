package cli

import (
	"fmt"
	"io"
	"os"
	"sync"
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
	mutex        sync.Mutex // ProgressBar.Clear takes no lock.
	bar          *progressbar.ProgressBar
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
		bar: progressbar.NewOptions64(total,
			progressbar.OptionSetWriter(barOutput),
			progressbar.OptionSetDescription(command.Name()),
			progressbar.OptionShowBytes(unit == unitBytes),
			progressbar.OptionShowCount(),
			progressbar.OptionClearOnFinish(),
			progressbar.OptionSetWidth(20),
			progressbar.OptionThrottle(100*time.Millisecond),
			progressbar.OptionSetSpinnerChangeInterval(0),
		),
		output:       output,
		retryNotices: rate.Sometimes{Interval: time.Minute},
	}
}

func (p *progress) reportRetry(cause error) {
	p.retryNotices.Do(func() { p.printLine("retrying: " + cause.Error()) })
}

// printLine prints line in place of the bar.
func (p *progress) printLine(line string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	_ = p.bar.Clear()
	fmt.Fprintln(p.output, line)
}

func (p *progress) addCompleted(count int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	_ = p.bar.Add(count) // Fails past the total, as when a file grows.
}

func (p *progress) clearLine() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	_ = p.bar.Clear()
}

func isTerminal(stream any) bool {
	file, isFile := stream.(*os.File)
	return isFile && term.IsTerminal(int(file.Fd()))
}
