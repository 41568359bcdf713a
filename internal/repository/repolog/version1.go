package repolog

import (
	"context"
	"errors"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/commitpolicy"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// A combiner of format version 1 cannot read the uploads of this version, so nobody may
// wait for it. It stops at the first slot of this version. See journal/independent-promise-check.md.

const (
	// maxPreemptionAttempts bounds the slots that are tried after one lost race.
	maxPreemptionAttempts = 32
	// preemptionCopyCount requests are sent for each slot. Their first reply takes less time than the combiner's slot.
	preemptionCopyCount = 4
)

// isVersion1 reports whether the last applied slot is known to have format version 1.
func (p *position) isVersion1() bool { return p.state.Slot > 0 && p.lastVersion1Slot == p.state.Slot }

// preemptVersion1Combiner races for the slot after the head with an empty record. Any other needs the state
// at the head, which arrives a round trip after a busy combiner has sent its next slot.
func (c *committer) preemptVersion1Combiner(ctx context.Context) error {
	wasPreempting := c.isPreempting.Swap(true)
	if wasPreempting {
		return nil
	}
	defer c.isPreempting.Store(false)
	for range maxPreemptionAttempts {
		current, _ := c.reader.watchPosition()
		if !current.isVersion1() || !current.state.Combining {
			return nil
		}
		record := &repostate.Record{Slot: current.head + 1, Stamp: c.newStamp(commitpolicy.Mark{})}
		replies := make(chan error, preemptionCopyCount)
		for range preemptionCopyCount {
			c.client.startTask(func(context.Context) {
				replies <- c.reader.store.Create(ctx, keys.GetSlotKey(c.reader.name, record.Slot), record.Encode())
			})
		}
		err := <-replies
		if err == nil || errors.Is(err, objstore.ErrExists) {
			c.reader.observeHead(record.Slot, time.Time{})
		}
		if !errors.Is(err, objstore.ErrExists) {
			return err
		}
	}
	return nil
}
