package clonepack

import (
	"context"
	"encoding/hex"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/packgen"
	"github.com/veltrane/packlog/internal/repository/repolog"
)

// minTipAge keeps work in progress out of a pack, which is useless once one of its branches is deleted or rewritten.
const minTipAge = 24 * time.Hour

// maxWindowSize is the disk space for a pack that exceeds the spool. The retry of a part may lag behind the other parts by that much.
const maxWindowSize = 4 << 30

// writePack stores the stable part of the history that clone asks for.
func (s *Service) writePack(ctx context.Context, clone Clone) error {
	diskSize := clone.getRepositorySize()
	if maxDiskSize := admission.GetMaxAmount(ctx, admission.Disk); diskSize > maxDiskSize {
		diskSize = min(maxDiskSize/2, maxWindowSize) // Pushes cannot revoke it.
	}
	disk, err := admission.Reserve(ctx, admission.Disk, diskSize)
	if err != nil {
		return err
	}
	defer disk.Release()
	var memory admission.Reservation
	defer memory.Release()
	if err := memory.Reserve(ctx, clone.Repository.EstimateReadMemory(), admission.None); err != nil {
		return err
	}
	objects := clone.openObjects()
	tips, err := chooseTips(ctx, objects, clone, s.options.Clock.ReadTime())
	if err != nil || clone.State.HasCondemnedPacks() {
		return err
	}
	if isSuitable, err := clone.acceptsPackOf(ctx, tips, clone.State.Slot); !isSuitable {
		return err
	}
	plan, err := clone.planPack(ctx, objects, tips)
	if err != nil {
		return err
	}
	if err := memory.Reserve(ctx, plan.GetMemorySize()+plan.EstimateWriteMemory(), admission.None); err != nil {
		return err
	}
	if diskSize < clone.getRepositorySize() {
		content, err := newRegeneratedPack(ctx, plan.Write, s.options.SpoolDirectory, diskSize)
		if err != nil {
			return err
		}
		defer content.Close()
		return s.publishPack(ctx, clone, tips, io.NewSectionReader(content, 0, content.size))
	}
	spool := pack.NewSpool(s.options.SpoolDirectory)
	defer spool.Close()
	if err := plan.Write(ctx, spool); err != nil {
		return err
	}
	return s.publishPack(ctx, clone, tips, spool.NewReader())
}

// chooseTips returns those of the clone's commits that are the default branch or older than minTipAge.
// For a shallow clone it returns the default branch.
func chooseTips(ctx context.Context, objects *odb.View, clone Clone, now time.Time) ([]object.ID, error) {
	if head := clone.State.GetHeadID(); clone.IsShallow {
		return slices.DeleteFunc([]object.ID{head}, object.ID.IsZero), nil
	}
	chains, err := objects.ReadCommits(ctx, clone.Commits, 0)
	if err != nil {
		return nil, err
	}
	var tips []object.ID
	for index, id := range clone.Commits {
		if id == clone.State.GetHeadID() || chains[index][0].Time < now.Add(-minTipAge).Unix() {
			tips = append(tips, id)
		}
	}
	return tips, nil
}

func (s Scope) planPack(ctx context.Context, objects *odb.View, tips []object.ID) (plan *packgen.Plan, err error) {
	err = objects.Retry(ctx, func() error {
		members, err := s.FindObjects(ctx, objects, tips)
		if err == nil && s.OmitsBlobs {
			_, err = s.removeOmittedObjects(ctx, members)
		}
		if err == nil && s.IsShallow {
			err = members.RemoveDuplicates(ctx)
		}
		if err == nil {
			plan, err = packgen.PlanPack(ctx, members, packgen.Options{OffsetDeltas: true})
		}
		return err
	})
	return plan, err
}

// publishPack stores content and then its tips. A purge or a deletion since clone.State may have
// removed its objects, so it checks for one before its first and its last byte, and again afterwards.
func (s *Service) publishPack(ctx context.Context, clone Clone, tips []object.ID, content *io.SectionReader) error {
	checksum := make([]byte, clone.State.Format.Size())
	if _, err := content.ReadAt(checksum, content.Size()-int64(len(checksum))); err != nil {
		return err
	}
	file := keys.CloneFile{ExpiresAt: s.options.Clock.ReadTime().Add(PackLifetime), ID: hex.EncodeToString(checksum), Type: keys.CloneContent}
	file.Scope, file.Slot = clone.getName(), clone.State.Slot
	key := file.GetKey(clone.Repository.Name)
	if isCurrent, err := clone.isCurrent(ctx); !isCurrent {
		return err
	}
	if err := job.PutUnlessOutdated(ctx, s.options.Store, clone.Repository, clone.State.Slot, key, content); err != nil {
		return job.IgnoreSuperseded(err)
	}
	if isCurrent, err := clone.isCurrent(ctx); !isCurrent {
		return errors.Join(err, s.options.Store.Delete(ctx, key))
	}
	return s.storeTips(ctx, clone.Repository.Name, file, tips)
}

// isCurrent reports whether the repository still has every object of c.State.
func (c Clone) isCurrent(ctx context.Context) (bool, error) {
	state, err := c.Repository.Log.ReadState(ctx, repolog.Fresh)
	return err == nil && state.ValidationFloor <= c.State.Slot, err
}
