package recovery

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// draftSet holds the drafts of one run.
type draftSet struct {
	reader  *logReader
	scanner *scanner
	lag     *lagLimit
	// byName omits the names that need nothing and are connected to no other name.
	byName      map[reponame.Name]*draft
	concurrency int
	// onProgress may be nil.
	onProgress func(message string)
}

func (s *draftSet) scanAllNames(ctx context.Context) error {
	if err := s.lag.addDroppedSlotTimes(ctx, s.reader.inventory.store); err != nil {
		return err
	}
	return s.scanNames(ctx, slices.Sorted(maps.Keys(s.reader.inventory.prefixes)))
}

// scanNames drafts each of names at its last complete state.
func (s *draftSet) scanNames(ctx context.Context, names []reponame.Name) error {
	const progressInterval = 10_000
	var mutex sync.Mutex
	scannedCount := 0
	s.reportProgress("reading the logs of %d names", len(names))
	return runConcurrently(ctx, s.concurrency, names, func(ctx context.Context, name reponame.Name) error {
		scanned, err := s.scanName(ctx, name)
		if err != nil {
			return fmt.Errorf("read %s: %w", name, err)
		}
		slotTime, err := s.readNewestSlotTime(ctx, scanned)
		if err != nil {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		if s.lag.addSlotTime(name, slotTime); !scanned.isSettled() {
			s.byName[name] = scanned
		}
		if scannedCount++; scannedCount%progressInterval == 0 {
			s.reportProgress("read %d of %d logs", scannedCount, len(names))
		}
		return nil
	})
}

// scanName returns the draft of name. If the store fails the reads of one of its keys, that may be intact, so nothing is discarded.
func (s *draftSet) scanName(ctx context.Context, name reponame.Name) (*draft, error) {
	result, readErr := s.scanner.draftCompleteState(ctx, name)
	if !isUnreadable(readErr) {
		return result, readErr
	}
	listed, err := s.reader.inventory.listName(ctx, name)
	if err != nil {
		return nil, err
	}
	result = &draft{listing: listed, head: newHistory(new(repostate.State)), report: Report{Repository: name, LastKnownSlot: listed.findLastNamedSlot()}}
	return result, s.markDamaged(ctx, result, fmt.Sprintf("%v; run 'packlog repair %s'", readErr, name))
}

// readNewestSlotTime returns the time of the last intact slot of d, kept or not, that recovery did not write.
func (s *draftSet) readNewestSlotTime(ctx context.Context, d *draft) (time.Time, error) {
	if d.isDamaged() {
		return d.state.Time.ToTime(), nil
	}
	last, err := s.reader.findIntactRecord(ctx, d.listing, slices.Backward(d.listSlotsAfter(d.head.state.Slot)))
	if last == nil {
		return d.head.lastServedAt, err
	}
	return last.Time.ToTime(), nil
}

// loadDraft returns the draft of any name, also of one that scanNames has omitted.
func (s *draftSet) loadDraft(ctx context.Context, name reponame.Name) (_ *draft, err error) {
	if s.byName[name] == nil {
		s.byName[name], err = s.scanName(ctx, name)
	}
	return s.byName[name], err
}

// loadOwner returns the draft of the name under whose prefix key is.
func (s *draftSet) loadOwner(ctx context.Context, key string) (*draft, error) {
	name, _ := keys.ParseRepository(key)
	return s.loadDraft(ctx, name)
}

func (s *draftSet) listDrafts() []*draft {
	return slices.SortedFunc(maps.Values(s.byName), func(left, right *draft) int { return cmp.Compare(left.name, right.name) })
}

func (s *draftSet) listUndamagedDrafts() []*draft {
	return slices.DeleteFunc(s.listDrafts(), (*draft).isDamaged)
}

// listProtectedKeys returns the set of the keys that any draft protects.
func (s *draftSet) listProtectedKeys(ctx context.Context) (map[string]bool, error) {
	isProtected := make(map[string]bool)
	for _, d := range s.byName {
		if err := s.scanner.reader.inventory.loadAttachments(ctx, d.listing, d.state.ListLiveAndPinnedPacks()...); err != nil {
			return nil, err
		}
		maps.Copy(isProtected, d.attachments.getProtectedKeys(d.state))
	}
	return isProtected, nil
}

// findUnknownState returns the draft with an unknown state that has the fewest slots, which a repair is least likely to resolve, or nil.
func (s *draftSet) findUnknownState() *draft {
	unknown := slices.DeleteFunc(s.listDrafts(), func(d *draft) bool { return !d.hasUnknownState() })
	if len(unknown) == 0 {
		return nil
	}
	return slices.MinFunc(unknown, func(left, right *draft) int { return cmp.Compare(len(left.slots), len(right.slots)) })
}

// markDamaged cancels the plan of d, and gives it the state whose packs must stay protected.
func (s *draftSet) markDamaged(ctx context.Context, d *draft, damage string) error {
	d.appended, d.report.Actions, d.report.Lost, d.report.LostLFSObjects, d.report.Damage = nil, nil, nil, nil, damage
	served, err := s.reader.logs.Open(d.name).ReadState(ctx, repolog.Fresh) // A checkpoint may hide the defect.
	if err == nil {
		served, err = s.scanner.substituter.objects.ExpandCohorts(ctx, served)
	}
	if isMissingOrDamaged(err) || isUnreadable(err) {
		served, err = d.head.state, nil
	}
	d.history = newHistory(served)
	return err
}

func (s *draftSet) reportProgress(format string, arguments ...any) {
	if s.onProgress != nil {
		s.onProgress(fmt.Sprintf(format, arguments...))
	}
}
