// Package recovery makes an inconsistent copy of a bucket whole, such as an rclone copy or a lagging replica.
// A copy has each log at another time, may lack any recent key, and may or may not have the recently deleted ones.
//
// Run plans in memory, and then writes. No instance may write to the bucket meanwhile. It keeps three rules:
//
//   - It copies to keys.LostRoot every key that it deletes or leaves to collection, unless a kept state yields that key again.
//   - Without Options.DiscardsMissingLogs, it drops a change only if it can report that change, and the slots show it to be recent.
//   - No decision depends on the modification time of a key, which a copy may not have kept.
//
// See journal/recovery.md and journal/recovery-without-times.md.
package recovery

import (
	"cmp"
	"context"
	"math/rand/v2"
	"time"

	"github.com/veltrane/packlog/internal/maintenance/backup/transfer"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/parallel"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/keys"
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
	// DiscardsMissingLogs gives up the slots that the copy lacks or may lack, and with them the later ones. Otherwise such a name is reported and left unchanged.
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

// Run recovers the whole bucket, and returns the count of its names. After a crash, a second call finishes the work.
func Run(ctx context.Context, options Options) (nameCount int, _ error) {
	options.Store, options.Clock = objstore.ConfirmListings(transfer.DetectCorruption(options.Store)), cmp.Or(options.Clock, new(objstore.Clock))
	inventory, err := listInventory(ctx, options.Store)
	if err != nil {
		return 0, err
	}
	storedLinks, err := repository.ListLinks(ctx, options.Store)
	if err != nil {
		return 0, err
	}
	reader := &logReader{inventory: inventory, logs: repolog.NewClient(objstore.WithoutWrites(options.Store), repolog.Options{})}
	defer reader.logs.Close()
	for _, step := range listSteps(options, reader, storedLinks) {
		if err := step(ctx); err != nil {
			return 0, err
		}
	}
	return len(inventory.prefixes), nil
}

// listSteps returns the steps of one run in their order. Only the last one writes.
func listSteps(options Options, reader *logReader, storedLinks repository.Links) []func(context.Context) error {
	store, clock, discards := options.Store, options.Clock, options.DiscardsMissingLogs
	lostPrefix := keys.GetLostPrefix(clock.ReadTime(), rand.Uint32())
	lag := &lagLimit{maxLag: cmp.Or(options.MaxLag, DefaultMaxLag), slotTimes: make(map[reponame.Name]time.Time)}
	scanner := &scanner{reader: reader, substituter: &substituter{store: store, objects: options.Objects, reader: reader}, clock: clock}
	drafts := &draftSet{
		reader: reader, scanner: scanner, lag: lag, byName: make(map[reponame.Name]*draft),
		concurrency: cmp.Or(options.Concurrency, defaultConcurrency), onProgress: options.OnProgress,
	}
	missingSlots := &missingSlotChecker{reader: reader, drafts: drafts, lag: lag, discardsMissingLogs: discards}
	versions := &versionFinder{reader: reader, scanner: scanner, drafts: drafts}
	renames := &renamePlanner{reader: reader, drafts: drafts, versions: versions, lag: lag, discardsMissingLogs: discards}
	links := &linkPlanner{drafts: drafts, clock: clock, storedLinks: storedLinks}

	steps := []func(context.Context) error{
		// Find the last complete state of each name.
		drafts.scanAllNames,
		(&fileChecker{store: store, reader: reader, drafts: drafts, lag: lag}).checkRecentFiles,
		// Mark as damaged the names that must stay unchanged.
		(&lagChecker{reader: reader, drafts: drafts, lag: lag, discardsMissingLogs: discards}).enforceMaxLag,
		missingSlots.checkMissingSlots,
		(&reportedSlotChecker{reader: reader, drafts: drafts, storedLinks: storedLinks, discardsMissingLogs: discards}).keepReportedSlots,
		// Make the other names agree with each other.
		renames.recreateTargets,
		renames.redirectRecreatedNames,
		(&pinPlanner{reader: reader, drafts: drafts}).releasePins,
		links.linkUnpinnedHolders,
		// Protect what the damaged names may need, and save what no name keeps.
		missingSlots.checkEndsOfDamagedLogs,
		versions.keepFormerPacks,
		links.planUncheckedLinks,
		(&garbagePlanner{drafts: drafts, lostPrefix: lostPrefix}).planGarbage,
		(&reporter{reader: reader, drafts: drafts, onReport: options.OnReport}).reportPlan,
	}
	if options.DryRun {
		return steps
	}
	writer := &executor{store: store, clock: clock, inventory: reader.inventory, drafts: drafts, links: links, location: options.Location, lostPrefix: lostPrefix}
	return append(steps, writer.executePlan)
}

func runConcurrently[T any](ctx context.Context, concurrency int, inputs []T, run func(context.Context, T) error) error {
	return parallel.ForEach(ctx, parallel.NewPool(concurrency), inputs, run)
}
