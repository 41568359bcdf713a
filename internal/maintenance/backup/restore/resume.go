package restore

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/veltrane/packlog/internal/maintenance/backup/archive"
	"github.com/veltrane/packlog/internal/maintenance/backup/transfer"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// getActorPrefix returns the start of the Operation.Actor of a restore, which the slot of the restored state follows.
func (i *importer) getActorPrefix() string { return fmt.Sprintf("backup:%s@", i.options.Name) }

// findRestoredSlot returns the slot from which a restore of the same name has created the repository of state, or 0.
func (i *importer) findRestoredSlot(ctx context.Context, state *repostate.State) (uint64, error) {
	record, err := i.options.Target.Log.History.ReadRecord(ctx, state.CreatedSlot)
	if err != nil {
		return 0, err
	}
	for _, decision := range record.Decisions {
		digits, isRestore := strings.CutPrefix(decision.Operation.Actor, i.getActorPrefix())
		if slot, err := strconv.ParseUint(digits, 10, 64); isRestore && err == nil && decision.Verdict.IsAccepted() && decision.Operation.Create != nil {
			return slot, nil
		}
	}
	return 0, nil
}

// selectContent returns what Options.SnapshotNumber selects. By default that is the snapshot
// of an earlier call that was interrupted, although the newest one is another by now.
func (i *importer) selectContent(ctx context.Context) (*content, error) {
	selected, selectionErr := loadContent(ctx, i.backup, i.options.SnapshotNumber, i.options.Name)
	if i.options.SnapshotNumber != 0 {
		return selected, selectionErr
	}
	state, err := i.options.Target.Log.ReadState(ctx, repolog.Fresh)
	var slot uint64
	if err == nil && state.Exists() {
		slot, err = i.findRestoredSlot(ctx, state)
	}
	if err != nil || slot == 0 || selectionErr == nil && selected.state.Slot == slot {
		return selected, selectionErr // runSteps reads the target again.
	}
	earlier, err := i.findContentAt(ctx, slot)
	if err != nil {
		return nil, err
	} else if earlier == nil {
		return selected, selectionErr
	}
	missing, _, err := i.listMissingLFSObjects(ctx, earlier, state)
	if err != nil {
		return nil, err
	}
	// If the newest snapshot has the target itself with the restored refs, it is no newer version to restore.
	hasTarget := selectionErr == nil && i.options.Name == i.options.Target.Name && selected.state.CreatedSlot == state.CreatedSlot
	if hasTarget && earlier.hasRefs(selected.state.MustViewRefs().All()) || len(slices.DeleteFunc(missing, earlier.lacksBlob)) > 0 {
		return earlier, nil
	}
	return selected, selectionErr
}

// findContentAt returns the repository from the newest snapshot that has it at slot, or nil.
func (i *importer) findContentAt(ctx context.Context, slot uint64) (*content, error) {
	versions, err := i.backup.ListVersions(ctx, i.options.Name)
	if err != nil {
		return nil, err
	}
	versions = slices.DeleteFunc(versions, func(version archive.Version) bool { return version.Slot != slot })
	for _, version := range slices.Backward(versions) {
		if found, err := loadContent(ctx, i.backup, version.SnapshotNumber, i.options.Name); !transfer.IsLost(err) {
			return found, err
		}
	}
	return nil, nil
}
