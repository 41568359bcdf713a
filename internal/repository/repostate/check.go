package repostate

import (
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/refname"
)

const (
	// maxCheckCount bounds State.Checks, apart from the required checks of candidates.
	maxCheckCount = 20_000
	// maxCheckCountPerCommit bounds the slots that a listing of one commit's checks reads.
	maxCheckCountPerCommit = 100
)

// CheckState is the result that CI has reported.
type CheckState uint8

// The values are stored in the bucket.
const (
	// CheckPending is also the state of a check that has not been reported.
	CheckPending CheckState = iota
	CheckSuccess
	CheckFailure
)

// CheckStateNames holds the name of each CheckState.
var CheckStateNames = []string{"pending", "success", "failure"}

func (s CheckState) String() string { return CheckStateNames[s] }

// UnmarshalCBOR implements cbor.Unmarshaler.
func (s *CheckState) UnmarshalCBOR(data []byte) error {
	return decodeEnumeration(data, s, CheckFailure)
}

// ReportCheck sets the state of one check of a commit. It keeps no object reachable.
type ReportCheck struct {
	Commit object.ID  `cbor:"1,keyasint"`
	Name   string     `cbor:"2,keyasint"`
	State  CheckState `cbor:"3,keyasint,omitempty"`
	// URL and Description stay in the slot. No checkpoint holds them.
	URL         string `cbor:"4,keyasint,omitempty"`
	Description string `cbor:"5,keyasint,omitempty"`
}

// Check is a record of State.Checks.
type Check struct {
	_ struct{} `cbor:",toarray"`
	// Key concatenates the raw ID of the commit and the name.
	Key   string
	State CheckState
	// Slot is the slot from which the record's lifetime counts.
	Slot uint64
	// ReportedSlot holds the last ReportCheck, or the Create of the rename that has copied the record.
	ReportedSlot uint64
	// RequestIDs is that of a Ref. It spares a keyed report the search of the last slots.
	RequestIDs string
}

func (c Check) getKey() string  { return c.Key }
func (c Check) getSlot() uint64 { return c.Slot }

// GetName returns the name of a check of a repository with format.
func (c Check) GetName(format object.Format) string { return c.Key[format.Size():] }

func getCheckKey(commit object.ID, name string) string { return string(commit.Bytes()) + name }

// GetCheck returns the check name of commit. Without a report, that is pending and has no slot.
func (s *State) GetCheck(commit object.ID, name string) Check {
	check, _ := s.Checks.Get(getCheckKey(commit, name))
	return check
}

// ListChecks returns the reported checks of commit, in name order.
func (s *State) ListChecks(commit object.ID) []Check {
	return slices.Collect(s.Checks.WithPrefix(getCheckKey(commit, "")))
}

func validateCheckName(name string) Verdict {
	if len(name) > maxCheckNameLength || refname.Validate("refs/checks/"+name) != nil {
		return reject(Invalid, "check %.120q must be valid as the end of a ref name, with at most %d bytes", name, maxCheckNameLength)
	}
	return Verdict{}
}

func (r *ReportCheck) evaluateOperation(state *State, operation *Operation) Verdict {
	if verdict := getFirstRejection(state.checkActive(), validateCheckName(r.Name)); !verdict.IsAccepted() {
		return verdict
	}
	switch current := state.GetCheck(r.Commit, r.Name); {
	case len(r.Commit.Bytes()) != state.Format.Size():
		return reject(Invalid, "commit %s is not an ID of the object format %s", r.Commit, state.Format)
	case current.ReportedSlot > operation.GetObservedSlot() && current.State != r.State: // A delayed success must not replace a later failure.
		return Verdict{Code: Stale, ChangedSlot: current.ReportedSlot, Message: "a concurrent request gave the check another state"}
	case current.Slot == 0 && state.RecordHorizons.Checks > operation.GetObservedSlot(): // That failure may have been evicted.
		return Verdict{Code: Stale, ChangedSlot: state.RecordHorizons.Checks, Message: "checks that are newer than the request have expired"}
	case current.Slot == 0 && len(state.ListChecks(r.Commit)) >= maxCheckCountPerCommit:
		return reject(Invalid, "count of the checks of commit %s exceeds the limit of %d", r.Commit, maxCheckCountPerCommit)
	}
	return Verdict{}
}

func (r *ReportCheck) apply(state draftState, operation *Operation) {
	requestIDs := joinRequestIDs(operation.RequestID.getFingerprint(), state.GetCheck(r.Commit, r.Name).RequestIDs)
	state.addCheck(getCheckKey(r.Commit, r.Name), r.State, requestIDs)
	if state.Checks.Len() > maxCheckCount+state.countQueueEntries()*maxRequiredCheckCount {
		state.expireChecks(findEvictionHorizon(state.Checks, state.Slot))
	}
}

func (s draftState) addCheck(key string, checkState CheckState, requestIDs string) {
	s.Checks.set(s.Slot, &Check{Key: key, State: checkState, Slot: s.Slot, ReportedSlot: s.Slot, RequestIDs: requestIDs})
}

// findRequestInCheck returns the slot of the last report of the check of report if the request id has made one, and otherwise 0.
func (s *State) findRequestInCheck(id RequestID, report *ReportCheck) uint64 {
	if check := s.GetCheck(report.Commit, report.Name); id.isListedIn(check.RequestIDs) {
		return check.ReportedSlot
	}
	return 0
}

// getCheckHorizon returns the last slot with a report of the check of report whose request s may have forgotten.
// It ignores an evicted check, since every keyed report to a busy repository would otherwise search the slots.
func (s *State) getCheckHorizon(report *ReportCheck) uint64 {
	if check := s.GetCheck(report.Commit, report.Name); (Ref{RequestIDs: check.RequestIDs}).MayHaveForgottenRequests() {
		return check.ReportedSlot
	}
	return s.DeletedSlot
}

// expireChecks drops the checks through horizon. It renews the required ones of candidates, which CI would not report again.
func (s draftState) expireChecks(horizon uint64) {
	if horizon <= s.RecordHorizons.Checks {
		return
	}
	for _, queue := range s.Queues {
		names := s.listRequiredCheckNames(queue.Ref)
		for _, entry := range queue.Entries {
			for _, name := range names {
				if check := s.GetCheck(entry.Candidate, name); check.Slot != 0 && check.Slot <= horizon {
					check.Slot = s.Slot
					s.Checks.set(s.Slot, &check)
				}
			}
		}
	}
	s.RecordHorizons.Checks = horizon
	dropRecordsThrough(&s.Checks, s.Slot, horizon)
}
