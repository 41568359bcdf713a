package clonepack

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/maintenance/verify"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/process/panicguard"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// All instances together read an offered pack at most once per minCheckPeriod, and at most maxCheckRate bytes per second of it.
const (
	minCheckPeriod = time.Minute
	maxCheckRate   = 8 << 20
)

// startCheck verifies an offered pack in the background, unless it was written or checked in the current period.
// Clients have no fallback for a damaged pack, and do not report it to an instance.
func (s *packSearch) startCheck(pack listedFile) {
	now, period := s.options.Clock.ReadTime(), max(minCheckPeriod, time.Duration(pack.Size/maxCheckRate)*time.Second)
	if now.Sub(pack.ModifiedAt) < period || slices.Contains(s.checkedPackIDs, pack.ID) {
		return
	}
	if _, isRunning := s.runningChecks.LoadOrStore(pack.Key, true); isRunning {
		return
	}
	claim := keys.CloneFile{ExpiresAt: now.Truncate(period).Add(period), ID: pack.ID, Type: keys.CloneCheck}
	s.writes.Go(func() {
		defer s.runningChecks.Delete(pack.Key)
		err := panicguard.Wrap(func() error { return s.checkPack(s.writeContext, s.clone.Repository, pack, claim) })()
		s.logFailure(s.writeContext, "check of a clone pack failed", s.clone, err)
	})
}

// checkPack deletes the tips of a damaged pack, which ends its offers. The pack stays, so a faulty read fails no running download.
func (s *Service) checkPack(ctx context.Context, repo *repository.Repository, pack listedFile, claim keys.CloneFile) error {
	nonce := repo.Log.Runtime.DrawNonce()
	if isClaimed, err := objstore.CreateOrCompare(ctx, s.options.Store, claim.GetKey(repo.Name), nonce[:]); !isClaimed {
		return err
	}
	memory, err := admission.Reserve(ctx, admission.Memory, min(pack.Size, verify.ClonePackReadSize))
	if err != nil {
		return err
	}
	defer memory.Release()
	switch err := verify.CheckClonePack(ctx, repo.Log, pack.ObjectInfo, pack.ID); {
	case errors.Is(err, repostate.ErrDamaged):
		s.options.Logger.WarnContext(ctx, "a damaged clone pack is no longer offered", "repository", repo.Name, "key", pack.Key)
		pack.Type = keys.CloneTips
		return s.options.Store.Delete(ctx, pack.GetKey(repo.Name))
	case errors.Is(err, objstore.ErrNotFound):
		return nil
	default:
		return err
	}
}
