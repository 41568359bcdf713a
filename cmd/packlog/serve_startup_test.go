package main

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/objstore"
)

func TestStartupWaitsOnlyForAnUnavailableStore(t *testing.T) {
	const outageDuration = time.Hour
	for failure, isRetried := range map[error]bool{
		objstore.ErrUnavailable:                                      true,
		errors.New("AccessDenied"):                                   false,
		errors.Join(objstore.ErrUnavailable, objstore.ErrUnsuitable): false,
	} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			err := retryDuringOutage(t.Context(), slog.New(slog.DiscardHandler), func() error {
				if time.Since(start) < outageDuration {
					return failure
				}
				return nil
			})
			assert.Equal(t, isRetried, err == nil, failure)
			assert.Equal(t, isRetried, time.Since(start) > 0, failure)
		})
	}
}

func TestSignalEndsTheWaitForTheStore(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	err := retryDuringOutage(ctx, slog.New(slog.DiscardHandler), func() error {
		cancel()
		return objstore.ErrUnavailable
	})
	assert.ErrorIs(t, err, context.Canceled)
}
