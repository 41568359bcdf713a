package api

import (
	"cmp"
	"context"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

const (
	// observedSlotParameter states commit.Precondition.ObservedSlot. Every write accepts it.
	observedSlotParameter = "observed_slot"
	// slotHeader gives the slot of the state that a read reflects.
	slotHeader = "Packlog-Slot"
)

// loadState returns the fresh state of the repository, which must exist.
func (c *call) loadState() (*repostate.State, error) {
	state, err := repoadmin.LoadExisting(c.ctx, c.repo)
	if state == nil || c.request.Method != http.MethodGet && c.request.Method != http.MethodHead {
		return state, err
	}
	if err == nil {
		c.reportSlot(state.Slot)
	}
	return state, cmp.Or(c.repo.Log.Verdicts.AwaitFinalSlot(c.ctx, state.Slot, state.Stamp), err) // A deletion can be overwritten too.
}

func (c *call) reportSlot(slot uint64) {
	c.response.Header().Set(slotHeader, strconv.FormatUint(slot, 10))
}

// takePrecondition sets the precondition of a write whose body has not been read yet, and removes its parameter from c.query.
func (c *call) takePrecondition() (err error) {
	if exchange, found := c.response.(interface{ GetArrival() commit.Precondition }); found {
		c.precondition = exchange.GetArrival()
	}
	if values, found := c.query[observedSlotParameter]; found {
		if c.precondition.ObservedSlot, err = commit.ParseObservedSlot(strings.Join(values, ",")); err != nil {
			return newBadRequest("%w", err)
		}
		c.query.Del(observedSlotParameter)
	}
	if c.repo == nil { // The body names the repository.
		c.precondition.ArrivedAt = cmp.Or(c.precondition.ArrivedAt, time.Now())
		return nil
	}
	c.precondition = c.repo.Committer.BindPrecondition(c.ctx, c.precondition)
	if c.request.Method != http.MethodDelete {
		c.request.Body = c.precondition.WatchBody(c.request.Body) // It also covers the wait for the write rate, which no credential for a DELETE has.
	}
	return nil
}

// newAccessCheck returns confirmAccess for work that may outlast the call, and must not keep it in memory.
func (c *call) newAccessCheck() func(context.Context) error {
	revocations, grant := c.Revocations, c.grant
	return func(ctx context.Context) error { return revocations.FinishCheck(ctx, grant) }
}
