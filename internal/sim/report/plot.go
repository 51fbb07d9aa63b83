package report

import (
	"image/color"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/plotutil"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"

	"github.com/keysweep/keysweep/internal/sim/oracle"
)

// chart is one SVG file with a curve over simulated time for each entry of curves.
type chart struct {
	name, unit string
	curves     []curve
}

type curve struct {
	label    string
	getValue func(Point) float64
}

var charts = []chart{
	{"coverage", "% of due keys findable", newCoverageCurves(func(coverage oracle.Coverage) float64 {
		return 100 - 100*divideCounts(coverage.NotFindable, coverage.DueHolders.CountKeys())
	})},
	{"holders", "fewest holders of a due key", newCoverageCurves(func(coverage oracle.Coverage) float64 { return float64(coverage.DueHolders.FindMinimum()) })},
	{"backlog", "records, as nodes report", newNodeCurves(func(node NodePoint) float64 { return float64(node.ReportedBacklog) })},
	{"connections", "peak connections", newNodeCurves(func(node NodePoint) float64 { return float64(node.PeakConnections) })},
	{"peer-load", "peak records per real second", []curve{
		{"busiest peer", func(point Point) float64 { return point.PeerRecordRate.Max }},
		{"99th percentile", func(point Point) float64 { return point.PeerRecordRate.P99 }},
	}},
}

func sortNodeValues(point Point, getValue func(NodePoint) float64) (values []float64) {
	for _, node := range point.Nodes {
		values = append(values, getValue(node))
	}
	slices.Sort(values)
	return values
}

// newCoverageCurves includes the second-lowest node, so that one paused node does not hide the dips of the others.
func newCoverageCurves(getValue func(oracle.Coverage) float64) []curve {
	getNodeValue := func(node NodePoint) float64 { return getValue(node.Coverage) }
	return []curve{
		{"lowest node", func(point Point) float64 { return sortNodeValues(point, getNodeValue)[0] }},
		{"second-lowest node", func(point Point) float64 { return sortNodeValues(point, getNodeValue)[min(1, len(point.Nodes)-1)] }},
	}
}

func newNodeCurves(getValue func(NodePoint) float64) []curve {
	return []curve{
		{"highest node", func(point Point) float64 { return slices.Max(sortNodeValues(point, getValue)) }},
		{"median node", func(point Point) float64 { return NewDistribution(sortNodeValues(point, getValue)).Median }},
	}
}

// WritePlots writes one SVG file for each chart to directory.
func (r *Report) WritePlots(directory string) error {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	for _, chart := range charts {
		if err := r.writePlot(chart, filepath.Join(directory, chart.name+".svg")); err != nil {
			return err
		}
	}
	return nil
}

func (r *Report) writePlot(chart chart, path string) error {
	figure := plot.New()
	figure.Title.Text = r.Setup.Name + ": " + chart.name
	figure.X.Label.Text, figure.Y.Label.Text = "simulated hours", chart.unit
	figure.X.Min, figure.Y.Min = 0, 0
	figure.Legend.Top = true
	figure.Add(faultMarks(r.Faults))
	for index, curve := range chart.curves {
		var values plotter.XYs
		for _, point := range r.Series {
			values = append(values, plotter.XY{X: point.Time / time.Hour.Seconds(), Y: curve.getValue(point)})
		}
		line, err := plotter.NewLine(values)
		if err != nil {
			return err
		}
		line.Color = plotutil.DarkColors[index+2]
		figure.Add(line)
		figure.Legend.Add(curve.label, line)
	}
	figure.Y.Max = max(1, 1.2*figure.Y.Max) // room for the legend
	return figure.Save(24*vg.Centimeter, 9*vg.Centimeter, path)
}

// faultMarks draws each fault as a labelled band.
type faultMarks []Fault

func (m faultMarks) Plot(canvas draw.Canvas, figure *plot.Plot) {
	transformX, _ := figure.Transforms(&canvas)
	style := figure.X.Tick.Label
	style.Rotation, style.XAlign, style.YAlign = math.Pi/2, draw.XLeft, draw.YTop
	style.Font.Size, style.Color = 8, color.NRGBA{R: 150, A: 255}
	var labelX vg.Length
	for _, fault := range m {
		left, right := transformX(fault.Start/time.Hour.Seconds()), transformX(fault.End/time.Hour.Seconds())+1.5
		bottom, top := canvas.Min.Y, canvas.Max.Y
		canvas.FillPolygon(color.NRGBA{R: 220, A: 40}, []vg.Point{{X: left, Y: bottom}, {X: right, Y: bottom}, {X: right, Y: top}, {X: left, Y: top}})
		labelX = max(left+2, labelX+style.Font.Size) // simultaneous faults must not overprint
		canvas.FillText(style, vg.Point{X: labelX, Y: bottom + 4}, fault.Description)
	}
}
