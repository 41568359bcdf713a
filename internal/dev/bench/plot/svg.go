package plot

import (
	"bytes"
	"errors"
	"fmt"
	"html"
	"math"
)

// The layout, in pixels.
const (
	width, plotLeft, plotRight = 640, 70, 615
	plotTop, plotBottom        = 40, 300
	legendTop, legendRowHeight = 360, 18
)

// colors is the Okabe-Ito palette, which stays distinct under color blindness.
var colors = []string{"#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9", "#000000"}

// Chart is a line chart.
type Chart struct {
	Title      string
	X, Y       Axis
	HasMarkers bool
	Series     []Series
}

// Axis is one dimension of a Chart. A linear axis starts at 0.
type Axis struct {
	Label         string
	IsLogarithmic bool
}

// Series is one line.
type Series struct {
	Name   string
	Points []Point
}

// Point is one value of a Series.
type Point struct{ X, Y float64 }

// scale maps the values of an axis to pixels.
type scale struct {
	Axis
	ticks                 []float64
	firstPixel, lastPixel float64
}

// newScale returns a scale whose ticks are round numbers that cover low to high.
func newScale(axis Axis, low, high, firstPixel, lastPixel float64) scale {
	s := scale{Axis: axis, firstPixel: firstPixel, lastPixel: lastPixel}
	if axis.IsLogarithmic {
		for index := getRoundIndex(low); len(s.ticks) < 2 || s.ticks[len(s.ticks)-1] < high; index++ {
			s.ticks = append(s.ticks, getRoundNumber(index))
		}
		return s
	}
	step := getRoundNumber(getRoundIndex(max(high, 1) / 4))
	for i := 0.0; len(s.ticks) < 2 || s.ticks[len(s.ticks)-1] < high; i++ {
		s.ticks = append(s.ticks, i*step)
	}
	return s
}

// getRoundNumber returns an element of the sequence ... 0.5, 1, 2, 5, 10, 20 ..., in which 1 has index 0.
func getRoundNumber(index int) float64 {
	exponent := int(math.Floor(float64(index) / 3))
	return [...]float64{1, 2, 5}[index-3*exponent] * math.Pow10(exponent)
}

// getRoundIndex returns the index of the largest round number that does not exceed the positive value.
func getRoundIndex(value float64) int {
	index := 3*int(math.Floor(math.Log10(value))) + 3
	for getRoundNumber(index) > value {
		index--
	}
	return index
}

func (s scale) getPixel(value float64) float64 {
	low, high := s.ticks[0], s.ticks[len(s.ticks)-1]
	fraction := (value - low) / (high - low)
	if s.IsLogarithmic {
		fraction = math.Log(value/low) / math.Log(high/low)
	}
	return s.firstPixel + fraction*(s.lastPixel-s.firstPixel)
}

// RenderSVG returns the chart as an SVG document.
func (c Chart) RenderSVG() ([]byte, error) {
	if len(c.Series) == 0 {
		return nil, errors.New("the reports have no run with the figures for this plot")
	}
	low, high := c.Series[0].Points[0], c.Series[0].Points[0]
	for _, series := range c.Series {
		for _, point := range series.Points {
			low, high = Point{min(low.X, point.X), min(low.Y, point.Y)}, Point{max(high.X, point.X), max(high.Y, point.Y)}
		}
	}
	x, y := newScale(c.X, low.X, high.X, plotLeft, plotRight), newScale(c.Y, low.Y, high.Y, plotBottom, plotTop)
	var svg bytes.Buffer
	fmt.Fprintf(&svg, `<svg xmlns="http://www.w3.org/2000/svg" width="%d" height="%d" font-family="sans-serif" font-size="12">`+"\n",
		width, legendTop+legendRowHeight*len(c.Series))
	svg.WriteString(`<rect width="100%" height="100%" fill="#fff"/>` + "\n")
	appendText(&svg, plotLeft, plotTop/2, `font-size="15" font-weight="bold"`, c.Title)
	appendAxes(&svg, x, y)
	for index := range c.Series {
		c.appendSeries(&svg, index, x, y)
	}
	svg.WriteString("</svg>\n")
	return svg.Bytes(), nil
}

func appendText(svg *bytes.Buffer, x, y float64, attributes, text string) {
	fmt.Fprintf(svg, `<text x="%.1f" y="%.1f" %s>%s</text>`+"\n", x, y, attributes, html.EscapeString(text))
}

func appendAxes(svg *bytes.Buffer, x, y scale) {
	for _, tick := range x.ticks {
		fmt.Fprintf(svg, `<path d="M%.1f %dV%d" stroke="#ddd"/>`, x.getPixel(tick), plotTop, plotBottom)
		appendText(svg, x.getPixel(tick), plotBottom+16, `text-anchor="middle"`, fmt.Sprintf("%.6g", tick))
	}
	for _, tick := range y.ticks {
		fmt.Fprintf(svg, `<path d="M%d %.1fH%d" stroke="#ddd"/>`, plotLeft, y.getPixel(tick), plotRight)
		appendText(svg, plotLeft-6, y.getPixel(tick)+4, `text-anchor="end"`, fmt.Sprintf("%.6g", tick))
	}
	appendText(svg, (plotLeft+plotRight)/2, plotBottom+34, `text-anchor="middle"`, x.Label)
	appendText(svg, -(plotTop+plotBottom)/2, 18, `text-anchor="middle" transform="rotate(-90)"`, y.Label)
}

func (c Chart) appendSeries(svg *bytes.Buffer, index int, x, y scale) {
	series, color := c.Series[index], colors[index%len(colors)]
	var points bytes.Buffer
	for _, point := range series.Points {
		fmt.Fprintf(&points, "%.1f,%.1f ", x.getPixel(point.X), y.getPixel(point.Y))
		if c.HasMarkers {
			fmt.Fprintf(svg, `<circle cx="%.1f" cy="%.1f" r="3" fill="%s"/>`, x.getPixel(point.X), y.getPixel(point.Y), color)
		}
	}
	fmt.Fprintf(svg, `<polyline points="%s" fill="none" stroke="%s" stroke-width="2"/>`+"\n", bytes.TrimSpace(points.Bytes()), color)
	legendY := legendTop + index*legendRowHeight
	fmt.Fprintf(svg, `<path d="M%d %dh24" stroke="%s" stroke-width="2"/>`, plotLeft, legendY-4, color)
	appendText(svg, plotLeft+30, float64(legendY), `fill="#222"`, series.Name)
}
