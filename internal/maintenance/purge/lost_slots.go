package purge

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/parallel"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// The lost keys of a related name may repeat erased slots, or be another tenant's only copy. So an erasure fails until the operator deletes them.

// lostCreations describes the keys under keys.LostRoot.
type lostCreations struct {
	isOwner map[reponame.Name]bool
	// holdersBySource maps the name of a source to the names that have a lost slot with a creation from it.
	holdersBySource map[reponame.Name][]reponame.Name
	// untracedOwners is the result of listUntracedOwners. Each may descend from any name.
	untracedOwners []reponame.Name
}

// scanLostCreations reads every lost slot, because no log may show a dropped fork or its pin. It skips the damaged ones.
func (p *Purger) scanLostCreations(ctx context.Context) (lostCreations, error) {
	files, err := ListLostFiles(ctx, p.Store)
	if err != nil {
		return lostCreations{}, err
	}
	var mutex sync.Mutex
	lost := lostCreations{isOwner: make(map[reponame.Name]bool), holdersBySource: make(map[reponame.Name][]reponame.Name)}
	isIntactSlot := make(map[string]bool)
	err = parallel.ForEach(ctx, parallel.NewPool(maxConcurrentLogReads), files, func(ctx context.Context, file LostFile) error {
		record, err := p.readLostSlot(ctx, file)
		mutex.Lock()
		defer mutex.Unlock()
		lost.isOwner[file.Owner] = true
		if record != nil {
			isIntactSlot[file.Key] = true
			for _, source := range appendSourceNames(nil, record) {
				lost.holdersBySource[source] = append(lost.holdersBySource[source], file.Owner)
			}
		}
		return err
	})
	if err == nil {
		lost.untracedOwners, err = p.listUntracedOwners(ctx, files, isIntactSlot)
	}
	return lost, err
}

// readLostSlot returns nil unless file is an intact slot.
func (p *Purger) readLostSlot(ctx context.Context, file LostFile) (*repostate.SlotRecord, error) {
	slot, isSlot := keys.ParseSlotKey(file.OriginalKey)
	if !isSlot {
		return nil, nil
	}
	frame, err := p.Store.Get(ctx, file.Key, objstore.Range{})
	if err != nil && !errors.Is(err, objstore.ErrNotFound) {
		return nil, fmt.Errorf("read %s: %w", file.Key, err)
	}
	record, _ := repostate.DecodeRecord(frame, slot) // The record is nil after an error.
	return record, nil
}

// checkDescendants fails if one of names, or a name that may descend from one by lost or missing creations, has a lost key.
// It precedes the erasure of the pins that lead to names. The error has every such name, since the deletion of one's keys hides its descendants.
func (l lostCreations) checkDescendants(names []reponame.Name) error {
	isVisited := make(map[reponame.Name]bool)
	for pending := slices.Concat(names, l.untracedOwners); len(pending) > 0; pending = pending[1:] {
		if name := pending[0]; !isVisited[name] {
			isVisited[name], pending = true, append(pending, l.holdersBySource[name]...)
		}
	}
	owners := slices.DeleteFunc(slices.Sorted(maps.Keys(isVisited)), func(name reponame.Name) bool { return !l.isOwner[name] })
	if len(owners) == 0 {
		return nil
	}
	return fmt.Errorf("no log is erased, since %w", newLostSlotsError(owners))
}

// checkLostSlots fails while one of logs has a lost key.
func (p *Purger) checkLostSlots(ctx context.Context, logs []reponame.Name) error {
	if len(logs) == 0 {
		return nil
	}
	files, err := ListLostFiles(ctx, p.Store)
	if index := slices.IndexFunc(files, func(file LostFile) bool { return slices.Contains(logs, file.Owner) }); index >= 0 {
		return fmt.Errorf("its own log is erased, but %w", newLostSlotsError([]reponame.Name{files[index].Owner}))
	}
	return err
}

func newLostSlotsError(owners []reponame.Name) error {
	return fmt.Errorf("recover has saved keys of the names %v, which are related or of unknown origin, that may hold its actors or ref names; "+
		"take from %s what is still needed, delete the keys of those names there, and erase again", owners, keys.LostRoot)
}
