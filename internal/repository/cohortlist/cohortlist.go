// Package cohortlist reads and copies the member lists of cohorts. Each list is stored twice: in the slot of its seal, and under
// keys.CohortsRoot. The log is complete without the copies, and a checkpoint with the copies needs no earlier slot.
package cohortlist

import (
	"context"
	"errors"
	"fmt"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// GetCopyKey returns the key of the copy of the member list of cohort.
func GetCopyKey(cohort *repostate.Cohort) string {
	return keys.GetCohortKey(cohort.Repository, cohort.Slot, cohort.Digest)
}

// ReadMembers returns the members of cohort as its seal listed them. It fails with repostate.ErrDamaged if both the slot and the copy are lost.
func ReadMembers(ctx context.Context, store objstore.Store, cohort *repostate.Cohort) ([]*repostate.Pack, error) {
	members, slotErr := readSlot(ctx, store, cohort)
	if slotErr == nil {
		return members, nil
	}
	members, copyErr := ReadCopy(ctx, store, cohort)
	if copyErr == nil {
		return members, nil
	}
	for _, err := range []error{slotErr, copyErr} {
		if !errors.Is(err, objstore.ErrNotFound) && !errors.Is(err, repostate.ErrDamaged) {
			return nil, fmt.Errorf("read the packs that slot %d of %s has sealed: %w", cohort.Slot, cohort.Repository, err)
		}
	}
	return nil, fmt.Errorf("%w: slot %d of %s, which lists %d packs, and the copy of that list are lost (run 'packlog repair')",
		repostate.ErrDamaged, cohort.Slot, cohort.Repository, cohort.PackCount)
}

func readSlot(ctx context.Context, store objstore.Store, cohort *repostate.Cohort) ([]*repostate.Pack, error) {
	data, err := store.Get(ctx, keys.GetSlotKey(cohort.Repository, cohort.Slot), objstore.Range{})
	if err != nil {
		return nil, err
	}
	record, err := repostate.DecodeRecord(data, cohort.Slot)
	if err != nil {
		return nil, err
	}
	if members := cohort.FindMembers(record); members != nil {
		return members, nil
	}
	return nil, repostate.ErrDamaged
}

// ReadCopy is ReadMembers from the copy alone. It fails with objstore.ErrNotFound or repostate.ErrDamaged if that is lost.
func ReadCopy(ctx context.Context, store objstore.Store, cohort *repostate.Cohort) ([]*repostate.Pack, error) {
	data, err := store.Get(ctx, GetCopyKey(cohort), objstore.Range{})
	if err != nil {
		return nil, err
	}
	return cohort.DecodeMembers(data)
}

// StoreCopy copies the member list of cohort from its slot. It stores nothing if checkBeforeEnd, which precedes the last byte, fails.
func StoreCopy(ctx context.Context, store objstore.Store, cohort *repostate.Cohort, checkBeforeEnd func() error) error {
	members, err := ReadMembers(ctx, store, cohort)
	if err != nil {
		return err
	}
	return objstore.PutShared(ctx, store, GetCopyKey(cohort), objstore.NewCheckedBody(objstore.NewBody(repostate.EncodeMembers(members)), checkBeforeEnd))
}
