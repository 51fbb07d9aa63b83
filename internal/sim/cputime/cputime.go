// Package cputime reads how the cores of a process spent their time, whatever ran on them.
package cputime

import "github.com/prometheus/procfs"

// Times is in seconds, summed over cores. It is zero on a system without /proc.
type Times struct {
	Computing float64 `json:"computing"`
	Idle      float64 `json:"idle"`
	// Disk is the time for which a core was idle during disk I/O.
	Disk float64 `json:"disk"`
	// Stolen is the time for which the host of a virtual machine ran other work.
	Stolen float64 `json:"stolen"`
}

// ReadTimes returns the times since boot of the cores that the process with pid may use.
func ReadTimes(pid int) (times Times) {
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return times
	}
	process, err := filesystem.Proc(pid)
	if err != nil {
		return times
	}
	status, _ := process.NewStatus() // An error comes with the zero value.
	stat, _ := filesystem.Stat()
	for _, index := range status.CpusAllowedList {
		core := stat.CPU[int64(index)]
		times = times.Add(Times{core.User + core.Nice + core.System + core.IRQ + core.SoftIRQ, core.Idle, core.Iowait, core.Steal})
	}
	return times
}

// Add returns t + other.
func (t Times) Add(other Times) Times {
	return Times{t.Computing + other.Computing, t.Idle + other.Idle, t.Disk + other.Disk, t.Stolen + other.Stolen}
}

// Subtract returns t - other. No result is negative, because the counters restart with the machine.
func (t Times) Subtract(other Times) Times {
	return Times{max(0, t.Computing-other.Computing), max(0, t.Idle-other.Idle), max(0, t.Disk-other.Disk), max(0, t.Stolen-other.Stolen)}
}

// Sum returns the total of all states.
func (t Times) Sum() float64 { return t.Computing + t.Idle + t.Disk + t.Stolen }

// GetUtilization returns the share of the time in which the cores could take no more work, or 0 if no time passed.
func (t Times) GetUtilization() float64 {
	if t.Sum() == 0 {
		return 0
	}
	return (t.Computing + t.Stolen) / t.Sum()
}
