package logevent

import (
	"fmt"
	"strings"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

// Check is the state of one check of a commit, in an event and in the API.
type Check struct {
	Commit      string `json:"commit"`
	Name        string `json:"name"`
	State       string `json:"state"`
	URL         string `json:"url,omitempty"`
	Description string `json:"description,omitempty"`
}

// NewCheck describes report.
func NewCheck(report *repostate.ReportCheck) *Check {
	return &Check{Commit: report.Commit.String(), Name: report.Name, State: report.State.String(), URL: report.URL, Description: report.Description}
}

// FormatText returns the check as one line without its end.
func (c *Check) FormatText() string {
	fields := []string{c.Commit, fmt.Sprintf("%-7s", c.State)}
	for _, text := range []string{c.Name, c.URL, c.Description} {
		if text != "" {
			fields = append(fields, quoteIfUnsafe(text))
		}
	}
	return strings.Join(fields, "  ")
}
