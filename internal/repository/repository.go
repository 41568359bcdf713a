// Package repository joins a repository's log and objects, and keeps the
// recently used repositories of a process in memory.
package repository

import (
	"cmp"
	"context"
	"sync/atomic"
	"weak"

	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/packlist"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// Estimates of the heap bytes that an open repository needs.
const (
	bytesPerRepository = 2 << 10
	bytesPerLFSObject  = 160
	bytesPerRemovedOID = 8
	bytesPerID         = 33
	bytesPerPack       = 900
)

// Repository is a name in the bucket, which need not hold a repository yet.
// It stays usable after the Manager has evicted it.
type Repository struct {
	Name        reponame.Name
	Log         *repolog.Log
	Committer   *commit.Committer
	Account     StateAccount
	NameHistory NameHistory
	PackMerges  PackMergeWaiter
	Tip         TipLoader
	Heads       HeadTimeline
	// FeedSemaphore admits one of the large pages of events to the queue for memory.
	FeedSemaphore chan struct{}

	objects *odb.Cache
	// openOther is Manager.Open.
	openOther    func(reponame.Name) *Repository
	knownCommits atomic.Pointer[knownCommits]
	// knownBase is nil until a push has used an optimized pack.
	knownBase      atomic.Pointer[basePack]
	inheritedHeads inheritedHeadsCache
	// admissionHook is Options.AdmissionHook.
	admissionHook AdmissionHook
	// onUnreadableInheritedPack and finishRename are those of Options.
	onUnreadableInheritedPack func(reponame.Name, string)
	finishRename              func(context.Context, Rename) error
	renameSemaphore           chan struct{}
}

// OpenObjects returns the objects of state, which must come from r.Log. It sends no request.
func (r *Repository) OpenObjects(state *repostate.State) *odb.View {
	uploads := r.Log.RecentPushes.GetUploads(state)
	objects := r.objects.OpenPreferringView(state, r.newRefreshFunc(state), packlist.Preference{IsBusy: uploads.IsWarm()})
	if !objects.GetReader().Packs.IsQuiet() {
		objects.GetReader().Locator.Pushes = uploads
	}
	return objects
}

// newRefreshFunc returns the function that finds the replacements of the packs of opened, also after a rename.
// It never returns the state of another repository that has taken the name.
func (r *Repository) newRefreshFunc(opened *repostate.State) odb.RefreshFunc {
	createdSlot, format, existed := opened.CreatedSlot, opened.Format, opened.Exists()
	// A cached pack plan holds the function, and must not keep the state of an evicted repository in memory.
	original, name, open := weak.Make(r), r.Name, r.openOther
	return func(ctx context.Context) (*repostate.State, error) {
		r := original.Value()
		if r == nil {
			r = open(name)
		}
		state, err := r.readFreshState(ctx)
		if err != nil || !existed || state.Exists() && state.CreatedSlot == createdSlot {
			return state, err
		}
		successor, err := r.LocateRepository(ctx, state, createdSlot)
		return cmp.Or(successor.State, &repostate.State{Metadata: repostate.Metadata{Settings: repostate.Settings{Format: format}}}), err
	}
}

func (r *Repository) readFreshState(ctx context.Context) (*repostate.State, error) {
	return r.Log.ReadState(ctx, repolog.Fresh)
}

func (r *Repository) estimateSize() int64 {
	state := r.Log.NewCursor().State
	size := estimateTableSize(state) + r.Log.EstimateAuxiliarySize()
	if known := r.knownCommits.Load(); known != nil {
		size += int64(cap(known.ids) * bytesPerID)
	}
	return size + r.Log.RecentPushes.GetMemorySize() + r.Heads.GetMemorySize() + int64(bytesPerRepository+len(state.Packs)*bytesPerPack)
}
