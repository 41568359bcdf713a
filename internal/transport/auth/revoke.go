package auth

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/transport/auth/revocation"
)

// expiredTokenMargin keeps a token's entry until no instance's clock lets a request with the token continue.
const expiredTokenMargin = MaxTimeAfterExpiry + 10*time.Minute

// maxEntryExpiry keeps an entry's time within RFC 3339. A token that expires later is revoked forever.
var maxEntryExpiry = time.Date(9999, time.January, 1, 0, 0, 0, 0, time.UTC)

// RevocationRequest has exactly one of Token, Subject and Namespace.
type RevocationRequest struct {
	Token, Subject, Namespace string
	// TTL is 0 for a revocation that never ends.
	TTL time.Duration
	// ReplacesEarlier is that of the revocation.Entry.
	ReplacesEarlier bool
	// IsFromRemoteHost means that the system clock dates no credential, so it counts only while it is near the store's.
	IsFromRemoteHost bool
	// ID, unless 0, gives the copies of a request the entry of the first.
	ID uint64
}

// Revocation is an entry of the revocation list, with its target.
type Revocation struct {
	Target revocation.Target `json:"revoked"`
	revocation.Entry
}

// Validate returns the error with which Revoke would refuse r.
func (r RevocationRequest) Validate() error {
	_, err := r.parseTarget()
	return err
}

// parseTarget returns what r revokes, and for a token the ExpiresAt of its entry.
func (r RevocationRequest) parseTarget() (Revocation, error) {
	switch targets := slices.DeleteFunc([]string{r.Token, r.Subject, r.Namespace}, func(text string) bool { return text == "" }); {
	case len(targets) != 1:
		return Revocation{}, errors.New("expected exactly one of a token, a subject and a namespace")
	case r.Subject != "":
		return Revocation{Target: revocation.NewSubjectTarget(r.Subject)}, ValidateSubject(r.Subject)
	case r.Namespace != "":
		namespace, err := reponame.ParseNamespace(r.Namespace)
		return Revocation{Target: revocation.NewNamespaceTarget(namespace)}, err
	case r.ReplacesEarlier || r.TTL > 0:
		return Revocation{}, errors.New("a TTL and replace need a subject or a namespace: a token stays revoked until it expires")
	}
	// A token that was wrapped in a message would parse, and have another ID.
	grant, err := InspectToken(strings.Join(strings.Fields(r.Token), ""))
	if err != nil {
		return Revocation{}, err
	}
	result := Revocation{Target: revocation.NewTokenTarget(grant.TokenID)}
	if grant.ExpiresAt.Before(maxEntryExpiry) {
		result.ExpiresAt = grant.ExpiresAt.Add(expiredTokenMargin).UTC()
	}
	return result, nil
}

// Revoke stores request. Unless that names a token, it returns once a newly issued credential is not covered.
func (r *Revocations) Revoke(ctx context.Context, request RevocationRequest) (Revocation, error) {
	result, err := request.parseTarget()
	if err != nil {
		return result, err
	}
	if err := r.completeEntry(ctx, request, &result.Entry); err != nil {
		return result, err
	}
	if result.Entry, err = r.cache.AddEntryOnce(ctx, request.ID, result.Target, result.Entry); err != nil {
		return result, err
	}
	if request.Token == "" {
		ctxtime.Sleep(ctx, result.RevokedAt.Sub(r.readLaterClock(request)))
		// An issuer may follow the store's clock, although this instance's is slightly ahead.
		if now := time.Now(); request.IsFromRemoteHost && result.RevokedAt.After(r.clock.GetMaxStoreTime(now)) {
			ctxtime.Sleep(ctx, result.RevokedAt.Sub(r.clock.GetMinStoreTime(now)))
		}
	}
	return result, nil
}

// readLaterClock returns the later of the store's time and the system's, by which 'token create' dates a token.
func (r *Revocations) readLaterClock(request RevocationRequest) time.Time {
	return r.clock.ReadTime().Add(r.getHostLead(request))
}

// getHostLead returns how far the issuer of the credentials may be ahead of r.clock.
func (r *Revocations) getHostLead(request RevocationRequest) time.Duration {
	if request.IsFromRemoteHost {
		return 0
	}
	return max(0, r.clock.GetSkew())
}

// completeEntry makes entry cover the credentials that have been issued so far.
func (r *Revocations) completeEntry(ctx context.Context, request RevocationRequest, entry *revocation.Entry) error {
	startedAt := time.Now()
	if _, err := r.cache.LoadRecentList(ctx); err != nil { // The answer sets r.clock.
		return err
	}
	// The skew is 0 for a small difference, which the bound of the store's time includes.
	coveredTime := slices.MaxFunc([]time.Time{r.readLaterClock(request), r.clock.GetMaxStoreTime(startedAt)}, time.Time.Compare)
	// Issue times are whole seconds, so it also covers all of the current second.
	entry.RevokedAt = coveredTime.Truncate(time.Second).Add(time.Second).UTC()
	entry.ClockLead, entry.ReplacesEarlier = entry.RevokedAt.Sub(r.clock.ReadTime()), request.ReplacesEarlier
	entry.SystemClockSkew = r.clock.GetSkew()
	if request.TTL > 0 {
		entry.ExpiresAt = entry.RevokedAt.Add(-r.getHostLead(request).Truncate(time.Second)).Add(request.TTL)
	}
	return nil
}
