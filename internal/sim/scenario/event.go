package scenario

import (
	"fmt"
	"maps"
	"slices"
	"time"
)

// Action is the kind of an event.
type Action string

// The actions on nodes.
const (
	ActionKill       Action = "kill"
	ActionStop       Action = "stop"
	ActionPause      Action = "pause"
	ActionOffline    Action = "offline"
	ActionDiskErrors Action = "disk_errors"
	ActionSlowDisk   Action = "slow_disk"
	ActionClockJump  Action = "clock_jump"
	// ActionChangeAddress gives the node an address that no peer has seen.
	ActionChangeAddress Action = "change_address"
)

// The actions on the network.
const (
	ActionJoin   Action = "join"
	ActionDepart Action = "depart"
	// ActionDepartBootstrap removes the bootstrap peers, which ActionDepart and churn never do.
	ActionDepartBootstrap Action = "depart_bootstrap"
	ActionPartition       Action = "partition"
	ActionSlowPeers       Action = "slow_peers"
	ActionChurn           Action = "churn"
)

// LedgerEdit is a change to the ledger of a node that is down.
type LedgerEdit string

// The ledger edits.
const (
	LedgerDelete  LedgerEdit = "delete"
	LedgerSave    LedgerEdit = "save"
	LedgerRestore LedgerEdit = "restore"
)

// Event is a fault or a change of the network.
type Event struct {
	// After names the milestone from which At counts.
	After  string        `yaml:"after,omitempty"`
	At     time.Duration `yaml:"at"`
	Action Action        `yaml:"action"`
	// Repeat is the number of further occurrences, Every apart.
	Repeat int           `yaml:"repeat"`
	Every  time.Duration `yaml:"every"`

	// Duration is the time until the action is undone.
	Duration time.Duration `yaml:"duration"`
	// Stagger is the last part of Duration, during which the peers of a partition return one by one.
	Stagger time.Duration `yaml:"stagger"`
	Nodes   NodeSelection `yaml:"nodes"`
	Ledger  LedgerEdit    `yaml:"ledger"`
	// Latency is the real time added to each sync of a node, or to each round trip to a peer.
	Latency time.Duration `yaml:"latency"`
	// RecordLatency is the real time added to each record that a peer handles.
	RecordLatency time.Duration `yaml:"record_latency"`
	// Offset is added to the node's clock.
	Offset time.Duration `yaml:"offset"`
	// Share is relative to the current network size. For ActionChurn it is per hour.
	Share  float64 `yaml:"share"`
	Prefix string  `yaml:"prefix"`
	// ExceptBootstrap keeps the bootstrap peers out of a partition.
	ExceptBootstrap bool `yaml:"except_bootstrap"`
}

// actionFields lists the fields that each action takes.
var actionFields = map[Action]struct{ required, optional []string }{
	ActionKill:            {nil, []string{"nodes", "duration", "ledger"}},
	ActionStop:            {nil, []string{"nodes", "duration", "ledger"}},
	ActionPause:           {[]string{"duration"}, []string{"nodes"}},
	ActionOffline:         {[]string{"duration"}, []string{"nodes"}},
	ActionDiskErrors:      {[]string{"duration"}, []string{"nodes"}},
	ActionSlowDisk:        {[]string{"duration", "latency"}, []string{"nodes"}},
	ActionClockJump:       {[]string{"offset"}, []string{"nodes"}},
	ActionChangeAddress:   {nil, []string{"nodes"}},
	ActionJoin:            {[]string{"share"}, nil},
	ActionDepart:          {[]string{"share"}, nil},
	ActionDepartBootstrap: {},
	ActionPartition:       {[]string{"duration"}, []string{"prefix", "share", "stagger", "except_bootstrap"}},
	ActionSlowPeers:       {[]string{"share", "duration"}, []string{"latency", "record_latency"}},
	ActionChurn:           {nil, []string{"share"}},
}

// TargetsNodes reports whether the action applies to nodes and not to the network.
func (a Action) TargetsNodes() bool { return slices.Contains(actionFields[a].optional, "nodes") }

// selectsPeers reports whether the action applies to a part of the peers for its duration.
func (a Action) selectsPeers() bool { return a == ActionPartition || a == ActionSlowPeers }

// ListOccurrences returns one event without repeats for each occurrence of each event.
func (s *Scenario) ListOccurrences() (occurrences []Event) {
	for _, event := range s.Events {
		occurrence := event
		occurrence.Repeat, occurrence.Every = 0, 0
		for range event.Repeat + 1 {
			occurrences = append(occurrences, occurrence)
			occurrence.At += event.Every
		}
	}
	return occurrences
}

