// Package logevent describes the decisions in a repository's log to users, in
// the JSON form that scripts rely on.
package logevent

import (
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/refname"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// Event is one decided operation.
type Event struct {
	Slot uint64 `json:"slot"`
	// Index is the position of the decision in its slot, from 0.
	Index int `json:"index"`
	// Time is read from the clock of the instance that wrote the slot.
	Time  time.Time `json:"time"`
	Actor string    `json:"actor"`
	// Kind is the operation's kind, such as "push".
	Kind string `json:"kind"`
	// Verdict is "accepted" or the class of a rejection, which Reason explains.
	Verdict     string      `json:"verdict"`
	Reason      string      `json:"reason,omitempty"`
	Updates     []RefUpdate `json:"updates,omitempty"`
	PushOptions []string    `json:"push_options,omitempty"`
	// Merges holds the commits of a push that merge requests created.
	Merges []Merge `json:"merges,omitempty"`
	// Queue holds the entries of a merge queue that a push has added, built or ended.
	Queue []QueueEntry `json:"queue,omitempty"`
	// Check is set in the kind check.
	Check *Check `json:"check,omitempty"`
	// Pack is the key of the pack that the operation carried.
	Pack string `json:"pack,omitempty"`
	SettingsChange
}

// SettingsChange holds the details of the kinds create, configure, freeze and delete.
type SettingsChange struct {
	DefaultBranch string   `json:"default_branch,omitempty"`
	Protect       []string `json:"protect,omitempty"`
	Unprotect     []string `json:"unprotect,omitempty"`
	// MissingLFSObjects is "reject" or "allow" if the event sets that policy.
	MissingLFSObjects string              `json:"missing_lfs_objects,omitempty"`
	RefRules          []repostate.RefRule `json:"ref_rules,omitempty"`
	// At most one of ForkedFrom, RenamedFrom and Restored tells how a create came about.
	ForkedFrom  reponame.Name `json:"forked_from,omitempty"`
	RenamedFrom reponame.Name `json:"renamed_from,omitempty"`
	Restored    bool          `json:"restored,omitempty"`
	// RenameTarget is set on the freeze that starts a rename and on the delete that ends it.
	RenameTarget reponame.Name `json:"rename_target,omitempty"`
}

// RefUpdate is the change of one ref. An ID of all zeros means that the ref is absent.
type RefUpdate struct {
	Ref string `json:"ref"`
	// RefBase64 holds the exact bytes of a Ref that is not valid UTF-8.
	RefBase64 string `json:"ref_base64,omitempty"`
	Old       string `json:"old"`
	New       string `json:"new"`
	// Forced is true if Old is known not to be an ancestor of New.
	Forced bool `json:"forced,omitempty"`
}

// Merge is a commit, and the actor whose merge request or queue entry created it.
type Merge struct {
	ID    string `json:"id"`
	Actor string `json:"actor"`
	// Source is the Ref of the repostate.MergedSource, and SourceID its commit. A slot of format version 2 has neither.
	Source   string `json:"source,omitempty"`
	SourceID string `json:"source_id,omitempty"`
	// Reverted means that the commit undoes SourceID.
	Reverted bool `json:"reverted,omitempty"`
}

// ListEvents returns the decisions of record, in order.
func ListEvents(record *repostate.SlotRecord) []Event {
	events := make([]Event, len(record.Decisions))
	for index, decision := range record.Decisions {
		operation := decision.Operation
		event := Event{
			Slot: record.Slot, Index: index, Time: record.Time.ToTime(), Actor: operation.Actor, Kind: operation.GetKind(),
			Verdict: decision.Verdict.Code.String(), Reason: decision.Verdict.Message, Updates: listUpdates(operation),
			SettingsChange: describeSettingsChange(operation),
		}
		if operation.Push != nil {
			event.PushOptions = operation.Push.Options
		}
		if operation.Merges != nil {
			event.Merges = listMerges(operation.Merges)
		}
		if operation.QueueChange != nil {
			event.Queue = listQueueEntries(operation.QueueChange)
		}
		if operation.ReportCheck != nil {
			event.Check = NewCheck(operation.ReportCheck)
		}
		if operation.Pack != nil {
			event.Pack = operation.Pack.Key
		}
		events[index] = event
	}
	return events
}

func listUpdates(operation *repostate.Operation) []RefUpdate {
	var updates []RefUpdate
	if push := operation.Push; push != nil {
		for _, update := range push.Updates {
			// These are only preconditions: of a deletion of merged sources, and of a build that changes no candidate.
			if update.Old == update.New && (push.DependsOnSettings || operation.QueueChange != nil) {
				continue
			}
			updates = append(updates, RefUpdate{
				Ref: update.Name, Old: push.Format.FormatID(update.Old), New: push.Format.FormatID(update.New),
				Forced: update.Ancestry == repostate.Forced,
			})
		}
	}
	if create := operation.Create; create != nil {
		format := create.Settings.Format
		for _, ref := range create.ListRefs() {
			updates = append(updates, RefUpdate{Ref: ref.Name, Old: format.FormatID(object.ID{}), New: format.FormatID(ref.ID)})
		}
	}
	for index := range updates {
		updates[index].RefBase64 = refname.EncodeIfNotUTF8(updates[index].Ref)
	}
	return updates
}

func listMerges(batch *repostate.MergeBatch) (merges []Merge) {
	for _, outcome := range batch.Outcomes {
		for index, result := range outcome.Results {
			merge := Merge{ID: result.Tip.String(), Actor: outcome.Actor}
			if index < len(outcome.Sources) {
				source := outcome.Sources[index]
				merge.Source, merge.SourceID, merge.Reverted = source.Ref, source.Commit.String(), source.IsReverted
			}
			if result.Status == repostate.Merged {
				merges = append(merges, merge)
			}
		}
	}
	return merges
}

func describeSettingsChange(operation *repostate.Operation) (change SettingsChange) {
	switch {
	case operation.Create != nil:
		settings := operation.Create.Settings
		change = SettingsChange{DefaultBranch: settings.Head, Protect: settings.Protected, Restored: operation.Create.RestoredPinID != 0}
		change.RefRules = settings.RefRules
		if !change.Restored && settings.RenamedFrom != "" {
			change.RenamedFrom = settings.RenamedFrom
		} else if !change.Restored {
			change.ForkedFrom = settings.ForkedFrom
		}
	case operation.GetConfigure() != nil:
		configure := operation.GetConfigure()
		change = SettingsChange{DefaultBranch: configure.Head, Protect: configure.Protect, Unprotect: configure.Unprotect, RefRules: configure.RefRules}
		if configure.MissingLFSObjects != nil {
			change.MissingLFSObjects = configure.MissingLFSObjects.String()
		}
	case operation.Freeze != nil:
		change.RenameTarget = operation.Freeze.Target
	case operation.Delete != nil:
		change.RenameTarget = operation.Delete.RedirectTo
	}
	change.DefaultBranch = refname.ShortenBranch(change.DefaultBranch)
	return change
}

// IsUserChange reports whether the event is an accepted change of refs, of checks, of
// settings or of the repository's existence, as opposed to a rejection or maintenance.
func (e *Event) IsUserChange() bool {
	addsOnlyObjects := e.Kind == "push" && len(e.Updates)+len(e.Queue) == 0
	return e.Verdict == repostate.Accepted.String() && IsUserKind(e.Kind) && !addsOnlyObjects
}

// IsUserKind reports whether operations of that kind change refs, checks, settings or the repository's existence.
func IsUserKind(kind string) bool {
	return slices.Contains([]string{"push", "check", "create", "delete", "configure", "freeze", "reset"}, kind)
}
