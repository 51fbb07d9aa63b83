package swarm

import "slices"

// A shard is busy if its CPU utilization exceeds both minBusyUtilization and the mean times maxUtilizationRatio.
const (
	minBusyUtilization  = 0.5
	maxUtilizationRatio = 1.05
)

// listPlacementShards returns the working shards that were not busy in the last Observation.
// Machines differ in speed, and a saturated one occupies the connections of every node.
// Filling newcomers is almost half of the load under churn, so their placement evens it out.
func (s *Swarm) listPlacementShards() []int {
	working := s.listWorkingShards()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var mean float64
	for _, index := range working {
		mean += s.cpuUtilizations[index] / float64(len(working))
	}
	return slices.DeleteFunc(working, func(index int) bool {
		return s.cpuUtilizations[index] > max(minBusyUtilization, maxUtilizationRatio*mean)
	})
}

func (s *Swarm) recordUtilizations(reports []ShardReport) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index, report := range reports {
		s.cpuUtilizations[index] = report.CPUUtilization
	}
}
