package repostate

import "github.com/veltrane/packlog/internal/git/object"

// MergeStatus is what became of one source of a merge request.
type MergeStatus uint8

// The values are stored in the bucket.
const (
	// Merged means that a new commit has the source's changes.
	Merged MergeStatus = iota
	// UpToDate means that the ref had them already.
	UpToDate
	// Conflict means that the source was skipped.
	Conflict
	// Blocked means that the source was skipped because it lacks a required check.
	Blocked
)

// String returns the status in snake case.
func (s MergeStatus) String() string {
	return [...]string{"merged", "up_to_date", "conflict", "blocked"}[s]
}

// MergeRequestID identifies a merge request and its copies.
type MergeRequestID [16]byte

// MergeBatch holds the answers to the merge requests that one push decides.
type MergeBatch struct {
	Outcomes []MergeOutcome `cbor:"1,keyasint"`
	// RequiredRefs holds the refs of the merged sources. Release 0.4.0 drops the field, and decides the push without it.
	RequiredRefs []RequiredRef `cbor:"2,keyasint,omitempty"`
}

// RequiredRef is a ref that must exist at the position of a push, with the value ID unless that is zero.
type RequiredRef struct {
	_    struct{} `cbor:",toarray"`
	Name string
	ID   object.ID
}

// MergeOutcome is the answer to one merge request.
type MergeOutcome struct {
	RequestID MergeRequestID `cbor:"1,keyasint"`
	Actor     string         `cbor:"2,keyasint,omitempty"`
	// Results has one element per source.
	Results []MergeResult `cbor:"3,keyasint"`
	// Refusal, unless it accepts, says why no source was merged. Results is then empty.
	Refusal Verdict `cbor:"4,keyasint,omitzero"`
	// Sources is parallel to Results. It is empty in format version 2.
	Sources []MergedSource `cbor:"5,keyasint,omitempty"`
}

// MergedSource is one source of a decided merge request.
type MergedSource struct {
	Commit object.ID `cbor:"1,keyasint"`
	// Ref is a full ref name, after "namespace/name:" if it is of another repository, or empty if the request named Commit.
	Ref string `cbor:"2,keyasint,omitempty"`
}

// MergeResult is the answer for one source.
type MergeResult struct {
	_      struct{} `cbor:",toarray"`
	Status MergeStatus
	// Tip is the value of the ref after this source.
	Tip object.ID
}

// checkMergesUnchanged rejects a push that may decide a merge request a second time.
// The precondition on its ref covers only the earlier decisions that moved the ref.
func (s *State) checkMergesUnchanged(operation *Operation) Verdict {
	if operation.Merges != nil && s.EmptyMergeSlot > operation.GetObservedSlot() {
		return Verdict{Code: Superseded, ChangedSlot: s.EmptyMergeSlot, Message: "a concurrent push decided merge requests"}
	}
	return Verdict{}
}

// checkMergedSources rejects a push that merges a source whose ref was deleted or replaced.
func (s *State) checkMergedSources(batch *MergeBatch) (verdict Verdict) {
	for index := 0; batch != nil && index < len(batch.RequiredRefs); index++ { // One pass finds all unloaded blocks.
		required := batch.RequiredRefs[index]
		if ref, exists := s.Refs.get(required.Name); !exists || !required.ID.IsZero() && ref.ID != required.ID {
			verdict = Verdict{Code: Stale, Ref: required.Name, Message: "the source of a merge changed during the push"}
		}
	}
	return verdict
}

func (b *MergeBatch) listMergedCommits() (commits []object.ID) {
	for _, outcome := range b.Outcomes {
		for _, source := range outcome.ListMergedSources() {
			commits = append(commits, source.Commit)
		}
	}
	return commits
}

// ListMergedSources returns the sources whose status is Merged.
func (o *MergeOutcome) ListMergedSources() (merged []MergedSource) {
	for index, source := range o.Sources {
		if index < len(o.Results) && o.Results[index].Status == Merged {
			merged = append(merged, source)
		}
	}
	return merged
}
