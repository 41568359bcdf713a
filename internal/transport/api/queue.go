package api

import (
	"fmt"
	"net/http"

	"github.com/veltrane/packlog/internal/git/refname"
	"github.com/veltrane/packlog/internal/repository/logevent"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/mergequeue"
	"github.com/veltrane/packlog/internal/transport/auth"
)

func addQueueEntry(c *call) error {
	var body struct {
		Ref          string      `json:"ref"`
		Source       mergeSource `json:"source"`
		Method       string      `json:"method"`
		Message      string      `json:"message"`
		DeleteSource bool        `json:"delete_source"`
	}
	if err := c.decodeBody(&body); err != nil {
		return err
	}
	request, err := c.parseMergeRequest(&mergeRequest{
		Ref: body.Ref, Sources: []mergeSource{body.Source}, Method: body.Method, Message: body.Message, DeleteSources: body.DeleteSource,
	})
	if err != nil {
		return err
	}
	request.Precondition, request.CheckAccess = c.precondition, c.newAccessCheck()
	entry, err := c.Queues.AddEntry(c.ctx, c.repo, request)
	if err != nil {
		result, err := c.confirmRefusal(nil, err)
		if err != nil {
			return err
		}
		entry = mergequeue.DescribeAddition(result)
	}
	return c.writeResult(http.StatusAccepted, entry, nil)
}

// loadQueueState is loadState for a reader of entries, whose instance then covers a crash of the one that should advance them.
func (c *call) loadQueueState() (*repostate.State, error) {
	state, err := c.loadState()
	if err == nil && !c.grant.IsReadOnly() {
		c.Queues.WatchQueues(c.repo.Name, state)
	}
	return state, err
}

func listQueueEntries(c *call) error {
	state, err := c.loadQueueState()
	if err != nil {
		return err
	}
	refName := refname.Qualify(c.query.Get("ref"))
	if c.query.Get("ref") == headName {
		refName = state.Head
	}
	entries, err := mergequeue.ListEntries(c.ctx, c.repo, state, refName)
	return c.writeResult(http.StatusOK, map[string][]logevent.QueueEntry{"entries": entries}, err)
}

func getQueueEntry(c *call) error {
	id, err := mergequeue.ParseEntryID(c.repo, c.request.PathValue("id"))
	if err != nil {
		return err
	}
	state, err := c.loadQueueState()
	if err != nil {
		return err
	}
	entry, err := mergequeue.GetEntry(c.ctx, c.repo, state, id)
	return c.writeResult(http.StatusOK, entry, err)
}

func cancelQueueEntry(c *call) error {
	id, err := mergequeue.ParseEntryID(c.repo, c.request.PathValue("id"))
	if err != nil {
		return err
	}
	entry, err := c.Queues.CancelEntry(c.ctx, c.repo, mergequeue.Cancellation{
		Actor: c.grant.Subject, ID: id, CheckAccess: c.newAccessCheck(),
		Authorize: func(entryActor string) error {
			if entryActor == c.grant.Subject || c.grant.Scope == auth.ScopeAdmin {
				return nil
			}
			return fmt.Errorf("%w: only the actor of an entry, or a credential with scope admin, may cancel it", auth.ErrForbidden)
		},
	})
	return c.writeResult(http.StatusOK, entry, err)
}
