package report

import (
	"image/color"
	"math"
	"os"
	"path/filepath"
	"time"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/plotutil"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"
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
	{"coverage", "% of due keys", []curve{{"findable", func(point Point) float64 {
		all, _ := point.sumCoverage()
		return 100 - 100*divideCounts(all.NotFindable, all.DueHolders.CountKeys())
	}}}},
	{"holders", "holders of the 20 closest", []curve{{"lowest of any due key", func(point Point) float64 {
		all, _ := point.sumCoverage()
		return float64(all.DueHolders.FindMinimum())
	}}}},
	{"backlog", "records, as nodes report", newNodeCurves(func(node NodePoint) float64 { return float64(node.ReportedBacklog) })},
	{"connections", "peak connections", newNodeCurves(func(node NodePoint) float64 { return float64(node.PeakConnections) })},
	{"peer-load", "peak records per real second", []curve{
		{"busiest peer", func(point Point) float64 { return point.PeerRecordRate.Max }},
		{"99th percentile", func(point Point) float64 { return point.PeerRecordRate.P99 }},
	}},
}

func newNodeCurves(getValue func(NodePoint) float64) []curve {
	summarizeNodes := func(point Point) Distribution {
		var values []float64
		for _, node := range point.Nodes {
			values = append(values, getValue(node))
		}
		return NewDistribution(values)
	}
	return []curve{
		{"highest node", func(point Point) float64 { return summarizeNodes(point).Max }},
		{"median node", func(point Point) float64 { return summarizeNodes(point).Median }},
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
	for _, fault := range m {
		left, right := transformX(fault.Start/time.Hour.Seconds()), transformX(fault.End/time.Hour.Seconds())+1.5
		bottom, top := canvas.Min.Y, canvas.Max.Y
		canvas.FillPolygon(color.NRGBA{R: 220, A: 40}, []vg.Point{{X: left, Y: bottom}, {X: right, Y: bottom}, {X: right, Y: top}, {X: left, Y: top}})
		canvas.FillText(style, vg.Point{X: left + 2, Y: bottom + 4}, fault.Description)
	}
}
