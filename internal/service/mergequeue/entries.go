package mergequeue

import (
	"context"
	"fmt"

	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/logevent"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/merge"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

func newRejection(repo *repository.Repository, code repostate.VerdictCode, format string, arguments ...any) error {
	return repoadmin.CheckVerdict(repo.Name, repostate.Verdict{Code: code, Message: fmt.Sprintf(format, arguments...)})
}

// ParseEntryID returns the ID in text, or a rejection with the code NotFound.
func ParseEntryID(repo *repository.Repository, text string) (repostate.QueueEntryID, error) {
	id, isValid := repostate.ParseQueueEntryID(text)
	if !isValid {
		return 0, newRejection(repo, repostate.NotFound, "queue entry %.40q does not exist: an ID has 16 hexadecimal digits", text)
	}
	return id, nil
}

// ListEntries returns the open entries of state in the order in which they land. An empty refName selects every branch.
func ListEntries(ctx context.Context, repo *repository.Repository, state *repostate.State, refName string) ([]logevent.QueueEntry, error) {
	entries := []logevent.QueueEntry{}
	for _, queue := range state.Queues {
		if refName != "" && queue.Ref != refName {
			continue
		}
		var plan repostate.QueuePlan
		if err := repo.Log.ReadRefs(ctx, state, func(refs repostate.RefView) { plan = refs.PlanQueue(queue.Ref) }); err != nil {
			return nil, err
		}
		for index := range plan.Entries {
			entries = append(entries, logevent.NewQueueEntry(queue.Ref, plan.GetStatus(index)))
		}
	}
	return entries, nil
}

// GetEntry returns the entry id of state. It reads an ended one from the slot that has ended it.
func GetEntry(ctx context.Context, repo *repository.Repository, state *repostate.State, id repostate.QueueEntryID) (none logevent.QueueEntry, _ error) {
	if queue, _ := state.FindQueueEntry(id); queue != nil {
		entries, err := ListEntries(ctx, repo, state, queue.Ref)
		if entry, found := findEntry(entries, id); found || err != nil {
			return entry, err
		}
		state = repo.Log.NewCursor().State // The read of the refs has used a later state.
	}
	if slot := state.FindIndexedRequest(repostate.RequestID(id)); slot != 0 {
		record, err := repo.Log.History.ReadRecord(ctx, slot)
		if err != nil {
			return none, err
		}
		var entries []logevent.QueueEntry
		for _, event := range logevent.ListFeedEvents(record) {
			entries = append(entries, event.Queue...)
		}
		if entry, found := findEntry(entries, id); found {
			return entry, nil
		}
	}
	return none, newRejection(repo, repostate.NotFound, "queue entry %s does not exist, or has ended and expired", id)
}

// findEntry returns the last of entries with id.
func findEntry(entries []logevent.QueueEntry, id repostate.QueueEntryID) (last logevent.QueueEntry, found bool) {
	idText := id.String()
	for _, entry := range entries {
		if entry.ID == idText {
			last, found = entry, true
		}
	}
	return last, found
}

// Cancellation is a request to end an open entry.
type Cancellation struct {
	Actor string
	ID    repostate.QueueEntryID
	// Authorize, if not nil, must allow the cancellation of an entry that entryActor has added.
	Authorize func(entryActor string) error
	// CheckAccess is that of the commit.Request.
	CheckAccess func(context.Context) error
}

// CancelEntry returns the canceled entry, also if it was canceled before. It rejects one with another outcome as Stale.
func (s *Service) CancelEntry(ctx context.Context, repo *repository.Repository, request Cancellation) (none logevent.QueueEntry, _ error) {
	for {
		state, err := repoadmin.LoadExisting(ctx, repo)
		if err != nil {
			return none, err
		}
		entry, err := GetEntry(ctx, repo, state, request.ID)
		if err == nil && request.Authorize != nil {
			err = request.Authorize(entry.Actor)
		}
		if err != nil || entry.State == repostate.EntryCanceled.String() {
			return entry, err
		}
		queue, index := state.FindQueueEntry(request.ID)
		if queue == nil {
			return none, newRejection(repo, repostate.Stale, "queue entry %s has already ended with the state %s", entry.ID, entry.State)
		}
		current, err := s.startStep(ctx, repo, state, merge.Request{Ref: queue.Ref, Actor: request.Actor, CheckAccess: request.CheckAccess})
		if err != nil {
			return none, err
		}
		if current.plan.Queue != queue { // The read of the refs has used a later state.
			continue
		}
		canceled := queue.Entries[index].NewEnded(repostate.EntryCanceled, "canceled by "+request.Actor)
		if err := current.commitEnded(ctx, canceled); !current.isLostRace(err) {
			return logevent.NewQueueEntry(queue.Ref, canceled), err
		}
	}
}
