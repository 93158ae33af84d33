package main

import (
	"bytes"
	"image/color"
	"math"
	"os"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/font"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"
	"gonum.org/v1/plot/vg/vgimg"
)

const (
	plotWidth  = 11 * vg.Inch
	plotHeight = 4.2 * vg.Inch
)

// palette is Okabe and Ito's, which readers with color blindness can tell apart.
var palette = []color.RGBA{{0, 114, 178, 255}, {213, 94, 0, 255}, {0, 158, 115, 255}, {204, 121, 167, 255}, {230, 159, 0, 255}, {86, 180, 233, 255}, {0, 0, 0, 255}}

func init() {
	plot.DefaultFont = font.Font{Typeface: "Liberation", Variant: "Sans"}
	plotter.DefaultFont = plot.DefaultFont
}

// listLogTicks labels 1, 2 and 5 times each power of ten.
func listLogTicks(low, high float64) (ticks []plot.Tick) {
	for power := math.Pow(10, math.Floor(math.Log10(low))); power <= high; power *= 10 {
		for _, value := range []float64{power, 2 * power, 5 * power} {
			ticks = append(ticks, plot.Tick{Value: value, Label: formatNumber(value)})
		}
	}
	return ticks
}

func newLatencyPanel(title, xLabel string) *plot.Plot {
	panel := plot.New()
	panel.Title.Text, panel.X.Label.Text, panel.Y.Label.Text = title, xLabel, "Latency, ms"
	panel.Y.Scale, panel.Y.Tick.Marker = plot.LogScale{}, plot.TickerFunc(listLogTicks)
	panel.Legend.Top, panel.Legend.Left, panel.Legend.XOffs = true, true, vg.Points(4)
	panel.Legend.TextStyle.Font.Size, panel.Legend.Padding = vg.Points(10), vg.Points(2)
	grid := plotter.NewGrid()
	grid.Vertical.Color, grid.Horizontal.Color = color.Gray{Y: 230}, color.Gray{Y: 230}
	panel.Add(grid)
	return panel
}

func addCurve(panel *plot.Plot, name string, colorIndex int, points plotter.XYs) {
	if len(points) == 0 {
		return
	}
	ink := palette[colorIndex%len(palette)]
	line := &plotter.Line{XYs: points, LineStyle: draw.LineStyle{Color: ink, Width: vg.Points(1.5)}}
	markers := &plotter.Scatter{XYs: points, GlyphStyle: draw.GlyphStyle{Color: ink, Radius: vg.Points(2), Shape: draw.CircleGlyph{}}}
	panel.Add(line, markers)
	panel.Legend.Add(name, line, markers)
}

// alignLatencyAxes gives the panels one range, with room for the legend.
func alignLatencyAxes(panels []*plot.Plot) {
	low, high := math.Inf(1), 0.0
	for _, panel := range panels {
		low, high = min(low, panel.Y.Min), max(high, panel.Y.Max)
	}
	for _, panel := range panels {
		panel.Y.Min, panel.Y.Max = low/2.5, high*3
	}
}

func writeSweepPlot(r *results, path string) error {
	var panels []*plot.Plot
	for _, percentile := range [][2]string{{"p50", metricP50}, {"p99", metricP99}} {
		panel := newLatencyPanel(percentile[0]+" against load, three replicas, 1 KiB", "Saved records/s")
		panel.X.Scale, panel.X.Tick.Marker = plot.LogScale{}, plot.TickerFunc(listLogTicks)
		for index, info := range r.Systems {
			var points plotter.XYs
			for _, step := range r.listSeries(scenarioSweep, info.Name) {
				points = append(points, plotter.XY{X: step.getMedian(metricRate), Y: step.getMedian(percentile[1])})
			}
			addCurve(panel, info.Name, index, points)
		}
		if panel.X.Max > 0 {
			panel.X.Min, panel.X.Max = panel.X.Min/1.3, panel.X.Max*1.3
			panels = append(panels, panel)
		}
	}
	alignLatencyAxes(panels)
	return writePanels(panels, path)
}

func writeTimelinePlot(r *results, path string) error {
	titles := map[string]string{phaseChanges: "Replacing a standby", phaseFailover: "Failover"}
	var panels []*plot.Plot
	var events [][]event
	for _, current := range r.Trials {
		if current.Timeline == nil {
			continue
		}
		panel := newLatencyPanel(titles[current.Scenario]+" at "+formatNumber(float64(current.Rate))+" records/s, 14 processes", "Seconds")
		panel.Legend.Top, panel.Legend.Left, panel.Legend.XOffs, panel.Legend.YOffs = false, false, 0, vg.Points(4) // The events are labeled at the top.
		for index, name := range []string{"p50", "p99"} {
			var points plotter.XYs
			for _, point := range current.Timeline.Points {
				if point[index+1] > 0 {
					points = append(points, plotter.XY{X: point[0], Y: point[index+1]})
				}
			}
			addCurve(panel, name, index, points)
		}
		panels, events = append(panels, panel), append(events, current.Timeline.Events)
	}
	alignLatencyAxes(panels)
	for index, panel := range panels {
		if err := addEvents(panel, events[index]); err != nil {
			return err
		}
	}
	return writePanels(panels, path)
}

func addEvents(panel *plot.Plot, events []event) error {
	for _, current := range events {
		top := plotter.XY{X: current.Seconds, Y: panel.Y.Max}
		label, err := plotter.NewLabels(plotter.XYLabels{XYs: plotter.XYs{top}, Labels: []string{current.Name}})
		if err != nil {
			return err
		}
		label.Offset = vg.Point{X: vg.Points(3), Y: vg.Points(-12)}
		style := draw.LineStyle{Color: color.Gray{Y: 90}, Width: vg.Points(1), Dashes: []vg.Length{3, 3}}
		panel.Add(label, &plotter.Line{XYs: plotter.XYs{{X: top.X, Y: panel.Y.Min}, top}, LineStyle: style})
	}
	return nil
}

// writePanels writes the panels side by side. Without any, it removes an earlier run's plot.
func writePanels(panels []*plot.Plot, path string) error {
	if len(panels) == 0 {
		return os.RemoveAll(path)
	}
	image := vgimg.New(plotWidth, plotHeight)
	padding := vg.Points(10)
	tiles := draw.Tiles{Rows: 1, Cols: len(panels), PadX: 2 * padding, PadTop: padding, PadBottom: padding, PadLeft: padding, PadRight: padding}
	for index, canvas := range plot.Align([][]*plot.Plot{panels}, tiles, draw.New(image))[0] {
		panels[index].Draw(canvas)
	}
	var encoded bytes.Buffer
	if _, err := (vgimg.PngCanvas{Canvas: image}).WriteTo(&encoded); err != nil {
		return err
	}
	return os.WriteFile(path, encoded.Bytes(), 0o600)
}
