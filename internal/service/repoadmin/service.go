// Package repoadmin creates, forks, renames, configures, deletes, restores and
// lists repositories. Every change is an operation in a repository's log.
package repoadmin

import (
	"context"
	"errors"
	"fmt"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
)

// minExpirySeconds is the shortest lifetime of a ref in an expiry rule.
const minExpirySeconds = 60

// Service administers repositories. It checks no permission, and is safe for concurrent use.
type Service struct {
	// AllowsShortExpiry lifts minExpirySeconds, for tests. It must be set before the first call.
	AllowsShortExpiry bool

	store          objstore.Store
	clock          *objstore.Clock
	openRepository func(reponame.Name) *repository.Repository
	ingester       *ingest.Service
	// request describes the write that the Service is for. Its Actor is unused.
	request commit.Request
}

// WithRequest returns a Service for one write. A stated slot is one of the
// repository that the call names first, which is the source of a fork or rename.
func (s *Service) WithRequest(request commit.Request) *Service {
	service := *s
	service.request = request
	return &service
}

// NewService returns a Service for the repositories in store.
func NewService(store objstore.Store, clock *objstore.Clock, openRepository func(reponame.Name) *repository.Repository, ingester *ingest.Service) *Service {
	return &Service{store: store, clock: clock, openRepository: openRepository, ingester: ingester}
}

// RejectionError is a final refusal, after which nothing has changed.
type RejectionError struct {
	Repository reponame.Name
	Verdict    repostate.Verdict
}

func (e *RejectionError) Error() string {
	if e.Verdict.Ref != "" {
		return fmt.Sprintf("%s: %s: %s", e.Repository, e.Verdict.Ref, e.Verdict.Message)
	}
	return fmt.Sprintf("%s: %s", e.Repository, e.Verdict.Message)
}

func newRejection(name reponame.Name, code repostate.VerdictCode, format string, arguments ...any) error {
	return &RejectionError{Repository: name, Verdict: repostate.Verdict{Code: code, Message: fmt.Sprintf(format, arguments...)}}
}

// CheckVerdict returns a *RejectionError unless verdict accepts an operation on the repository name.
func CheckVerdict(name reponame.Name, verdict repostate.Verdict) error {
	if verdict.IsAccepted() {
		return nil
	}
	return &RejectionError{Repository: name, Verdict: verdict}
}

// CheckExistence is Repository.CheckExistence, with a *RejectionError of the code NotFound or Renamed.
func CheckExistence(ctx context.Context, repo *repository.Repository, state *repostate.State) error {
	err := repo.CheckExistence(ctx, state)
	if target, isRenamed := repository.GetRenameTarget(err); isRenamed {
		return newRejection(repo.Name, repostate.Renamed, "repository was renamed to %s", target)
	}
	if errors.Is(err, repository.ErrNotFound) {
		return newRejection(repo.Name, repostate.NotFound, "repository does not exist")
	}
	return err
}

// LoadExisting returns the fresh state of repo, and the error of CheckExistence.
func LoadExisting(ctx context.Context, repo *repository.Repository) (*repostate.State, error) {
	state, err := repo.Log.ReadState(ctx, repolog.Fresh)
	if err != nil {
		return nil, err
	}
	return state, CheckExistence(ctx, repo, state)
}

func isRejection(err error) bool {
	_, found := errors.AsType[*RejectionError](err)
	return found
}

func hasCode(err error, code repostate.VerdictCode) bool {
	rejection, found := errors.AsType[*RejectionError](err)
	return found && rejection.Verdict.Code == code
}
