package drill

import (
	"fmt"
	"io"
	"strings"
)

const (
	plotColumnCount, plotRowCount = 72, 4
	// The SVG has one panel for each curve, in pixels.
	panelWidth, panelHeight, panelMargin = 720, 120, 50
)

// Point is a value at a time in seconds since the rebuild resumed.
type Point struct {
	Seconds float64 `json:"seconds"`
	Value   float64 `json:"value"`
}

type curve struct {
	title  string
	points []Point
}

func (c curve) getMaximum() float64 {
	maximum := 1e-9
	for _, point := range c.points {
		maximum = max(maximum, point.Value)
	}
	return maximum
}

// listCurves returns the curves of a report with a rebuild, and the times between which they run.
func (r *Report) listCurves() (curves []curve, start, end float64) {
	origin := findPhase(r.Load, phaseRebuild).Start
	start, end = findPhase(r.Load, phasePaused).Start-origin, r.Rebuild.Seconds
	curves = []curve{{title: "Write p99, ms"}, {title: "Goodput, operations/s"}, {title: "Rebuild, MB/s"}}
	for _, interval := range r.Load.Series {
		if seconds := interval.Start - origin; seconds >= start && seconds <= end {
			curves[0].points = append(curves[0].points, Point{seconds, interval.Writes.P99})
			curves[1].points = append(curves[1].points, Point{seconds, interval.Goodput})
		}
	}
	curves[2].points = []Point{{start, 0}}
	for _, point := range r.Rebuild.Rates {
		curves[2].points = append(curves[2].points, Point{point.Seconds, point.Value / 1e6})
	}
	return curves, start, end
}

// PrintPlot draws the write p99, the goodput and the rebuild rate of a report with a rebuild, for a terminal.
func (r *Report) PrintPlot(output io.Writer) {
	levels := []rune(" ▁▂▃▄▅▆▇█")
	curves, start, end := r.listCurves()
	getColumn := func(seconds float64) int {
		return min(int((seconds-start)/(end-start)*plotColumnCount), plotColumnCount-1)
	}
	for _, current := range curves {
		// A point lasts until the next one, and a column shows its highest.
		var columns [plotColumnCount]float64
		for index, point := range current.points {
			first, next := getColumn(point.Seconds), plotColumnCount
			if index+1 < len(current.points) {
				next = getColumn(current.points[index+1].Seconds)
			}
			for column := first; column < max(next, first+1); column++ {
				columns[column] = max(columns[column], point.Value)
			}
		}
		maximum := current.getMaximum()
		fmt.Fprintf(output, "%s (0 to %.1f)\n", current.title, maximum)
		for row := plotRowCount - 1; row >= 0; row-- {
			line := []rune("  │")
			for _, value := range columns {
				line = append(line, levels[min(max(int(value/maximum*plotRowCount*8+0.5)-8*row, 0), 8)])
			}
			fmt.Fprintln(output, strings.TrimRight(string(line), " "))
		}
	}
	fmt.Fprintf(output, "   %-*s^ resumed; %.0f s in all\n", getColumn(0), "paused", end-start)
}

// FormatSVG returns the plot of PrintPlot as an SVG document.
func (r *Report) FormatSVG() []byte {
	curves, start, end := r.listCurves()
	getX := func(seconds float64) float64 { return panelMargin + (seconds-start)/(end-start)*panelWidth }
	height := len(curves)*(panelHeight+panelMargin) + panelMargin
	svg := fmt.Appendf(nil, `<svg xmlns="http://www.w3.org/2000/svg" width="%d" height="%d" font-family="sans-serif" font-size="12">`+"\n"+
		`<rect width="100%%" height="100%%" fill="white"/>`+"\n", panelWidth+2*panelMargin, height)
	addText := func(x float64, y int, anchor, text string) {
		svg = fmt.Appendf(svg, `<text x="%.1f" y="%d" text-anchor="%s">%s</text>`+"\n", x, y, anchor, text)
	}
	for index, current := range curves {
		top, maximum := panelMargin+index*(panelHeight+panelMargin), current.getMaximum()
		svg = fmt.Appendf(svg, `<rect x="%d" y="%d" width="%.1f" height="%d" fill="#eee"/>`+"\n",
			panelMargin, top, getX(0)-panelMargin, panelHeight)
		svg = fmt.Appendf(svg, `<path d="M%d %dv%dh%d" fill="none" stroke="#888"/>`+"\n", panelMargin, top, panelHeight, panelWidth)
		addText(panelMargin, top-10, "start", current.title)
		addText(panelMargin-5, top+5, "end", fmt.Sprintf("%.0f", maximum))
		addText(panelMargin-5, top+panelHeight, "end", "0")
		svg = append(svg, `<polyline fill="none" stroke="#1f5fa8" stroke-width="1.5" points="`...)
		for _, point := range current.points {
			svg = fmt.Appendf(svg, "%.1f,%.1f ", getX(point.Seconds), float64(top)+panelHeight*(1-point.Value/maximum))
		}
		svg = append(svg, "\"/>\n"...)
	}
	addText(getX(start), height-panelMargin+20, "start", "paused")
	addText(getX(0), height-panelMargin+20, "start", "resumed (throttle: "+r.Rebuild.Throttle+")")
	addText(getX(end), height-panelMargin+20, "end", fmt.Sprintf("%.1f s", end))
	return append(svg, "</svg>\n"...)
}
