package report

import (
	"bytes"
	"fmt"
	"strings"
)

// windowsPerTable is the number of columns after which a timeline continues in another table.
const windowsPerTable = 15

// Timeline holds figures for consecutive windows of a run.
type Timeline struct {
	WindowSeconds float64 `json:"window_seconds"`
	// Failures names the injected failure of each window, or holds an empty string.
	Failures []string `json:"failures"`
	Series   []Series `json:"series"`
}

// Series holds one figure for each window, or 0 where there is none.
type Series struct {
	Name   string    `json:"name"`
	Values []float64 `json:"values"`
}

// SetValue sets the figure called name for the window at index.
func (t *Timeline) SetValue(name string, index int, value float64) {
	if t.GetValues(name) == nil {
		t.Series = append(t.Series, Series{Name: name, Values: make([]float64, len(t.Failures))})
	}
	t.GetValues(name)[index] = value
}

// GetValues returns the values of the series called name, or nil.
func (t *Timeline) GetValues(name string) []float64 {
	for _, series := range t.Series {
		if series.Name == name {
			return series.Values
		}
	}
	return nil
}

// FormatWindow returns the figures of the window at index as one line.
func (t *Timeline) FormatWindow(index int) string {
	var fields []string
	for _, series := range t.Series {
		fields = append(fields, fmt.Sprintf("%s: %.0f", series.Name, series.Values[index]))
	}
	return strings.Join(fields, "; ")
}

func (t *Timeline) appendTables(text *bytes.Buffer) {
	for start := 0; start < len(t.Failures); start += windowsPerTable {
		formatRow := func(name string, formatCell func(index int) string) string {
			cells := []string{name}
			for index := start; index < min(start+windowsPerTable, len(t.Failures)); index++ {
				cells = append(cells, formatCell(index))
			}
			return strings.Join(cells, "\t") + "\t"
		}
		rows := []string{formatRow("window until", func(index int) string { return fmt.Sprintf("%.4g s", float64(index+1)*t.WindowSeconds) })}
		if strings.Join(t.Failures, "") != "" {
			rows = append(rows, formatRow("failure", func(index int) string { return t.Failures[index] }))
		}
		for _, series := range t.Series {
			rows = append(rows, formatRow(series.Name, func(index int) string { return fmt.Sprintf("%.0f", series.Values[index]) }))
		}
		text.WriteString("\n")
		appendRows(text, rows)
	}
}
