package api

import (
	"crypto/sha256"
	"encoding/json"
	"io"
	"net/http"

	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/service/writelimit"
	"github.com/veltrane/packlog/internal/transport/auth"
)

// admitCredential returns the function that serves route. It counts a write only if its credential is not revoked,
// since the subject's other tokens share the budget. The write rate does not apply to a copy that has a verdict.
func (c *call) admitCredential(route route) (serve func(*call) error, _ error) {
	if err := c.confirmAccess(); err != nil || route.method == http.MethodGet {
		return route.serve, err
	}
	rateErr := c.Ingester.GetRateLimiter().AdmitWrite(c.ctx, c.grant.GetWritePolicy())
	if rateErr == nil || c.request.Header.Get(idempotencyKeyHeader) == "" {
		return route.serve, rateErr
	}
	return func(c *call) error {
		if hasVerdict, err := c.hasVerdict(route); err != nil {
			return err
		} else if !hasVerdict {
			return writelimit.DescribeCopy(rateErr)
		}
		return route.serve(c)
	}, nil
}

// hasVerdict reports whether an earlier copy of the call, whose body has been received, decides it.
func (c *call) hasVerdict(route route) (bool, error) {
	hash := sha256.New()
	if _, err := admission.Copy(c.ctx, hash, c.body.NewReader()); err != nil {
		return false, err
	}
	hash.Sum(c.bodyHash[:0])
	repo := c.repo
	if repo == nil || route.path == forkPath { // The log of the new name holds the verdict.
		var target targetBody
		_ = json.NewDecoder(io.LimitReader(c.body.NewReader(), admission.MaxSmallRequestSize)).Decode(&target) // An invalid body has no valid name.
		name, err := c.authorizeName(target.Name, auth.ScopeWrite)
		if err != nil {
			return false, nil //nolint:nilerr // No copy has reached a log.
		}
		repo = c.Repositories.Open(name)
	}
	return repo.Committer.StartWrite(c.ctx, commit.Request{ID: c.getRequestID()}).HasVerdict(c.ctx, nil)
}
