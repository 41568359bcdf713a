package main

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/transport/auth"
)

// keyRefresher gives an authenticator the keys of --verification-key and the current ones of --jwks-url. No request waits for it.
type keyRefresher struct {
	authenticator *auth.Authenticator
	endpoint      *auth.JWKSEndpoint
	fileKeys      []ed25519.PublicKey
	interval      time.Duration
}

// startRefreshes requires one successful fetch. A nil *keyRefresher does nothing.
func (r *keyRefresher) startRefreshes(ctx context.Context, running *instance) error {
	if r == nil {
		return nil
	}
	if fetchedCount, err := r.refreshKeys(ctx); err != nil {
		return fmt.Errorf("--jwks-url: %w", err)
	} else if fetchedCount == 0 {
		return errors.New("--jwks-url: the set has no Ed25519 key, and tokens must have the algorithm EdDSA")
	}
	go r.runRefreshes(ctx, running.logger, running.metrics.NewJWKSFailureCounter())
	return nil
}

func (r *keyRefresher) runRefreshes(ctx context.Context, logger *slog.Logger, countFailure func()) {
	for ctx.Err() == nil {
		ctxtime.Sleep(ctx, r.interval)
		if _, err := r.refreshKeys(ctx); err != nil && ctx.Err() == nil {
			logger.Warn("could not refresh the keys of --jwks-url; the previous keys stay active", "error", err)
			countFailure()
		}
	}
}

func (r *keyRefresher) refreshKeys(ctx context.Context) (fetchedCount int, err error) {
	keys, err := r.endpoint.FetchKeys(ctx)
	if err == nil {
		r.authenticator.ReplaceKeys(slices.Concat(r.fileKeys, keys))
	}
	return len(keys), err
}
