package auth

import (
	"context"
	"fmt"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/transport/auth/revocation"
)

// MaxTimeAfterExpiry is how long a request may continue after its credential has expired.
// Without a limit, a slow request would outlast the revocation entry of its token.
const MaxTimeAfterExpiry = time.Hour

// AccessCheckInterval separates the calls of StartCheck while a request waits for its client.
const AccessCheckInterval = time.Second

// Revocations checks grants against the bucket's revocation list. A nil
// *Revocations revokes nothing. It is safe for concurrent use.
type Revocations struct {
	cache *revocation.Cache
	clock *objstore.Clock
}

// NewRevocations returns the Revocations of store. It sends no request.
func NewRevocations(store objstore.Store, clock *objstore.Clock) *Revocations {
	return &Revocations{cache: revocation.NewCache(store), clock: clock}
}

// LoadRevocations reads the current list from store.
func LoadRevocations(ctx context.Context, store objstore.Store, clock *objstore.Clock) (*Revocations, error) {
	revocations := NewRevocations(store, clock)
	return revocations, revocations.LoadList(ctx)
}

// LoadList reads the list unless a recent one is cached.
func (r *Revocations) LoadList(ctx context.Context) error {
	_, err := r.cache.LoadRecentList(ctx)
	return err
}

// GetCache returns the cached list, which also distributes the settings of namespaces.
func (r *Revocations) GetCache() *revocation.Cache { return r.cache }

// ReadTime returns the time by which credentials expire. If that differs from the system's, it also
// starts any read that is due: a refused credential causes no other request that could correct a wrong sample.
func (r *Revocations) ReadTime() time.Time {
	if r.clock.GetSkew() != 0 {
		r.cache.Prefetch()
	}
	return r.clock.ReadTime()
}

// StartCheck refuses a grant that is known to be revoked, and starts the read
// that FinishCheck may need. It does not wait, so a request can overlap that read with its own.
func (r *Revocations) StartCheck(grant *Grant) error {
	if r == nil || grant.isAnonymous {
		return nil
	}
	list, _ := r.cache.Prefetch()
	return checkRevocation(list, grant, r.clock.ReadTime())
}

// FinishCheck returns ErrUnauthenticated if grant is revoked, or the store's
// error. It must succeed after the body of a request has arrived, and before that reveals or changes anything.
func (r *Revocations) FinishCheck(ctx context.Context, grant *Grant) error {
	if r == nil || grant.isAnonymous {
		return nil
	}
	list, err := r.cache.LoadRecentList(ctx)
	if err != nil {
		return err
	}
	return checkRevocation(list, grant, r.clock.ReadTime())
}

// mayPrecede reports whether g may have been issued before revokedAt.
// An issue time far after now, such as one in milliseconds, counts as unknown.
func (g *Grant) mayPrecede(revokedAt, now time.Time) bool {
	const maxIssuerClockLead = 24 * time.Hour
	return g.IssuedAt.Before(revokedAt) || g.IssuedAt.Sub(now) > maxIssuerClockLead
}

func checkRevocation(list revocation.List, grant *Grant, now time.Time) error {
	if !grant.ExpiresAt.IsZero() && now.Sub(grant.ExpiresAt) > MaxTimeAfterExpiry {
		return fmt.Errorf("%w: the credential expired at %s", ErrUnauthenticated, grant.ExpiresAt.UTC().Format(time.RFC3339))
	}
	if entry, found := list.FindEntry(revocation.NewTokenTarget(grant.TokenID), now); found {
		return fmt.Errorf("%w: the token was revoked at %s", ErrUnauthenticated, entry.RevokedAt.Format(time.RFC3339))
	}
	if entry, found := list.FindEntry(revocation.NewSubjectTarget(grant.Subject), now); found && grant.mayPrecede(entry.RevokedAt, now) {
		return fmt.Errorf("%w: the credentials of subject %q were revoked at %s", ErrUnauthenticated, grant.Subject, entry.RevokedAt.Format(time.RFC3339))
	}
	for _, namespace := range grant.listRevocationCandidates(list) {
		if entry, found := list.FindEntry(revocation.NewNamespaceTarget(namespace), now); found && grant.mayPrecede(entry.RevokedAt, now) {
			return fmt.Errorf("%w: the credentials for namespace %s were revoked at %s", ErrUnauthenticated, namespace, entry.RevokedAt.Format(time.RFC3339))
		}
	}
	return nil
}
