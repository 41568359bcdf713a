package repoadmin

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/process/parallel"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// listAdmissionTimeout bounds the time for which one page waits for the memory of large states.
const listAdmissionTimeout = 25 * time.Second

// listEntry has no description if its name holds no repository, or is deferred to the next page.
type listEntry struct {
	description *Description
	isDeferred  bool
}

// describePage loads the states of names within the memory budget of ctx. It ends the page before a name that
// is not admitted within listAdmissionTimeout. The first name never waits, so that each page advances the cursor.
func (s *Service) describePage(ctx context.Context, names []reponame.Name, next reponame.Name) (ListPage, error) {
	deadline := time.Now().Add(listAdmissionTimeout)
	var hasTimedOut atomic.Bool
	pool := parallel.NewPool(maxListConcurrency)
	entries, err := parallel.Map(ctx, pool, names, func(ctx context.Context, name reponame.Name) (listEntry, error) {
		ctx = admission.WithRepository(ctx, string(names[0])) // A queue per name would outnumber those of other requests.
		if name == names[0] {
			defer s.openRepository(name).Account.AdmitWrite(ctx)()
			return s.loadListEntry(ctx, name)
		}
		if hasTimedOut.Load() {
			return listEntry{isDeferred: true}, nil
		}
		waitContext, cancel := context.WithDeadline(ctx, deadline)
		defer cancel()
		release, err := s.openRepository(name).Account.AdmitRead(waitContext)
		if errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
			hasTimedOut.Store(true)
			return listEntry{isDeferred: true}, nil
		} else if err != nil {
			return listEntry{}, err
		}
		defer release()
		return s.loadListEntry(ctx, name)
	})
	if err != nil {
		return ListPage{}, err
	}
	page := ListPage{Repositories: []*Description{}, Next: next}
	for index, entry := range entries {
		if entry.isDeferred {
			page.Next = names[index-1]
			break
		}
		if entry.description != nil {
			page.Repositories = append(page.Repositories, entry.description)
		}
	}
	return page, nil
}

func (s *Service) loadListEntry(ctx context.Context, name reponame.Name) (listEntry, error) {
	description, err := s.describeListedName(ctx, name)
	if errors.Is(err, repostate.ErrDamaged) || errors.Is(err, repostate.ErrUnknownVersion) {
		description, err = &Description{Name: name, Status: statusUnreadable, ProtectedRefs: []string{}}, nil
	}
	return listEntry{description: description}, err
}
