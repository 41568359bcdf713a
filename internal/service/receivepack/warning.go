package receivepack

import (
	"strings"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

// writeWarning sends the warning of the request if the push was accepted.
func (r *reporter) writeWarning(verdict repostate.Verdict, err error) {
	if err != nil || !verdict.IsAccepted() || r.sideband == nil {
		return
	}
	r.stopKeepalive()
	for line := range strings.Lines(r.request.warning) {
		_ = r.sideband.WriteProgress("warning: " + strings.TrimSpace(line) + "\n") // After a failure, writing the report fails too.
	}
}
