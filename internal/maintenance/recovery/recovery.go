// Package recovery makes an inconsistent copy of a bucket whole, such as an rclone copy or a lagging replica.
// A copy has each log at another time, may lack any recent key, and may or may not have the recently deleted ones.
//
// Run plans in memory, and then writes. No instance may write to the bucket meanwhile. See journal/recovery.md.
package recovery

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/maintenance/backup/transfer"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/panicguard"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// DefaultMaxLag is the default of Options.MaxLag.
const DefaultMaxLag = 24 * time.Hour

const defaultConcurrency = 32

// Options configures Run. Store and Objects are required.
type Options struct {
	Store objstore.Store
	// Objects must not have cached any pack.
	Objects *odb.Cache
	// Location is maintenance.Options.Location. Run records it last, which permits collection again.
	Location string
	// MaxLag bounds how much older than the bucket's newest slot a discarded change, or the missing key that causes that, may be.
	// An older defect is damage rather than lag, so its repository is reported and left unchanged.
	MaxLag time.Duration
	// DiscardsMissingLogs deletes the keys of a name whose whole log is missing, and releases its old pins.
	// It also rolls a log back to before missing slots that nothing shows to be recent, and gives up those that an earlier run has reported.
	DiscardsMissingLogs bool
	// Concurrency is the number of names that are read or written at once.
	Concurrency int
	// DryRun reports the plan and writes nothing.
	DryRun bool
	// Clock stamps the new slots. Nil selects the system clock.
	Clock *objstore.Clock
	// OnReport, if set, receives the plan of each name that changes or is damaged, before the first write.
	OnReport func(Report) error
	// OnProgress, if set, receives a one-line description of each step.
	OnProgress func(message string)
}

// planner holds the drafts of one run.
type planner struct {
	Options
	inventory *inventory
	// logs cannot write, so that reading a log stores and deletes no checkpoint.
	logs *repolog.Client
	// drafts omits the names that need nothing and are connected to no other name.
	drafts map[reponame.Name]*draft
	// slotTimes holds the time of the newest slot of each name, and newestSlotTime approximates the time of the copy.
	slotTimes      map[reponame.Name]time.Time
	newestSlotTime time.Time
	// storedLinks holds the links before the run, and obsoleteLinkKeys the unchecked ones that it deletes.
	storedLinks      repository.Links
	obsoleteLinkKeys []string
}

// Run recovers the whole bucket, and returns the count of its names. After a crash, a second call finishes the work.
func Run(ctx context.Context, options Options) (nameCount int, _ error) {
	options.Store, options.Clock = objstore.ConfirmListings(transfer.DetectCorruption(options.Store)), cmp.Or(options.Clock, new(objstore.Clock))
	options.MaxLag, options.Concurrency = cmp.Or(options.MaxLag, DefaultMaxLag), cmp.Or(options.Concurrency, defaultConcurrency)
	p := &planner{Options: options, drafts: make(map[reponame.Name]*draft), slotTimes: make(map[reponame.Name]time.Time)}
	p.logs = repolog.NewClient(objstore.WithoutWrites(options.Store), repolog.Options{})
	defer p.logs.Close()

	steps := []func(context.Context) error{
		p.scanNames, p.checkRecentFiles, p.enforceMaxLag, p.keepUndatedPacks, p.keepReportedSlots, p.recreateRenameTargets,
		p.redirectRecreatedNames, p.releasePins, p.linkUnpinnedHolders, p.planUncheckedLinks, p.planGarbage, p.reportPlan,
	}
	if !options.DryRun {
		steps = append(steps, p.executePlan)
	}
	for _, step := range steps {
		if err := step(ctx); err != nil {
			return 0, err
		}
	}
	return len(p.inventory.prefixes), nil
}

// scanNames drafts each name at its last complete state.
func (p *planner) scanNames(ctx context.Context) (err error) {
	if p.inventory, err = listInventory(ctx, p.Store); err != nil {
		return err
	}
	if p.storedLinks, err = repository.ListLinks(ctx, p.Store); err != nil {
		return err
	}
	return p.draftNames(ctx, slices.Sorted(maps.Keys(p.inventory.prefixes)))
}

func (p *planner) draftNames(ctx context.Context, names []reponame.Name) error {
	const progressInterval = 10_000
	var mutex sync.Mutex
	scannedCount := 0
	p.reportProgress("reading the logs of %d names", len(names))
	return runConcurrently(ctx, p.Concurrency, names, func(ctx context.Context, name reponame.Name) error {
		scanned, err := p.scanName(ctx, name)
		if err != nil {
			return fmt.Errorf("read %s: %w", name, err)
		}
		slotTime, err := p.readNewestSlotTime(ctx, scanned)
		if err != nil {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		if p.slotTimes[name] = slotTime; slotTime.After(p.newestSlotTime) {
			p.newestSlotTime = slotTime
		}
		if !scanned.isSettled() {
			p.drafts[name] = scanned
		}
		if scannedCount++; scannedCount%progressInterval == 0 {
			p.reportProgress("read %d of %d logs", scannedCount, len(names))
		}
		return nil
	})
}

// loadDraft returns the draft of any name, also of one that scanNames has omitted.
func (p *planner) loadDraft(ctx context.Context, name reponame.Name) (_ *draft, err error) {
	if p.drafts[name] == nil {
		p.drafts[name], err = p.scanName(ctx, name)
	}
	return p.drafts[name], err
}

func (p *planner) listDrafts() []*draft {
	return slices.SortedFunc(maps.Values(p.drafts), func(left, right *draft) int { return cmp.Compare(left.name, right.name) })
}

func (p *planner) listUndamagedDrafts() []*draft {
	return slices.DeleteFunc(p.listDrafts(), (*draft).isDamaged)
}

func (p *planner) reportProgress(format string, arguments ...any) {
	if p.OnProgress != nil {
		p.OnProgress(fmt.Sprintf(format, arguments...))
	}
}

func runConcurrently[T any](ctx context.Context, concurrency int, inputs []T, run func(context.Context, T) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	for _, input := range inputs {
		group.Go(panicguard.Wrap(func() error { return run(ctx, input) }))
	}
	return group.Wait()
}
