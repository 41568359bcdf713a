package repostate

import "fmt"

// VerdictCode classes a verdict by what the requester should do next.
type VerdictCode uint8

// The values are stored in the bucket.
const (
	// Accepted means that the operation took effect.
	Accepted VerdictCode = iota
	// Fenced means that collection may have deleted the pack: upload it again.
	Fenced
	// Revalidate means that the operation relied on an outdated state: build it again.
	Revalidate
	// Stale means that a ref does not have the expected old value.
	Stale
	// NameConflict means that one ref name would be a directory of another.
	NameConflict
	// Protected means that the update deletes or rewinds a protected ref.
	Protected
	// Invalid means that the operation is malformed or contradicts the settings.
	Invalid
	// NotFound means that the repository, or the pin to restore from, does not exist.
	NotFound
	// AlreadyExists means that the name holds a repository.
	AlreadyExists
	// Renamed means that the repository is frozen for a rename, or was renamed.
	Renamed
	// Superseded means that another operation changed the same packs or settings first.
	Superseded
	// Unverified means that the state cannot tell whether the preconditions hold: check them with Operation.CheckRecord.
	Unverified
	// Duplicate means that a copy of the request has a verdict. ChangedSlot is the result of State.FindRequest.
	Duplicate
	// Restricted means that a limit of the requester's credential, or a setting of the namespace, forbids the operation.
	Restricted
	verdictCodeCount
)

// String returns the code in snake case.
func (c VerdictCode) String() string {
	return [...]string{
		"accepted", "fenced", "revalidate", "stale", "name_conflict", "protected",
		"invalid", "not_found", "already_exists", "renamed", "superseded", "unverified", "duplicate", "restricted",
	}[c]
}

// Verdict is the decision on an operation. The zero value accepts it.
type Verdict struct {
	Code VerdictCode `cbor:"1,keyasint,omitempty"`
	// Ref names the update that caused the rejection of a push, if one did.
	Ref string `cbor:"2,keyasint,omitempty"`
	// Message explains a rejection to the requester, in one line.
	Message string `cbor:"3,keyasint,omitempty"`
	// ChangedSlot is the slot of the change that violates a precondition, if one does.
	ChangedSlot uint64 `cbor:"4,keyasint,omitempty"`
}

// IsAccepted reports whether the operation took effect.
func (v Verdict) IsAccepted() bool { return v.Code == Accepted }

func reject(code VerdictCode, format string, arguments ...any) Verdict {
	return Verdict{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// getFirstRejection returns the first of verdicts that is a rejection, or acceptance.
func getFirstRejection(verdicts ...Verdict) Verdict {
	for _, verdict := range verdicts {
		if !verdict.IsAccepted() {
			return verdict
		}
	}
	return Verdict{}
}
