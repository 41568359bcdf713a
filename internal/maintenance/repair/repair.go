// Package repair rebuilds log slots that the store lost after it had
// acknowledged them. Their operations are still in the bucket, as uploads,
// but their order is not. See journal/repair.md.
package repair

import (
	"context"
	"errors"
	"fmt"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// ErrUnrepairable reports that the remaining uploads do not explain the rest of the log.
var ErrUnrepairable = errors.New("cannot rebuild the missing slots")

// Plan is the repair of one log.
type Plan struct {
	// Records holds the rebuilt slots, oldest first. It is empty if the log has no gap.
	Records []*repostate.Record
	// Ambiguous holds the operations that Records rejects, although the lost slots may have accepted them.
	Ambiguous []repostate.UploadID

	store objstore.Store
	name  reponame.Name
	// checkpointKeys holds the keys that Execute deletes.
	checkpointKeys []string
}

// NewPlan rebuilds the missing slots of the log in memory. Where the bucket does not show which of several conflicting
// pushes was accepted, it chooses one whose new value starts with an element of preferredIDs, or else the oldest.
func NewPlan(ctx context.Context, store objstore.Store, logs *repolog.Client, name reponame.Name, preferredIDs []string) (*Plan, error) {
	stored, err := readInventory(ctx, store, logs.Open(name), name)
	if err != nil {
		return nil, err
	}
	plan := &Plan{store: store, name: name, checkpointKeys: stored.checkpointKeys}
	if len(stored.missingSlots) == 0 {
		return plan, nil
	}
	tail, err := loadTail(ctx, logs, name, stored)
	if err != nil {
		return nil, err
	}
	search := newSearch(tail, preferredIDs)
	if err := search.removeContradictions(ctx); err != nil {
		return nil, err
	}
	if search.best.contradictionCount > 0 {
		return nil, fmt.Errorf("%w %v of %s: the uploads that remain do not explain the later slots, checkpoints and forks; nothing was changed",
			ErrUnrepairable, stored.missingSlots, name)
	}
	plan.Records, plan.Ambiguous = search.best.rebuilt, search.listAmbiguousUploads()
	return plan, nil
}

// Execute deletes the tail, creates the slots, and then deletes the checkpoints. Both may hold the lost slots in another order.
// After a crash the checkpoints still hide the same gaps, and a new Plan finds the slots that are still missing.
func (p *Plan) Execute(ctx context.Context) error {
	if len(p.Records) == 0 {
		return nil
	}
	if err := p.store.Delete(ctx, keys.GetTailKey(p.name)); err != nil {
		return fmt.Errorf("delete the tail of %s: %w", p.name, err)
	}
	for _, record := range p.Records {
		if err := p.store.Create(ctx, keys.GetSlotKey(p.name, record.Slot), record.Encode()); err != nil {
			return fmt.Errorf("create slot %d of %s: %w", record.Slot, p.name, err)
		}
	}
	if err := p.store.Delete(ctx, append(p.checkpointKeys, keys.GetLatestKey(p.name))...); err != nil {
		return fmt.Errorf("delete checkpoints of %s: %w", p.name, err)
	}
	return nil
}
