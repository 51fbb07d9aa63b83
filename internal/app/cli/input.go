package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/multiformats/go-multihash"
	"github.com/spf13/cobra"

	"github.com/keysweep/keysweep/internal/app/keyinput"
	"github.com/keysweep/keysweep/internal/node"
)

const inputHelp = `Each argument is a CID, /ipfs/CID, a base58 multihash, a file, or "-" for standard
input. A file is a CAR (v1 or v2), a Filecoin piece, a JSON export of pins, or text in
which each line names one CID: a plain list, CSV, NDJSON, or the output of "ipfs add"
or "ipfs pin ls". It may be compressed with gzip, zstd or bzip2.`

const (
	selectFlag    = "select"
	rootsOnlyFlag = "roots-only"
)

const stdinArgument = "-"

// minKeyArgumentLength keeps a short file name, such as 11, from being read as a bare multihash.
const minKeyArgumentLength = 8

var errAmbiguousArgument = errors.New("is both a file and a key")

// input is the keys that a command's arguments name.
type input struct {
	arguments []string
	stdin     io.Reader
	stderr    io.Writer
	// byteCount is the size of all files, or -1 if it is unknown.
	byteCount int64
	// hasStream tells that an argument is standard input or no regular file.
	hasStream bool
	// allowTruncated ignores an incomplete last key or block.
	allowTruncated bool
	// refuseEmptyFiles makes an argument without keys an error.
	refuseEmptyFiles bool
	// readDenylist, unless nil, reads the files named *.deny.
	readDenylist func(path string, printLine func(string)) keyinput.Stream
	// selection, onRoot and onMissingRoot are passed to keyinput.Options.
	selection     keyinput.Selection
	onRoot        func(multihash.Multihash)
	onMissingRoot func(root multihash.Multihash, err error)
	// onLastText, unless nil, is the OnText of the last argument.
	onLastText func()
}

// addSelectionFlags adds the flags that getSelection reads.
func addSelectionFlags(command *cobra.Command) {
	command.Flags().Var(new(keyinput.Selection), selectFlag, "which blocks of a CAR file to take: all, all but the chunks of its files, or its roots")
	command.Flags().Bool(rootsOnlyFlag, false, "the same as --select roots")
	command.MarkFlagsMutuallyExclusive(selectFlag, rootsOnlyFlag)
}

// getSelection returns keyinput.SelectAll for a command without the flags.
func getSelection(command *cobra.Command) keyinput.Selection {
	if isRootsOnly, _ := command.Flags().GetBool(rootsOnlyFlag); isRootsOnly {
		return keyinput.SelectRoots
	} else if flag := command.Flags().Lookup(selectFlag); flag != nil {
		return *flag.Value.(*keyinput.Selection)
	}
	return keyinput.SelectAll
}

// parseKeyArgument returns the key that argument names. It fails for the name of a file, with errAmbiguousArgument if that is a bare key too.
func parseKeyArgument(argument string) (multihash.Multihash, error) {
	text := strings.TrimSpace(argument)
	key, keyErr := keyinput.ParseKey(text)
	info, statErr := os.Stat(argument)
	switch {
	case keyErr == nil && len(text) < minKeyArgumentLength:
		return nil, fmt.Errorf("%w: %q is too short to be a CID or a base58 multihash", node.ErrInvalidKey, text)
	case statErr != nil:
		return keyinput.ParseReference(text)
	case keyErr == nil && !info.IsDir():
		return nil, fmt.Errorf("%s %w; write ./%[1]s for the file, or ipfs://%[1]s for the key", text, errAmbiguousArgument)
	}
	return key, keyErr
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
		_, keyErr := parseKeyArgument(argument)
		if keyErr == nil {
			continue
		} else if errors.Is(keyErr, errAmbiguousArgument) {
			return nil, exitError{keyErr, exitUsage}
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
	return &input{arguments: args, stdin: command.InOrStdin(), stderr: command.ErrOrStderr(), byteCount: byteCount, hasStream: hasStream, selection: getSelection(command)}, nil
}

func isPipeOrFile(stream io.Reader) bool {
	file, isFile := stream.(*os.File)
	if !isFile {
		return false
	}
	info, err := file.Stat()
	return err == nil && (info.Mode().IsRegular() || info.Mode()&os.ModeNamedPipe != 0)
}

// readKeys returns the keys of all arguments in order. It reports the bytes that it reads to progress, which may be nil.
func (in *input) readKeys(progress *progress) keyinput.Stream {
	return func(yield func(multihash.Multihash, error) bool) {
		for index, argument := range in.arguments {
			hasKey := false
			options := keyinput.Options{Select: in.selection, OnRoot: in.onRoot, OnRootlessCAR: func() { hasKey = true }}
			if index == len(in.arguments)-1 {
				options.OnText = in.onLastText
			}
			for key, err := range in.readArgument(argument, progress, options) {
				if in.allowTruncated && errors.Is(err, keyinput.ErrTruncated) {
					break
				}
				if err != nil {
					yield(nil, exitError{fmt.Errorf("%s: %w", getInputName(argument), err), exitUsage})
					return
				}
				if hasKey = true; !yield(key, nil) {
					return
				}
			}
			if in.refuseEmptyFiles && !hasKey {
				yield(nil, exitError{fmt.Errorf("%s: %w", getInputName(argument), node.ErrSyncEmpty), exitUsage})
				return
			}
		}
	}
}

func getInputName(argument string) string {
	if argument == stdinArgument {
		return "standard input"
	}
	return argument
}

func (in *input) readArgument(argument string, progress *progress, options keyinput.Options) keyinput.Stream {
	if key, err := parseKeyArgument(argument); err == nil {
		return keyinput.NewStream(key)
	}
	if in.onMissingRoot != nil {
		options.OnMissingRoot = func(root multihash.Multihash, err error) {
			in.onMissingRoot(root, fmt.Errorf("%s: %w", getInputName(argument), err))
		}
	}
	printLine := func(line string) { fmt.Fprintln(in.stderr, line) }
	if progress != nil {
		options.OnProgress = func(byteCount int64) { progress.addCompleted(int(byteCount)) }
		printLine = progress.printLine
	}
	options.OnIgnoredLines = func(ignored keyinput.IgnoredLines) {
		var parts []string
		if ignored.Header > 0 {
			parts = append(parts, formatCount(ignored.Header, "header line"))
		}
		if ignored.Comments > 0 {
			parts = append(parts, formatCount(ignored.Comments, "comment")+" with a CID")
		}
		printLine(fmt.Sprintf("note: %s: ignored %s", getInputName(argument), strings.Join(parts, " and ")))
	}
	if in.readDenylist != nil && strings.HasSuffix(strings.ToLower(argument), denylistExtension) {
		return in.readDenylist(argument, printLine)
	} else if argument == stdinArgument {
		return keyinput.Read(in.stdin, options)
	}
	return keyinput.ReadFile(argument, options)
}

// skipIdentityKeys returns keys without the identity CIDs, which are never announced. A lookup would send their content to peers.
func skipIdentityKeys(command *cobra.Command, keys keyinput.Stream) keyinput.Stream {
	return func(yield func(multihash.Multihash, error) bool) {
		skippedCount := 0
		for key, err := range keys {
			if err == nil && key[0] == multihash.IDENTITY {
				skippedCount++
			} else if !yield(key, err) {
				return
			}
		}
		if skippedCount > 0 {
			command.PrintErrln("note: skipped", formatCount(skippedCount, "identity CID"))
		}
	}
}
