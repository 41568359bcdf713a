package job

import (
	"fmt"

	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// Run is what the steps of one job on one repository share.
type Run struct {
	*Environment
	Repository *repository.Repository
	Policy     Policy
	Observer   Observer
	Report     Report
	// InitialState is the first fresh state of the run. The policy applies only to the repository
	// and the deletions in it, and not to those that the name gains while the run is paused.
	InitialState *repostate.State
	// DueMarkers holds the markers that were listed before the run started, which a collection deletes last.
	DueMarkers []string
	// ObsoleteManifestKeys holds the uploads of this run's own operations.
	// The run does or records their follow-up work, so it can delete them.
	ObsoleteManifestKeys []string

	expander stateExpander
}

// GetCollapsedState returns the newest state that this process knows. Every step may start from a stale one.
// It has a placeholder for each cohort, so a step that needs all packs calls LoadState or ReadState.
func (r *Run) GetCollapsedState() *repostate.State { return r.Repository.Log.NewCursor().State }

func (r *Run) ReportProgress(format string, arguments ...any) {
	if r.Observer.OnProgress != nil {
		r.Observer.OnProgress(r.Repository.Name, fmt.Sprintf(format, arguments...))
	}
}
