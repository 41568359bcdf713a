package repair

import (
	"context"
	"maps"
	"slices"

	"github.com/veltrane/packlog/internal/maintenance/verify"
	"github.com/veltrane/packlog/internal/repository/repolog"
)

// preservesState reports whether the stored log, with its one rebuilt slot, yields the later checkpoints byte for byte. Instances then need
// no replay. With several Records, the states between them may have changed. See journal/bug-repair-stalls-pushes-for-full-replay.md.
func (p *Plan) preservesState(ctx context.Context) bool {
	if len(p.Records) != 1 || p.ReplacesSlot() {
		return false
	}
	coversRecord := func(slot uint64) bool { return slot > p.Records[0].Slot+repolog.MaxDetachedSlotCount }
	if !slices.ContainsFunc(slices.Collect(maps.Keys(p.stored.checkpoints)), coversRecord) {
		return false
	}
	logs := repolog.NewClient(p.store, repolog.Options{})
	defer logs.Close()
	invalidKeys, err := verify.ListInvalidCheckpoints(ctx, p.name, verify.Options{Store: p.store, Logs: logs})
	return err == nil && len(invalidKeys) == 0
}
