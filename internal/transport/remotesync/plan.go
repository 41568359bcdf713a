package remotesync

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/refname"
	"github.com/veltrane/packlog/internal/git/refspec"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/transport/gitremote"
)

// Status is the outcome for one ref.
type Status string

// The values of Result.Status.
const (
	Updated  Status = "updated"
	UpToDate Status = "up_to_date"
	Rejected Status = "rejected"
)

// The values of Result.Code besides those of repostate.VerdictCode.
const (
	codeForbidden      = "forbidden"
	codeNonFastForward = "non_fast_forward"
	codeRemoteRejected = "remote_rejected"
)

// Result describes one destination. An absent ref has the value "".
type Result struct {
	Ref string `json:"ref"`
	// Source is empty for a deletion.
	Source string `json:"source,omitempty"`
	Old    string `json:"old"`
	New    string `json:"new"`
	Status Status `json:"status"`
	// Code and Message explain the status Rejected.
	Code    string `json:"code,omitempty"`
	Message string `json:"message,omitempty"`
}

// update is the planned change of one destination. Its Status is empty until it is decided.
type update struct {
	Result
	oldID    object.ID
	target   gitremote.Ref
	isForced bool
}

func (u *update) setRejected(code, message string) {
	u.Status, u.Code, u.Message = Rejected, code, message
}

func (u *update) setNonFastForward() {
	u.setRejected(codeNonFastForward, `the update would discard commits or replace a tag; merge first, or start the refspec with "+"`)
}

// requiresFastForward reports whether the update is allowed only if its new value reaches the old one.
func (u *update) requiresFastForward() bool {
	return !u.isForced && !u.oldID.IsZero() && !u.target.ID.IsZero()
}

// plan holds the updates of a transfer, ordered by destination.
type plan []*update

// planUpdates maps sources to destinations, and decides the updates for which the names and values suffice.
func planUpdates(specs []refspec.Refspec, sources, destinations map[string]gitremote.Ref, prunes bool) (plan, error) {
	updates := map[string]*update{}
	for _, spec := range specs {
		names := []string{spec.Source}
		if spec.IsPattern() {
			names = slices.Collect(maps.Keys(sources))
		}
		for _, source := range names {
			name, isMatch := spec.MapName(source)
			if earlier, found := updates[name]; isMatch && found && earlier.Source != source {
				return nil, fmt.Errorf("%w: the refspecs map both %.200q and %.200q to %.200q", ErrInvalidRequest, earlier.Source, source, name)
			} else if isMatch {
				updates[name] = &update{Result: Result{Ref: name, Source: source}, target: sources[source], isForced: spec.IsForced || found && earlier.isForced}
			}
		}
	}
	for name := range destinations {
		isPruned := func(spec refspec.Refspec) bool { return spec.IsPattern() && refname.Match(spec.Destination, name) }
		if prunes && updates[name] == nil && slices.ContainsFunc(specs, isPruned) {
			updates[name] = &update{Result: Result{Ref: name}}
		}
	}
	planned := plan(slices.SortedFunc(maps.Values(updates), func(left, right *update) int { return strings.Compare(left.Ref, right.Ref) }))
	for _, current := range planned {
		current.setOldValue(destinations[current.Ref].ID)
	}
	return planned, nil
}

func (u *update) setOldValue(oldID object.ID) {
	u.oldID, u.Old, u.New = oldID, oldID.String(), u.target.ID.String()
	switch nameErr := refname.Validate(u.Ref); {
	case nameErr != nil:
		u.setRejected(repostate.Invalid.String(), nameErr.Error())
	case u.Source != "" && u.target.ID.IsZero():
		u.setRejected(repostate.NotFound.String(), "the source has no ref "+u.Source)
	case oldID == u.target.ID:
		u.Status = UpToDate
	case u.requiresFastForward() && strings.HasPrefix(u.Ref, "refs/tags/"):
		u.setNonFastForward()
	}
}

// repeatRejections gives each pending update the one of rejections that has its ref and both its values, which saves the transfer of its objects.
func (p plan) repeatRejections(rejections []Result) {
	rejectionByRef := map[string]Result{}
	for _, rejection := range rejections {
		rejectionByRef[rejection.Ref] = rejection
	}
	for _, current := range p.listPending() {
		if rejection, found := rejectionByRef[current.Ref]; found && rejection.Old == current.Old && rejection.New == current.New {
			current.setRejected(rejection.Code, rejection.Message)
		}
	}
}

// setUpToDate decides an update that a concurrent transfer has applied.
func (u *update) setUpToDate() {
	u.Result = Result{Ref: u.Ref, Source: u.Source, Old: u.New, New: u.New, Status: UpToDate}
}

// listPending returns the updates that are not decided.
func (p plan) listPending() plan {
	return slices.DeleteFunc(slices.Clone(p), func(current *update) bool { return current.Status != "" })
}

// listTargets returns the new values of the updates, in their order.
func (p plan) listTargets() (ids []object.ID) {
	for _, current := range p {
		if !current.target.ID.IsZero() {
			ids = append(ids, current.target.ID)
		}
	}
	return ids
}

// hasRejectedTarget reports whether one of ids is the new value of rejected updates only.
func (p plan) hasRejectedTarget(ids []object.ID) bool {
	isAllowed := map[object.ID]bool{}
	for _, current := range p {
		isAllowed[current.target.ID] = isAllowed[current.target.ID] || current.Status != Rejected
	}
	return slices.ContainsFunc(ids, func(id object.ID) bool { return !isAllowed[id] })
}

func (p plan) listResults() []Result {
	results := make([]Result, len(p))
	for index, current := range p {
		results[index] = current.Result
	}
	return results
}

// listPatterns returns the sources or the destinations of the refspecs, without the empty source of a deletion.
func (t *transfer) listPatterns(selectsSources bool) (patterns []string) {
	for _, spec := range t.refspecs {
		if !selectsSources {
			patterns = append(patterns, spec.Destination)
		} else if spec.Source != "" {
			patterns = append(patterns, spec.Source)
		}
	}
	return patterns
}

// readRemoteRefs returns the advertisement of the refs that match one of patterns. The caller releases it.
func (t *transfer) readRemoteRefs(ctx context.Context, service gitremote.Service, patterns []string) (*gitremote.Advertisement, error) {
	return t.remote.ReadAdvertisement(ctx, service, func(name string) bool {
		return !strings.HasPrefix(name, repostate.QueueRefPrefix) && slices.ContainsFunc(patterns, func(pattern string) bool { return refname.Match(pattern, name) })
	})
}

// readLocalRefs returns the refs of state that match one of patterns. Like readRemoteRefs, it omits those of merge queues.
func (t *transfer) readLocalRefs(ctx context.Context, state *repostate.State, patterns []string) (selected map[string]gitremote.Ref, _ error) {
	err := t.Repository.Log.ReadRefs(ctx, state, func(refs repostate.RefView) {
		selected = map[string]gitremote.Ref{}
		for _, pattern := range patterns {
			if pattern == refspec.Head {
				selected[pattern] = gitremote.Ref{ID: state.GetHeadID()}
				continue
			}
			prefix, _, _ := strings.Cut(pattern, "*")
			for ref := range refs.WithPrefix(prefix) {
				if refname.Match(pattern, ref.Name) && !strings.HasPrefix(ref.Name, repostate.QueueRefPrefix) {
					selected[ref.Name] = gitremote.Ref{ID: ref.ID, Peeled: ref.Peeled}
				}
				if prefix == pattern { // Only the first ref with this prefix can be equal to it.
					break
				}
			}
		}
	})
	return selected, err
}
