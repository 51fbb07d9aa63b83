package cli

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/multiformats/go-multihash"
	"github.com/spf13/cobra"

	"github.com/keysweep/keysweep/internal/app/apiclient"
	"github.com/keysweep/keysweep/internal/app/denylist"
	"github.com/keysweep/keysweep/internal/app/httpapi"
	"github.com/keysweep/keysweep/internal/app/keyinput"
	"github.com/keysweep/keysweep/internal/node"
)

func newDenyCommand() *cobra.Command {
	return newBatchCommand(&cobra.Command{
		Use:   "deny [CID|FILE|-]...",
		Short: "Take keys down, and keep them from coming back",
		Long: `Remove keys, whatever holds them. Every provide, dataset and sync skips them until
"keysweep allow". Records that peers already hold expire with their TTL, and
"keysweep status" shows when. A CID denies one block, not the blocks below it.
A file named *.deny is a gateway's denylist. Its hashed rules deny the saved keys
that they match now; "keysweep serve --denylist" also covers later ones.

` + inputHelp,
		Example: `  keysweep deny bafybeigdyrzt5sfp7udm7hu76uh7y26nf3efuylqabf3oclgtqy55fbzdi
  ipfs refs -r "$CID" | keysweep deny "$CID" -`,
	}, &denySender{})
}

const (
	denylistExtension = ".deny"
	denylistFlag      = "denylist"
)

// newDenylistReader returns an input.readDenylist that matches hashed rules against the saved keys of client's node.
func newDenylistReader(ctx context.Context, client *apiclient.Client) func(string, func(string)) keyinput.Stream {
	return func(path string, printLine func(string)) keyinput.Stream {
		return func(yield func(multihash.Multihash, error) bool) {
			keys, err := listDeniedKeys(ctx, client, path, printLine)
			if err != nil {
				yield(nil, err)
				return
			}
			keyinput.NewStream(keys...)(yield)
		}
	}
}

func listDeniedKeys(ctx context.Context, client *apiclient.Client, path string, printLine func(string)) ([]multihash.Multihash, error) {
	content, err := (&denylist.Source{Location: path}).ReadContent(ctx)
	if err != nil {
		return nil, err
	}
	list, err := denylist.Parse(content)
	if err != nil {
		return nil, err
	} else if list.PathRuleCount > 0 {
		printLine(fmt.Sprintf("note: %s: ignored %s for a path or an IPNS name", path, formatCount(list.PathRuleCount, "rule")))
	}
	lists := denylist.Lists{list}
	named, err := keyinput.CollectKeys(lists.ListNamedKeys)
	if !lists.HasHashedRules() {
		return named, err
	}
	matched, err := keyinput.CollectKeys(denylist.SelectDenied(client.Keys(ctx), lists.IsDenied))
	keys := slices.Concat(named, matched)
	slices.SortFunc(keys, func(a, b multihash.Multihash) int { return bytes.Compare(a, b) })
	return slices.CompactFunc(keys, slices.Equal), err
}

type denySender struct {
	mutex sync.Mutex
	total node.DenyResult
}

func (s *denySender) sendBatch(ctx context.Context, client *apiclient.Client, keys []multihash.Multihash, _ bool) error {
	result, err := client.Deny(ctx, keys)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.total.Denied += result.Denied
	s.total.Unchanged += result.Unchanged
	s.total.Removed += result.Removed
	return err
}

func (s *denySender) String() string {
	return fmt.Sprintf("denied %s (%s removed, %s already denied)",
		formatCount(s.total.Denied, "key"), formatNumber(s.total.Removed), formatNumber(s.total.Unchanged))
}

func newAllowCommand() *cobra.Command {
	return newBatchCommand(&cobra.Command{
		Use:   "allow [CID|FILE|-]...",
		Short: "End the denial of keys",
		Long: `Undo "keysweep deny". Keys that a dataset holds are announced again. Provide or
sync the others.

` + inputHelp,
	}, &allowSender{})
}

type allowSender struct {
	mutex sync.Mutex
	total node.AllowResult
}

func (s *allowSender) sendBatch(ctx context.Context, client *apiclient.Client, keys []multihash.Multihash, _ bool) error {
	result, err := client.Allow(ctx, keys)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.total.Allowed += result.Allowed
	s.total.Added += result.Added
	return err
}

func (s *allowSender) String() string {
	return fmt.Sprintf("allowed %s (%s announced again for datasets)", formatCount(s.total.Allowed, "key"), formatNumber(s.total.Added))
}

func newDenialsCommand() *cobra.Command {
	command := &cobra.Command{Use: "denials", Short: "List the denied keys", Args: cobra.NoArgs}
	asJSON := command.Flags().Bool("json", false, "print one JSON object per key")
	return newClientCommand(command, func(command *cobra.Command, client *apiclient.Client, _ []string) error {
		for denied, err := range client.Denials(command.Context()) {
			if err == nil {
				err = printReport(command.OutOrStdout(), denialReport{denied}, *asJSON)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

type denialReport struct{ httpapi.DeniedKey }

func (r denialReport) String() string { return r.CID + " denied " + formatTime(r.DeniedAt) }

// formatDenial returns the status of a denied key.
func formatDenial(cid string, denial node.Denial) string {
	return fmt.Sprintf("%s: denied\n  denied at           %s\n  records expire by   %s", cid, formatTime(denial.DeniedAt), formatTime(denial.RecordsExpireAt))
}

// formatDenied returns the suffix of a result that skipped deniedCount denied keys.
func formatDenied(deniedCount int64) string {
	if deniedCount == 0 {
		return ""
	}
	return "; skipped " + formatCount(deniedCount, "denied key")
}

// formatHeld returns the suffix of a result that left heldCount keys to their datasets.
func formatHeld(heldCount int64) string {
	if heldCount == 0 {
		return ""
	}
	return "; datasets still hold " + formatCount(heldCount, "key")
}
