package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/doctor"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/process/exitcode"
)

const startupRetryDelay = time.Second

// retryDuringOutage repeats prepare while the store is unavailable. A wrong endpoint looks the same, so it logs every failure.
func retryDuringOutage(ctx context.Context, logger *slog.Logger, prepare func() error) error {
	for {
		err := prepare()
		if !errors.Is(err, objstore.ErrUnavailable) || errors.Is(err, objstore.ErrUnsuitable) {
			return err
		}
		logger.Error("waiting for the store before listening", "error", err)
		if !ctxtime.Sleep(ctx, startupRetryDelay) {
			return ctx.Err()
		}
	}
}

// prepareStore sends every store request that precedes the first client. It is safe to repeat.
func (c *serveCommand) prepareStore(ctx context.Context, running *instance, loaded *credentials) error {
	if err := c.probeStore(ctx, running); errors.Is(err, objstore.ErrUnsuitable) {
		return withExitCode(exitcode.CheckFailed, err)
	} else if err != nil {
		return fmt.Errorf("%w; 'packlog doctor' diagnoses the store", err)
	}
	if err := checkRestoreFinished(ctx, running.Store); err != nil {
		return err
	}
	if err := c.recordSettings(ctx, running); err != nil {
		return err
	}
	return loaded.loadRevocations(ctx, running)
}

// applyReadOnly turns off everything that writes. The store then also refuses the checkpoints of readers.
func (c *serveCommand) applyReadOnly(loaded credentials) {
	c.isReadOnly, c.Compaction, c.PackfileURIs, c.SweepInterval = true, false, false, 0
	if loaded.authenticator.SetReadOnly(); loaded.ssh != nil {
		loaded.ssh.Authenticator.SetReadOnly()
	}
}

// recordSettings stores what every collector of the bucket must know.
func (c *serveCommand) recordSettings(ctx context.Context, running *instance) error {
	if c.ReadOnly {
		return nil
	}
	if err := running.Maintainer.RecordLocation(ctx); errors.Is(err, maintenance.ErrNeedsRecovery) {
		running.logger.Error("the bucket needs recovery", "error", err)
	} else if err != nil {
		return err
	}
	return errors.Join(running.Webhooks.Subscribe(ctx), running.Maintainer.RecordPeriods(ctx, c.getPolicy()))
}

// probeStore tests the store's conditional writes and durability, which a read-only instance does not need.
func (c *serveCommand) probeStore(ctx context.Context, running *instance) error {
	if c.ReadOnly {
		return nil
	}
	if err := objstore.Probe(ctx, running.Store); err != nil {
		return err
	}
	return doctor.CheckDurability(running.Store.GetProfile(), c.StoreIsDurable) // The responses to the probe have identified the store.
}
