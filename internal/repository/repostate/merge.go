package repostate

import (
	"encoding/binary"
	"math"

	"github.com/veltrane/packlog/internal/git/object"
)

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

// MergeRequestID identifies a merge request and its copies. It is random unless the request has a key.
type MergeRequestID [16]byte

// keyedIDSuffix follows the key in a MergeRequestID.
const keyedIDSuffix = math.MaxUint64

// NewKeyedMergeRequestID returns the ID of every request with key.
func NewKeyedMergeRequestID(key RequestID) (id MergeRequestID) {
	binary.BigEndian.PutUint64(id[:8], uint64(key))
	binary.BigEndian.PutUint64(id[8:], keyedIDSuffix)
	return id
}

// GetKey is the inverse of NewKeyedMergeRequestID. It returns 0 for any other ID.
func (id MergeRequestID) GetKey() RequestID {
	if binary.BigEndian.Uint64(id[8:]) != keyedIDSuffix {
		return 0
	}
	return RequestID(binary.BigEndian.Uint64(id[:8]))
}

// MergeBatch holds the answers to the merge requests that one push decides.
type MergeBatch struct {
	Outcomes []MergeOutcome `cbor:"1,keyasint"`
	// RequiredRefs holds the refs of the merged sources.
	RequiredRefs []RequiredRef `cbor:"2,keyasint,omitempty"`
	// RecentUpdates, unless it is empty, holds consecutive updates of the ref, oldest first. The last is this push.
	RecentUpdates []RecentUpdate `cbor:"200,keyasint,omitempty"`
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
	// ObservedSlot is that of the copy that was decided. It is set only if RequestID has a key.
	ObservedSlot uint64 `cbor:"180,keyasint,omitempty"`
}

// MergedSource is one source of a decided merge request.
type MergedSource struct {
	Commit object.ID `cbor:"1,keyasint"`
	// Ref is a full ref name, after "namespace/name:" if it is of another repository, or empty if the request named Commit.
	Ref string `cbor:"2,keyasint,omitempty"`
	// IsReverted means that the method is ByRevert. Ref is then empty.
	IsReverted bool `cbor:"180,keyasint,omitempty"`
}

// MergeResult is the answer for one source.
type MergeResult struct {
	_      struct{} `cbor:",toarray"`
	Status MergeStatus
	// Tip is the value of the ref after this source.
	Tip object.ID
}

// SupersedeMerges rejects every push that decides merge requests and was built on an earlier state.
// Another repository submits it after it has withdrawn a source of such a push.
type SupersedeMerges struct{}

func (*SupersedeMerges) evaluateOperation(state *State, _ *Operation) Verdict {
	return state.checkExists()
}

func (*SupersedeMerges) apply(state draftState, _ *Operation) { state.EmptyMergeSlot = state.Slot }

// checkMergesUnchanged rejects a push that may decide a merge request a second time.
// The precondition on its ref covers only the earlier decisions that moved the ref.
func (s *State) checkMergesUnchanged(operation *Operation) Verdict {
	if operation.Merges != nil && s.EmptyMergeSlot > operation.GetObservedSlot() {
		return Verdict{Code: Superseded, ChangedSlot: s.EmptyMergeSlot, Message: "a concurrent push decided merge requests"}
	}
	return Verdict{}
}

// listMergedCommits returns the commits that need the required checks. Those of a reverted commit do not approve its revert.
func (b *MergeBatch) listMergedCommits() (commits []object.ID) {
	for _, outcome := range b.Outcomes {
		for index, source := range outcome.Sources[:min(len(outcome.Sources), len(outcome.Results))] {
			if result := outcome.Results[index]; result.Status == Merged && source.IsReverted {
				commits = append(commits, result.Tip)
			} else if result.Status == Merged {
				commits = append(commits, source.Commit)
			}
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
