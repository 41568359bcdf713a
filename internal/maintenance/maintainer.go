// Package maintenance connects the background jobs of one process: compaction, the tree cache,
// collection, sweeps and purges. Any number of instances may run any step at once,
// and may pause or crash anywhere: the log decides every change, and clocks
// decide only when work is attempted. docs/compaction.md has the rules.
package maintenance

import (
	"github.com/veltrane/packlog/internal/maintenance/collection"
	"github.com/veltrane/packlog/internal/maintenance/compaction"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/maintenance/purge"
	"github.com/veltrane/packlog/internal/maintenance/sweep"
	"github.com/veltrane/packlog/internal/maintenance/treecache"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

type (
	// Options configures a Maintainer.
	Options = job.Options
	// Policy selects what a collection does.
	Policy = job.Policy
	// Observer receives the events of collections.
	Observer = job.Observer
	// Report is the summary of one collection.
	Report = job.Report
	// Usage is a number of stored objects and their total size.
	Usage = job.Usage
	// Stats describes the maintenance of one process.
	Stats = job.Stats
	// PurgeResult is the outcome of a purge.
	PurgeResult = purge.Result
	// Holder is a repository that keeps purged objects.
	Holder = purge.Holder
)

// The defaults and limits of Options and Policy.
const (
	DefaultMemoryLimit   = job.DefaultMemoryLimit
	DefaultGrace         = job.DefaultGrace
	DefaultRetention     = job.DefaultRetention
	DefaultSweepInterval = job.DefaultSweepInterval
	MinServingRetention  = job.MinServingRetention
)

// The errors of a Maintainer.
var (
	ErrNotFound          = collection.ErrNotFound
	ErrNeedsRecovery     = collection.ErrNeedsRecovery
	ErrReachable         = purge.ErrReachable
	ErrRepositoryChanged = purge.ErrRepositoryChanged
)

// Maintainer runs the maintenance of one process. It is safe for concurrent use.
type Maintainer struct {
	*job.Environment
	*compaction.Compactor
	*collection.Collector
	*sweep.Sweeper
	*purge.Purger
	refresher *treecache.Refresher
}

// New returns a Maintainer. It starts no goroutine.
func New(options Options) *Maintainer {
	env := job.NewEnvironment(options)
	refresher := treecache.NewRefresher(env)
	compactor := compaction.NewCompactor(env, refresher)
	collector := collection.NewCollector(env, compactor, refresher)
	return &Maintainer{
		Environment: env, Compactor: compactor, Collector: collector,
		Sweeper: sweep.NewSweeper(collector, compactor), Purger: purge.NewPurger(collector), refresher: refresher,
	}
}

// ObserveResult takes the result of an operation that this instance submitted,
// and starts the jobs that fall to it in the background. It does no I/O.
func (m *Maintainer) ObserveResult(name reponame.Name, result repolog.Result) {
	m.refresher.ObserveResult(name, result)
	m.Compactor.ObserveResult(name, result)
}

// DropInheritedPack is treecache.Refresher.DropInheritedPack.
func (m *Maintainer) DropInheritedPack(fork reponame.Name, packKey string) {
	m.refresher.DropInheritedPack(fork, packKey)
}

// ReplaceLayer rebuilds, in the background, the layer of a tree cache or the routing run whose file is unreadable.
func (m *Maintainer) ReplaceLayer(key string) {
	m.refresher.ReplaceLayer(key)
	m.DropRun(key)
}

// GetStats returns the current statistics.
func (m *Maintainer) GetStats() Stats {
	stats := m.Counters.LoadStats()
	stats.UnoptimizedBytes = m.SumPendingBytes()
	return stats
}
