package repoadmin

import (
	"context"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/git/refname"
	"github.com/veltrane/packlog/internal/maintenance/buildqueue"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/attachment"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// statusUnreadable describes a name whose log is damaged or has a newer format. Its other fields are zero.
const statusUnreadable = "unreadable"

// Description is a repository, as the JSON API and the command line show it.
type Description struct {
	Name reponame.Name `json:"name"`
	// Status is "active", or "frozen" while a rename to RenameTarget is unfinished. In a list it may be "importing" or statusUnreadable.
	Status        string              `json:"status"`
	DefaultBranch string              `json:"default_branch"`
	ObjectFormat  string              `json:"object_format"`
	ProtectedRefs []string            `json:"protected_refs"`
	RefRules      []repostate.RefRule `json:"ref_rules,omitempty"`
	// MissingLFSObjects is "allow", or empty for the default.
	MissingLFSObjects string `json:"missing_lfs_objects,omitempty"`
	RefCount          int    `json:"ref_count"`
	PackCount         int    `json:"pack_count"`
	// UnoptimizedSize is the part of Size that awaits a repack.
	UnoptimizedSize int64 `json:"unoptimized_size"`
	// UnpromotedUpdates is set while promotions take the place of repacks, and UnoptimizedSize therefore grows.
	UnpromotedUpdates *int          `json:"unpromoted_updates,omitempty"`
	Size              int64         `json:"size"`
	Slot              uint64        `json:"slot"`
	CreatedAt         time.Time     `json:"created_at"`
	ForkedFrom        reponame.Name `json:"forked_from,omitempty"`
	RenamedFrom       reponame.Name `json:"renamed_from,omitempty"`
	RenameTarget      reponame.Name `json:"rename_target,omitempty"`
	Usage
}

// Describe returns the repository name. Like a list, it shows the source of a rename whose target is lost as frozen.
func (s *Service) Describe(ctx context.Context, name reponame.Name) (*Description, error) {
	repo, err := s.observeFinalState(ctx, name)
	if err != nil {
		return nil, err
	}
	if repo.state.Status == repostate.Redirected {
		if description, err := s.describeListedName(ctx, name); err != nil || description != nil {
			return description, err
		}
	}
	return describeResult(name, repo.state, CheckExistence(ctx, repo.Repository, repo.state))
}

// observeFinalState is observeRepository for a read, which must not show a slot that the store then overwrites.
func (s *Service) observeFinalState(ctx context.Context, name reponame.Name) (observedRepository, error) {
	repo, err := s.observeRepository(ctx, name)
	if err != nil {
		return repo, err
	}
	return repo, repo.Log.Verdicts.AwaitFinalSlot(ctx, repo.state.Slot, repo.state.Stamp)
}

// describeListedName returns the repository that name holds, or nil. It writes nothing, so
// the source of a rename whose target is lost appears as frozen.
func (s *Service) describeListedName(ctx context.Context, name reponame.Name) (*Description, error) {
	repo, err := s.observeFinalState(ctx, name)
	if err != nil {
		return nil, err
	}
	if repo.state.Status == repostate.Redirected {
		ended := repository.GetRename(name, repo.state)
		if isLost, err := ended.IsTargetLost(ctx, repo.state, s.openRepository(ended.Target).Log); !isLost {
			return nil, err
		}
		pin, _ := ended.FindPin(repo.state)
		pinned, err := repo.LoadStateAtSequence(ctx, pin.Slot, pin.ID)
		return describeResult(name, pinned, err)
	}
	if successor, err := repo.FindSuccessor(ctx, repo.state); err != nil || successor.Repository != nil || !repo.state.Exists() {
		return nil, err
	}
	return describeResult(name, repo.state, nil)
}

// describeResult passes err on, or describes state.
func describeResult(name reponame.Name, state *repostate.State, err error) (*Description, error) {
	if err != nil {
		return nil, err
	}
	description := &Description{
		Name:            name,
		Status:          state.Status.String(),
		DefaultBranch:   refname.ShortenBranch(state.Head),
		ObjectFormat:    state.Format.String(),
		ProtectedRefs:   append([]string{}, state.Protected...),
		RefRules:        state.RefRules,
		RefCount:        state.Refs.Len(),
		PackCount:       state.CountPacks(),
		UnoptimizedSize: odb.SumUnoptimizedSizes(state),
		Slot:            state.Slot,
		CreatedAt:       state.CreatedAt.ToTime(),
		ForkedFrom:      state.ForkedFrom,
		RenamedFrom:     state.RenamedFrom,
		RenameTarget:    state.RenameTarget,
		Usage:           measureUsage(state),
	}
	if description.UnoptimizedSize > buildqueue.MaxSegmentSize && isLastSegmentPromoted(state) {
		description.UnpromotedUpdates = new(state.CountUnpromotedUpdates())
	}
	if state.IsImporting {
		description.Status = "importing"
	}
	if state.MissingLFSObjects == repostate.AllowMissingLFS {
		description.MissingLFSObjects = state.MissingLFSObjects.String()
	}
	for _, pack := range state.Packs {
		description.Size += attachment.GetStoredSize(pack)
	}
	return description, nil
}

func isLastSegmentPromoted(state *repostate.State) bool {
	for _, pack := range slices.Backward(state.Packs) {
		if odb.IsOptimized(pack) {
			return pack.IsPromoted
		}
	}
	return false
}