func (s *Scenario) validateEvent(v *validator, index int) {
	const maxRepeat = 1000
	event := s.Events[index]
	v.path = fmt.Sprintf("events.%d.", index)
	requireOneOf(v, "action", event.Action, slices.Sorted(maps.Keys(actionFields))...)
	event.validateFields(v)
	v.requireMilestone("after", event.After, s.Milestones)
	v.requireNodes(event.Nodes, s.Nodes.Count)
	v.require(event.Repeat >= 0 && event.Repeat <= maxRepeat, "repeat", event.Repeat, fmt.Sprintf("be from 0 to %d", maxRepeat))
	v.require(event.Repeat > 0 || event.Every == 0, "every", event.Every, "be combined with repeat")
	v.require(event.Repeat == 0 || event.Every > event.Duration, "every", event.Every, "exceed duration")
	end := event.At + time.Duration(event.Repeat)*event.Every + event.Duration
	v.require(event.At >= 0 && end < s.Duration, "at", event.At, "let the event end before the scenario does")
	v.require(event.Duration >= 0, "duration", event.Duration, "not be negative")
	v.require(event.Share >= 0 && (event.Action != ActionDepart || event.Share < 1), "share", event.Share, "not be negative, and be below 1 for depart")
	v.require(event.Stagger >= 0 && event.Stagger <= event.Duration, "stagger", event.Stagger, "be from 0 to duration")
	v.require(event.Stagger == 0 || event.Share > 0, "stagger", event.Stagger, "be combined with share")
	v.require(isBitString(event.Prefix), "prefix", event.Prefix, "consist of binary digits")
	v.require(event.Latency >= 0, "latency", event.Latency, "not be negative")
	v.require(event.RecordLatency >= 0, "record_latency", event.RecordLatency, "not be negative")
	if event.Action.selectsPeers() {
		v.require(event.Share <= 1, "share", event.Share, "be at most 1")
		v.require((event.Share == 0) != (event.Prefix == ""), "share", event.Share, "be set if and only if prefix is omitted")
	}
	v.require(event.Action != ActionSlowPeers || event.Latency > 0 || event.RecordLatency > 0, "latency", "", "be set unless record_latency is")
	if event.Ledger != "" {
		requireOneOf(v, "ledger", event.Ledger, LedgerDelete, LedgerSave, LedgerRestore)
	}
	needsVirtualTime := event.Action == ActionClockJump || event.Action == ActionSlowPeers || event.Action == ActionChangeAddress
	v.require(!needsVirtualTime || s.Mode == ModeVirtual, "action", event.Action, "be used with mode virtual")
	v.require(event.Action != ActionSlowDisk || s.Mode == ModeSockets, "action", event.Action, "be used with mode sockets")
}

func (e Event) validateFields(v *validator) {
	allowed := actionFields[e.Action]
	for _, field := range []struct {
		name  string
		isSet bool
	}{
		{"duration", e.Duration != 0}, {"nodes", len(e.Nodes) > 0}, {"ledger", e.Ledger != ""}, {"latency", e.Latency != 0},
		{"record_latency", e.RecordLatency != 0}, {"offset", e.Offset != 0}, {"share", e.Share != 0}, {"prefix", e.Prefix != ""},
		{"stagger", e.Stagger != 0}, {"except_bootstrap", e.ExceptBootstrap},
	} {
		if slices.Contains(allowed.required, field.name) {
			v.require(field.isSet, field.name, "", "be set for action "+string(e.Action))
		} else {
			v.require(!field.isSet || slices.Contains(allowed.optional, field.name), field.name, "set", "be omitted for action "+string(e.Action))
		}
	}
}

// validateOverlaps rejects two faults on one node, two partitions or two slowdowns of peers at the same time.
func (s *Scenario) validateOverlaps() error {
	occurrences := s.ListOccurrences()
	for index, a := range occurrences {
		for _, b := range occurrences[:index] {
			shareNode := a.Action.TargetsNodes() && b.Action.TargetsNodes() && (len(a.Nodes) == 0 || slices.ContainsFunc(a.Nodes, b.Nodes.Contains))
			samePeerFault := a.Action == b.Action && a.Action.selectsPeers()
			if (shareNode || samePeerFault) && a.After == b.After && a.At <= b.At+b.Duration && b.At <= a.At+a.Duration {
				return fmt.Errorf("events: %s at %v overlaps %s at %v", a.Action, a.At, b.Action, b.At)
			}
		}
	}
	return nil
}
