package scenario

import (
	"context"
	"fmt"
	"slices"
	"time"
)

// Milestone is a moment that a run reaches by a condition. The times of a stream, an
// event, a window or another milestone count from the milestone that their After names.
type Milestone struct {
	Name  string `yaml:"name"`
	After string `yaml:"after,omitempty"`
	// At is the earliest time.
	At time.Duration `yaml:"at"`
	// Findable is the share of its saved keys that must be findable on each node, once the bulk loads that have begun are complete.
	// With 0 there is no condition.
	Findable float64 `yaml:"findable"`
}

// requireMilestone checks that name is empty or one of milestones.
func (v *validator) requireMilestone(field, name string, milestones []Milestone) {
	isKnown := slices.ContainsFunc(milestones, func(milestone Milestone) bool { return milestone.Name == name })
	v.require(name == "" || isKnown, field, name, "name an earlier milestone")
}

func (s *Scenario) validateMilestones(v *validator) {
	for index, milestone := range s.Milestones {
		v.path = fmt.Sprintf("milestones.%d.", index)
		isRepeated := slices.ContainsFunc(s.Milestones[:index], func(other Milestone) bool { return other.Name == milestone.Name })
		v.require(milestone.Name != "" && !isRepeated, "name", milestone.Name, "be set and unique")
		v.requireMilestone("after", milestone.After, s.Milestones[:index])
		v.require(milestone.At >= 0 && milestone.At < s.Duration, "at", milestone.At, "be within the scenario's duration")
		v.require(milestone.Findable >= 0 && milestone.Findable <= 1, "findable", milestone.Findable, "be from 0 to 1")
	}
	v.path = ""
	v.requireMilestone("until", s.Until, s.Milestones)
}

// Schedule holds the simulated times at which a run has reached its milestones. It is safe for concurrent use.
type Schedule map[string]*arrival

type arrival struct {
	// at is valid once reached is closed.
	at      time.Duration
	reached chan struct{}
}

// NewSchedule returns the schedule at the start of s, which is the milestone with the empty name.
func NewSchedule(s *Scenario) Schedule {
	schedule := Schedule{"": {reached: make(chan struct{})}}
	for _, milestone := range s.Milestones {
		schedule[milestone.Name] = &arrival{reached: make(chan struct{})}
	}
	schedule.Reach("", 0)
	return schedule
}

// Reach sets the time of a milestone. It may be called once for each.
func (s Schedule) Reach(name string, at time.Duration) {
	s[name].at = at
	close(s[name].reached)
}

// GetTime returns the time of a milestone, if it has been reached.
func (s Schedule) GetTime(name string) (at time.Duration, isReached bool) {
	select {
	case <-s[name].reached:
		return s[name].at, true
	default:
		return 0, false
	}
}

// WaitForTime returns the time of a milestone once it has been reached, or the cause once ctx ends.
func (s Schedule) WaitForTime(ctx context.Context, name string) (time.Duration, error) {
	select {
	case <-s[name].reached:
		return s[name].at, nil
	case <-ctx.Done():
		return 0, context.Cause(ctx)
	}
}

// Resolve returns the scenario without milestones that describes a run which has ended at end.
// What follows a milestone that was not reached starts after the end.
func (s Schedule) Resolve(planned *Scenario, end time.Duration) *Scenario {
	if len(planned.Milestones) == 0 {
		return planned
	}
	shift := func(name *string, times ...*time.Duration) {
		origin, isReached := s.GetTime(*name)
		if *name = ""; !isReached {
			origin = end
		}
		for _, at := range times {
			*at += origin
		}
	}
	resolved := *planned
	resolved.Duration, resolved.Milestones, resolved.Until = end, nil, ""
	resolved.Traffic, resolved.Events, resolved.Windows = slices.Clone(planned.Traffic), slices.Clone(planned.Events), slices.Clone(planned.Windows)
	for index := range resolved.Traffic {
		shift(&resolved.Traffic[index].After, &resolved.Traffic[index].Start)
	}
	for index := range resolved.Events {
		shift(&resolved.Events[index].After, &resolved.Events[index].At)
	}
	for index := range resolved.Windows {
		window := &resolved.Windows[index]
		if window.Until == "" {
			window.Until = window.After
		}
		shift(&window.After, &window.Start)
		shift(&window.Until, &window.End)
		window.End = min(window.End, end)
		window.Start = min(window.Start, window.End)
	}
	return &resolved
}
