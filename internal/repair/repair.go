// Package repair rebuilds log slots that the store lost after it had
// acknowledged them. Their operations are still in the bucket, as uploads.
package repair

import (
	"context"
	"errors"
	"fmt"

	"github.com/veltrane/packlog/internal/layout"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repolog"
	"github.com/veltrane/packlog/internal/reponame"
	"github.com/veltrane/packlog/internal/repostate"
)

var (
	// ErrNotFound reports a name that has no log.
	ErrNotFound = errors.New("repository does not exist")
	// ErrUnrepairable reports that the remaining uploads do not explain the rest of the log.
	ErrUnrepairable = errors.New("cannot rebuild the missing slots")
)

// Plan is the repair of one log.
type Plan struct {
	// Records holds the rebuilt slots, oldest first. It is empty if the log has no gap.
	Records []*repostate.Record

	store objstore.Store
	name  reponame.Name
}

// NewPlan rebuilds the missing slots of the log in memory. It writes nothing.
func NewPlan(ctx context.Context, store objstore.Store, logs *repolog.Client, name reponame.Name) (*Plan, error) {
	plan := &Plan{store: store, name: name}
	missingSlots, head, err := plan.listMissingSlots(ctx)
	if err != nil || len(missingSlots) == 0 {
		return plan, err
	}
	tail, err := loadTail(ctx, logs.Open(name), missingSlots, head)
	if err != nil {
		return nil, err
	}
	plan.Records, err = tail.rebuild()
	return plan, err
}

// listMissingSlots returns the absent slots before head, newest first.
func (p *Plan) listMissingSlots(ctx context.Context) (missingSlots []uint64, head uint64, err error) {
	var oldest uint64
	addGapBefore := func(slot uint64) {
		for missing := oldest; missing > slot+1; missing-- {
			missingSlots = append(missingSlots, missing-1)
		}
		head, oldest = max(head, slot), slot
	}
	for info, err := range objstore.ListAll(ctx, p.store, objstore.ListQuery{Prefix: layout.GetSlotsPrefix(p.name)}) {
		if err != nil {
			return nil, 0, err
		}
		if slot, ok := layout.ParseSlotKey(info.Key); ok {
			addGapBefore(slot)
		}
	}
	if addGapBefore(0); head == 0 {
		return nil, 0, ErrNotFound
	}
	return missingSlots, head, nil
}

// Execute deletes the checkpoints, which may hold the lost slots in another order, and
// then creates the slots. After a crash, a new Plan finds the slots that are still missing.
func (p *Plan) Execute(ctx context.Context) error {
	if len(p.Records) == 0 {
		return nil
	}
	keys := []string{layout.GetLatestKey(p.name)}
	for info, err := range objstore.ListAll(ctx, p.store, objstore.ListQuery{Prefix: layout.GetCheckpointsPrefix(p.name)}) {
		if err != nil {
			return err
		}
		keys = append(keys, info.Key)
	}
	if err := p.store.Delete(ctx, keys...); err != nil {
		return fmt.Errorf("delete checkpoints of %s: %w", p.name, err)
	}
	for _, record := range p.Records {
		if err := p.store.Create(ctx, layout.GetSlotKey(p.name, record.Slot), record.Encode()); err != nil {
			return fmt.Errorf("create slot %d of %s: %w", record.Slot, p.name, err)
		}
	}
	return nil
}
