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

// The actions that only a cluster has.
const (
	// ActionWipe is ActionKill with a restart on an empty disk.
	ActionWipe Action = "wipe"
	// ActionDestroy is ActionKill without a restart.
	ActionDestroy Action = "destroy"
	// ActionIsolate cuts members off from the other members.
	ActionIsolate Action = "isolate"
	// ActionBucketOutage makes members' requests to the bucket fail, and ActionSlowBucket delays them.
	ActionBucketOutage Action = "bucket_outage"
	ActionSlowBucket   Action = "slow_bucket"
)

var clusterActions = []Action{ActionWipe, ActionDestroy, ActionIsolate, ActionBucketOutage, ActionSlowBucket}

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
	// Members selects members of a cluster. Empty selects all.
	Members NodeSelection `yaml:"members,omitempty"`
	Ledger  LedgerEdit    `yaml:"ledger"`
	// Latency is the real time added to each sync of a node, to each round trip to a peer, or to each request to the bucket.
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
	ActionKill:            {nil, []string{"nodes", "members", "duration", "ledger"}},
	ActionStop:            {nil, []string{"nodes", "members", "duration", "ledger"}},
	ActionPause:           {[]string{"duration"}, []string{"nodes", "members"}},
	ActionOffline:         {[]string{"duration"}, []string{"nodes"}},
	ActionDiskErrors:      {[]string{"duration"}, []string{"nodes", "members"}},
	ActionSlowDisk:        {[]string{"duration", "latency"}, []string{"nodes", "members"}},
	ActionClockJump:       {[]string{"offset"}, []string{"nodes"}},
	ActionChangeAddress:   {nil, []string{"nodes"}},
	ActionWipe:            {nil, []string{"nodes", "members", "duration"}},
	ActionDestroy:         {[]string{"members"}, []string{"nodes"}},
	ActionIsolate:         {[]string{"members", "duration"}, []string{"nodes"}},
	ActionBucketOutage:    {[]string{"duration"}, []string{"nodes", "members"}},
	ActionSlowBucket:      {[]string{"duration", "latency"}, []string{"nodes", "members"}},
	ActionJoin:            {[]string{"share"}, nil},
	ActionDepart:          {[]string{"share"}, nil},
	ActionDepartBootstrap: {},
	ActionPartition:       {[]string{"duration"}, []string{"prefix", "share", "stagger", "except_bootstrap"}},
	ActionSlowPeers:       {[]string{"share", "duration"}, []string{"latency", "record_latency"}},
	ActionChurn:           {nil, []string{"share"}},
}

// TargetsNodes reports whether the action applies to nodes and not to the network.
func (a Action) TargetsNodes() bool { return slices.Contains(actionFields[a].optional, "nodes") }

// EndsDaemon reports whether the action ends the daemon's process.
func (a Action) EndsDaemon() bool {
	return a == ActionKill || a == ActionStop || a == ActionWipe || a == ActionDestroy
}

// TargetsBucket reports whether the action applies to the path from members to the bucket.
func (a Action) TargetsBucket() bool { return a == ActionBucketOutage || a == ActionSlowBucket }

// TargetsDaemons reports whether the action applies to a daemon's process, and not to a link of a member.
func (a Action) TargetsDaemons() bool {
	return a.TargetsNodes() && !a.TargetsBucket() && a != ActionIsolate
}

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
	v.requireIndexes("nodes", event.Nodes, s.Nodes.Count)
	v.require(s.IsCluster() || !slices.Contains(clusterActions, event.Action), "action", event.Action, "be used with a cluster")
	v.require(s.IsCluster() || len(event.Members) == 0, "members", event.Members, "be used with a cluster")
	v.requireIndexes("members", event.Members, s.Cluster.Members)
	v.require(!s.IsCluster() || event.Ledger == "", "ledger", event.Ledger, "be omitted in a cluster")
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
		{"stagger", e.Stagger != 0}, {"except_bootstrap", e.ExceptBootstrap}, {"members", len(e.Members) > 0},
	} {
		if slices.Contains(allowed.required, field.name) {
			v.require(field.isSet, field.name, "", "be set for action "+string(e.Action))
		} else {
			v.require(!field.isSet || slices.Contains(allowed.optional, field.name), field.name, "set", "be omitted for action "+string(e.Action))
		}
	}
}

// conflictsWith reports whether e and other apply to one daemon, to one path to the bucket, or are two partitions, isolations or slowdowns of peers.
func (e Event) conflictsWith(other Event) bool {
	sharesDaemon := e.Nodes.intersects(other.Nodes) && e.Members.intersects(other.Members)
	return sharesDaemon && (e.Action.TargetsDaemons() && other.Action.TargetsDaemons() || e.Action.TargetsBucket() && other.Action.TargetsBucket()) ||
		e.Action == other.Action && (e.Action.selectsPeers() || e.Action == ActionIsolate)
}

// lastsUntil reports whether e has not ended before at.
func (e Event) lastsUntil(at time.Duration) bool {
	return at <= e.At+e.Duration || e.Action == ActionDestroy
}

// validateOverlaps rejects conflicting events at the same time.
func (s *Scenario) validateOverlaps() error {
	occurrences := s.ListOccurrences()
	for index, a := range occurrences {
		for _, b := range occurrences[:index] {
			if a.conflictsWith(b) && a.After == b.After && b.lastsUntil(a.At) && a.lastsUntil(b.At) {
				return fmt.Errorf("events: %s at %v overlaps %s at %v", a.Action, a.At, b.Action, b.At)
			}
		}
	}
	return nil
}
