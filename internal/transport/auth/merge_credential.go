package auth

import (
	"context"
	"time"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

// CheckMergeCredential is FinishCheck for the credential that a stored merge request of actor names.
func (r *Revocations) CheckMergeCredential(ctx context.Context, actor string, credential repostate.MergeCredential) error {
	return r.FinishCheck(ctx, &Grant{
		Subject: actor, TokenID: credential.TokenID, IssuedAt: time.Unix(credential.IssuedAt, 0), ExpiresAt: time.Unix(credential.ExpiresAt, 0),
		Repositories: credential.Repositories,
	})
}
