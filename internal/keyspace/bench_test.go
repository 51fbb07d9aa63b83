package keyspace

import (
	"fmt"
	"testing"
)

// BenchmarkSet measures operations on the assignments of neighbours among 60,000 peers.
func BenchmarkSet(b *testing.B) {
	var population Population
	for index := range 60_000 {
		population.Insert(Locate(fmt.Append(nil, index)))
	}
	assignments := make([]Set, 1024)
	for index := range assignments {
		assignments[index] = population.Assign(population[index], 21)
	}
	for name, operation := range map[string]func(left, right Set){
		"Intersect": func(left, right Set) { left.Intersect(right) },
		"Subtract":  func(left, right Set) { left.Subtract(right) },
		"Union":     func(left, right Set) { left.Union(right) },
		"Fraction":  func(left, _ Set) { left.Fraction() },
		"Bounds":    func(left, _ Set) { left.Bounds() },
		"FindNext":  func(left, _ Set) { left.FindNext(0) },
		"Contains":  func(left, _ Set) { left.Contains(population[500]) },
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for index := 0; b.Loop(); index++ {
				operation(assignments[index%len(assignments)], assignments[(index+1+index%7)%len(assignments)])
			}
		})
	}
}
