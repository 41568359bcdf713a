package repoimport

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const slotReadConcurrency = 64

// plan holds the ref updates that bring a repository up to date with a source.
type plan struct {
	updates []repostate.RefUpdate
	// configure is the repostate.Push.Configure of the import.
	configure *repostate.Configure
	// retainedIDs is the repostate.Push.RetainedIDs of a batch.
	retainedIDs []object.ID
	// isPushed holds the updated refs whose value does not come from an import.
	isPushed     map[string]bool
	wants, haves []object.ID
}

// planUpdates follows the source, but deletes only the refs that an import has set.
func planUpdates(ctx context.Context, log *repolog.Log, state *repostate.State, source *Source) (*plan, error) {
	refs, err := log.Refs.LoadAllRefs(ctx, state)
	if err != nil {
		return nil, err
	}
	planned, missing := &plan{isPushed: make(map[string]bool)}, maps.Clone(source.refs)
	var outdated []repostate.Ref
	for ref := range refs.All() {
		planned.haves = append(planned.haves, ref.ID)
		delete(missing, ref.Name)
		if id, exists := source.refs[ref.Name]; id != ref.ID && (exists || source.hasAllRefs) {
			outdated = append(outdated, ref)
		}
	}
	isImported, err := findImportedRefs(ctx, log, outdated)
	if err != nil {
		return nil, err
	}
	for index, ref := range outdated {
		if id, exists := source.refs[ref.Name]; exists || isImported[index] {
			if !exists && source.deletionError != nil {
				return nil, fmt.Errorf("the source lacks %s, but %w", ref.Name, source.deletionError)
			}
			planned.isPushed[ref.Name] = !isImported[index]
			planned.addUpdate(repostate.RefUpdate{Name: ref.Name, Old: ref.ID, New: id})
		}
	}
	for _, name := range slices.Sorted(maps.Keys(missing)) {
		planned.addUpdate(repostate.RefUpdate{Name: name, New: missing[name]})
	}
	return planned, nil
}

func (p *plan) addUpdate(update repostate.RefUpdate) {
	p.updates = append(p.updates, update)
	if !update.New.IsZero() {
		p.wants = append(p.wants, update.New)
	}
}

func (p *plan) deletesRef(name string) bool {
	return slices.ContainsFunc(p.updates, func(update repostate.RefUpdate) bool { return update.Name == name && update.New.IsZero() })
}

// findImportedRefs reports for each of refs whether an import made its last update.
func findImportedRefs(ctx context.Context, log *repolog.Log, refs []repostate.Ref) ([]bool, error) {
	indexByName, slots := make(map[string]int), make(map[uint64]bool)
	for index, ref := range refs {
		indexByName[ref.Name], slots[ref.Slot] = index, true
	}
	isImported := make([]bool, len(refs))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(slotReadConcurrency)
	for slot := range slots {
		group.Go(func() error {
			return visitAcceptedUpdates(ctx, log, slot, func(name string, push *repostate.Push) {
				if index, found := indexByName[name]; found && refs[index].Slot == slot {
					isImported[index] = slices.Contains(push.Options, repostate.ImportOption)
				}
			})
		})
	}
	return isImported, group.Wait()
}

func visitAcceptedUpdates(ctx context.Context, log *repolog.Log, slot uint64, visit func(refName string, push *repostate.Push)) error {
	record, err := log.History.ReadRecord(ctx, slot)
	if err != nil {
		return err
	}
	for _, decision := range record.Decisions {
		if push := decision.Operation.Push; push != nil && decision.Verdict.IsAccepted() {
			for _, update := range push.Updates {
				visit(update.Name, push)
			}
		}
	}
	return nil
}
