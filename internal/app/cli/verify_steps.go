package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/dustin/go-humanize"
	"github.com/ipfs/go-cid"

	"github.com/keysweep/keysweep/internal/app/apiclient"
	"github.com/keysweep/keysweep/internal/node"
)

// nodeDiagnosis follows one key of one node from the keystore to the client.
type nodeDiagnosis struct {
	Node  string `json:"node"`
	Error string `json:"error,omitempty"`
	// Status is nil if the node did not respond.
	Status *node.KeyStatus `json:"status,omitempty"`
	// Check is nil if the key was not looked up through this node.
	Check    *keyCheck `json:"check,omitempty"`
	Warnings []string  `json:"warnings,omitempty"`

	client *apiclient.Client
	err    error
}

func (d *nodeDiagnosis) setError(err error) {
	d.err = addClientHint(err)
	d.Error = d.err.Error()
}

func (d *nodeDiagnosis) isSaved() bool { return d.Status != nil && d.Status.Saved }

// diagnoseKey checks key through each of nodes that has saved it or, if none has, through the first that responds.
// The report describes the best result. The error is that of a node which may have had a better one.
func diagnoseKey(ctx context.Context, nodes []*nodeDiagnosis, key cid.Cid, settings fetchSettings, onRetry func(error)) (*verifyReport, error) {
	visitNodes(nodes, func(node *nodeDiagnosis) error {
		ctx, cancel := context.WithTimeout(ctx, statsTimeout)
		defer cancel()
		status, err := node.client.KeyStatus(ctx, key.Hash())
		if err == nil {
			node.Status = &status
		}
		return err
	})
	selected := slices.DeleteFunc(slices.Clone(nodes), func(node *nodeDiagnosis) bool { return !node.isSaved() })
	if index := slices.IndexFunc(nodes, func(node *nodeDiagnosis) bool { return node.err == nil }); len(selected) == 0 && index >= 0 {
		selected = nodes[index : index+1]
	}
	visitNodes(selected, func(node *nodeDiagnosis) error {
		checker, err := newNodeChecker(ctx, node.client, settings)
		if err != nil {
			return err
		}
		defer checker.closeSources()
		check, err := checker.checkKey(ctx, key, onRetry)
		if err == nil {
			node.Check, node.Warnings = &check, checker.warnings
		}
		return err
	})
	var best *keyCheck
	var firstErr error
	for _, node := range nodes {
		firstErr = cmp.Or(firstErr, node.err)
		if check := node.Check; check != nil && (best == nil || check.hasPassed() || check.Findable && !best.Findable) {
			best = check
		}
	}
	if best == nil {
		return nil, firstErr
	}
	report := &verifyReport{Failures: []verifyFailure{}, Nodes: nodes}
	report.addResult(key.Hash(), *best)
	if best.hasPassed() && selected[0].isSaved() {
		return report, nil
	}
	return report, firstErr
}

// visitNodes calls visit for all nodes at once, and records each error in its node.
func visitNodes(nodes []*nodeDiagnosis, visit func(*nodeDiagnosis) error) {
	var group sync.WaitGroup
	for _, node := range nodes {
		group.Go(func() {
			if err := visit(node); err != nil {
				node.setError(err)
			}
		})
	}
	group.Wait()
}

func (d *nodeDiagnosis) String() string {
	var rows []string
	addStep := func(name string, hasPassed bool, format string, args ...any) {
		verdict := "no"
		if hasPassed {
			verdict = "yes"
		}
		rows = append(rows, fmt.Sprintf("  %s\t%s\t", name, verdict)+fmt.Sprintf(format, args...))
	}
	if status := d.Status; d.isSaved() {
		addStep("saved", true, "in the node's keystore")
		addStep("announced", status.Findable, "%s acknowledged a record", formatCount(len(status.Holders), "peer"))
	} else if status != nil && !status.Denial.DeniedAt.IsZero() {
		addStep("saved", false, `denied at %s; "keysweep allow" lifts that`, formatTime(status.Denial.DeniedAt))
	} else if status != nil {
		addStep("saved", false, `"keysweep provide" saves it`)
	}
	if check := d.Check; check != nil {
		addStep("found", check.Findable, "%d of %d closest peers return the record", check.Holders, check.ClosestPeers)
		if check.Holders > 0 {
			addStep("addresses", !check.lacksAddrs(), "%s", check.formatAddrs())
		}
		for _, result := range check.Fetches {
			success := fmt.Sprintf("%s with the right hash in %.2f s", humanize.IBytes(uint64(result.Bytes)), result.Seconds)
			addStep("fetched", result.Error == "", "%s: %s", result.Source, cmp.Or(result.Error, success))
		}
		if len(check.Fetches) == 0 {
			rows = append(rows, "  fetched\t-\tadd --fetch to retrieve the block")
		}
	}
	lines := []string{"node " + d.Node}
	if len(rows) > 0 {
		lines = append(lines, formatTable(rows))
	}
	for _, warning := range d.Warnings {
		lines = append(lines, "  warning: "+warning)
	}
	if d.Error != "" {
		lines = append(lines, "  error: "+d.Error)
	}
	return strings.Join(lines, "\n")
}

func (c keyCheck) formatAddrs() string {
	text := fmt.Sprintf("%d of %d holders return a usable address", c.HoldersWithAddr, c.Holders)
	if c.lacksAddrs() {
		text += fmt.Sprintf(", expected at least %d", c.RequiredWithAddr)
	}
	return text
}
