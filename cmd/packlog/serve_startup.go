package main

import (
	"context"
	"errors"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/objstore"
)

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

// probeStore tests the store's conditional writes, which a read-only instance does not use.
func (c *serveCommand) probeStore(ctx context.Context, running *instance) error {
	if c.ReadOnly {
		return nil
	}
	return objstore.Probe(ctx, running.Store)
}
