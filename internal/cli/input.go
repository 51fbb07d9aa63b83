package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/multiformats/go-multihash"
	"github.com/spf13/cobra"

	"github.com/keysweep/keysweep/internal/keyinput"
)

const inputHelp = `Each argument is a CID, a base58 multihash, a file, or "-" for standard input.
A file is a CAR (v1 or v2), or text with one key per line, such as the output of
"ipfs refs local" or "ipfs pin ls".`

const stdinArgument = "-"

// input is the keys that a command's arguments name.
type input struct {
	arguments []string
	stdin     io.Reader
	// byteCount is the size of all files, or -1 if it is unknown.
	byteCount int64
	// allowTruncated ignores an incomplete last key or block.
	allowTruncated bool
}

// newInput checks that each argument is a key or a file. Without arguments it selects standard input.
func newInput(command *cobra.Command, args []string) (*input, error) {
	if len(args) == 0 {
		if isTerminal(command.InOrStdin()) {
			return nil, newExitError(exitUsage, `no input: pass CIDs, files, or "-" to read the terminal`)
		}
		args = []string{stdinArgument}
	}
	var byteCount int64
	hasStream := false
	for _, argument := range args {
		_, keyErr := keyinput.ParseKey(strings.TrimSpace(argument))
		if keyErr == nil {
			continue
		}
		switch info, err := os.Stat(argument); {
		case argument == stdinArgument:
			hasStream = true
		case err != nil:
			return nil, newExitError(exitUsage, "argument is neither a file nor a key: %w; %w", errors.Unwrap(err), keyErr)
		case info.IsDir():
			return nil, newExitError(exitUsage, "%s is a directory, expected a file or a key", argument)
		default:
			hasStream = hasStream || !info.Mode().IsRegular()
			byteCount += info.Size()
		}
	}
	if hasStream || byteCount == 0 {
		byteCount = -1
	}
	return &input{arguments: args, stdin: command.InOrStdin(), byteCount: byteCount}, nil
}

func isPipeOrFile(stream io.Reader) bool {
	file, isFile := stream.(*os.File)
	if !isFile {
		return false
	}
	info, err := file.Stat()
	return err == nil && (info.Mode().IsRegular() || info.Mode()&os.ModeNamedPipe != 0)
}

// readKeys returns the keys of all arguments in order. It copies the bytes that it reads to progress.
func (in *input) readKeys(progress io.Writer) keyinput.Stream {
	return func(yield func(multihash.Multihash, error) bool) {
		for _, argument := range in.arguments {
			for key, err := range in.readArgument(argument, progress) {
				if in.allowTruncated && errors.Is(err, keyinput.ErrTruncated) {
					break
				}
				if err != nil {
					if argument == stdinArgument {
						argument = "standard input"
					}
					yield(nil, exitError{fmt.Errorf("%s: %w", argument, err), exitUsage})
					return
				}
				if !yield(key, nil) {
					return
				}
			}
		}
	}
}

func (in *input) readArgument(argument string, progress io.Writer) keyinput.Stream {
	if key, err := keyinput.ParseKey(strings.TrimSpace(argument)); err == nil {
		return keyinput.NewStream(key)
	}
	if argument == stdinArgument {
		return keyinput.Read(io.TeeReader(in.stdin, progress))
	}
	return func(yield func(multihash.Multihash, error) bool) {
		file, err := os.Open(argument)
		if err != nil {
			yield(nil, err)
			return
		}
		defer file.Close()
		keyinput.Read(io.TeeReader(file, progress))(yield)
	}
}
