package repoadmin

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/refname"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// maxProtectedCount limits the protected patterns, against which every forced update is matched.
const maxProtectedCount = 1000

// CreateOptions holds the settings of a new repository. Names follow refname.Qualify.
type CreateOptions struct {
	// DefaultBranch, if empty, is chosen by the first push.
	DefaultBranch string
	Format        object.Format
}

// Create makes an empty repository.
func (s *Service) Create(ctx context.Context, actor string, name reponame.Name, options CreateOptions) (*Description, error) {
	head := refname.Qualify(options.DefaultBranch)
	if err := cmp.Or(checkNamesAreNotHead(name, options.DefaultBranch), s.checkNameLengths(name, head)); err != nil {
		return nil, err
	}
	settings := repostate.Settings{Format: options.Format, Head: head, HeadIsExplicit: head != ""}
	repo, err := s.observeName(ctx, name)
	if err != nil {
		return nil, err
	}
	state, err := s.commitCreationRequest(ctx, repo, repostate.Operation{Actor: actor, Create: &repostate.Create{Settings: settings}})
	return s.describeWrite(ctx, actor, name, state, err)
}

// Changes holds the settings to change. Names and patterns follow refname.Qualify.
type Changes struct {
	DefaultBranch      string
	Protect, Unprotect []string
	// MissingLFSObjects is "reject", "allow" or empty.
	MissingLFSObjects string
	RefRules          []repostate.RefRule
}

// Configure applies changes atomically.
func (s *Service) Configure(ctx context.Context, actor string, name reponame.Name, changes Changes) (*Description, error) {
	if err := checkNamesAreNotHead(name, append([]string{changes.DefaultBranch}, changes.Protect...)...); err != nil {
		return nil, err
	}
	missingLFSPolicy, err := parseMissingLFSPolicy(name, changes.MissingLFSObjects)
	if err != nil {
		return nil, err
	}
	configure := &repostate.Configure{
		MissingLFSObjects: missingLFSPolicy,
		Head:              refname.Qualify(changes.DefaultBranch), Protect: qualifyRefs(changes.Protect), Unprotect: qualifyRefs(changes.Unprotect),
	}
	names := slices.Concat([]string{configure.Head}, configure.Protect, configure.Unprotect)
	for _, rule := range changes.RefRules {
		if err := checkNamesAreNotHead(name, rule.Pattern); err != nil {
			return nil, err
		}
		if seconds := rule.ExpireAfterSeconds; seconds != 0 && seconds < minExpirySeconds && !s.AllowsShortExpiry {
			return nil, newRejection(name, repostate.Invalid, "refs cannot expire after %d seconds: expected %d seconds to 100 years", seconds, minExpirySeconds)
		}
		rule.Pattern = refname.Qualify(rule.Pattern)
		configure.RefRules, names = append(configure.RefRules, rule), append(names, rule.Pattern)
	}
	if err := cmp.Or(s.checkNameLengths(name, names...), CheckVerdict(name, repostate.CheckRefRules(configure.RefRules))); err != nil {
		return nil, err
	}
	repo, err := s.observeRepository(ctx, name)
	if err != nil {
		return nil, err
	}
	state := repo.state
	isEmpty := configure.Head == "" && missingLFSPolicy == nil && len(configure.Protect)+len(configure.Unprotect)+len(configure.RefRules) == 0
	if err := CheckExistence(ctx, repo.Repository, state); err != nil || isEmpty {
		return s.describeWrite(ctx, actor, name, state, err)
	}
	if max(len(configure.Protect), len(configure.Unprotect)) > maxProtectedCount || countProtectedAfter(state, configure) > max(maxProtectedCount, len(state.Protected)) {
		return s.describeWrite(ctx, actor, name, nil, newRejection(name, repostate.Invalid, "count of protected patterns exceeds the limit of %d", maxProtectedCount))
	}
	state, err = s.commitRequest(ctx, repo, repostate.Operation{Actor: actor, Configure: configure})
	return s.describeWrite(ctx, actor, name, state, err)
}

func countProtectedAfter(state *repostate.State, configure *repostate.Configure) int {
	decision := repostate.Decision{Operation: &repostate.Operation{Configure: configure}}
	settingsOnly := repostate.State{Metadata: repostate.Metadata{Settings: state.Settings}}
	return len(settingsOnly.Apply(&repostate.SlotRecord{Slot: 1, Decisions: repostate.DecisionList{decision}}).Protected)
}

// Deletion identifies the deletion of a repository.
type Deletion struct {
	Name reponame.Name `json:"name"`
	Slot uint64        `json:"slot"`
}

// Delete deletes a repository, which stays restorable for the retention period.
// On the old name of a renamed repository it removes only the redirect.
func (s *Service) Delete(ctx context.Context, actor string, name reponame.Name) (*Deletion, error) {
	repo, err := s.observeRepository(ctx, name)
	if err == nil {
		err = s.finishIncomingRename(ctx, repo)
	}
	if err != nil {
		return nil, err
	}
	state, err := s.commitRequest(ctx, repo, repostate.Operation{Actor: actor, Delete: &repostate.Delete{}})
	if err != nil {
		result, err := s.ConfirmRejection(ctx, actor, name, nil, err)
		if err != nil {
			return nil, err
		}
		state = result.State
	}
	fenceErr := s.ingester.FenceWithdrawnSources(ctx, repo.Repository, repo.state, nil)
	// During a pause, collection may have deleted the upload that leads sweeps to
	// the repository. A failure here does not undo the deletion, so it is not reported.
	_ = s.store.Put(ctx, keys.GetDueKey(time.Now().Add(time.Minute), name, s.openRepository(name).Log.Runtime.DrawNonce()), objstore.NewBody(nil))
	if fenceErr != nil {
		return nil, fenceErr
	}
	return &Deletion{Name: name, Slot: state.DeletedSlot}, nil
}

func (s *Service) checkNameLengths(name reponame.Name, refNames ...string) error {
	limit := s.ingester.GetLimits().MaxRefNameLength
	if slices.ContainsFunc(refNames, func(refName string) bool { return len(refName) > limit }) {
		return newRejection(name, repostate.Invalid, "ref name length exceeds the limit of %d bytes", limit)
	}
	return nil
}

// checkNamesAreNotHead keeps "HEAD" from selecting the branch refs/heads/HEAD in place of the default branch.
func checkNamesAreNotHead(name reponame.Name, shortNames ...string) error {
	if slices.Contains(shortNames, "HEAD") {
		return newRejection(name, repostate.Invalid, `invalid ref "HEAD": expected the name of a branch`)
	}
	return nil
}

func qualifyRefs(names []string) []string {
	var qualified []string
	for _, name := range names {
		qualified = append(qualified, refname.Qualify(name))
	}
	return qualified
}
