// Package historycheck checks what git clients sent and received against packlog's
// guarantees. It sees only the clients' record, never the server or its bucket.
package historycheck

import (
	"fmt"
	"strings"
	"time"
)

// Value stands for a commit. Absent is the value of a ref that does not exist.
type Value uint32

// Absent is the zero object ID of a push command.
const Absent Value = 0

// MaxGroupSize limits the refs of a group: the refs of one directory, such as
// refs/heads/shared-1/. A push must stay inside one group.
const MaxGroupSize = 4

// Kind is the kind of an Operation.
type Kind string

// The kinds of operation.
const (
	KindList  Kind = "list"
	KindPush  Kind = "push"
	KindFetch Kind = "fetch"
	// KindProtect sets whether the group Prefix is protected against forced pushes.
	KindProtect Kind = "protect"
)

// The kinds of operation on a repository that only one client uses. That client
// compares each answer with its model, and records a mismatch as OutcomeInvalid.
const (
	KindSequentialPush Kind = "sequential push"
	KindUploadLFS      Kind = "LFS upload"
	KindRename         Kind = "rename"
	KindDelete         Kind = "delete"
	KindRestore        Kind = "restore"
	KindRestoreRef     Kind = "ref restore"
	KindCreate         Kind = "create"
	KindConfigure      Kind = "configure"
	KindCompareState   Kind = "state comparison"
	KindKeyedWrite     Kind = "keyed write"
	KindMerge          Kind = "merge"
	KindCopy           Kind = "copy of a keyed write"
)

var kinds = []Kind{
	KindList, KindPush, KindFetch, KindProtect,
	KindSequentialPush, KindUploadLFS, KindRename, KindDelete, KindRestore, KindRestoreRef, KindCreate, KindConfigure, KindCompareState,
	KindKeyedWrite, KindMerge, KindCopy,
}

// Outcome is what the client learned.
type Outcome string

// The outcomes of an operation.
const (
	OutcomeOK Outcome = "ok"
	// OutcomeRejected is "ng" for every ref of a push.
	OutcomeRejected Outcome = "rejected"
	// OutcomeExcused is a failure that the guarantees allow, such as a purged
	// object or an error that says that nothing was changed. It must have no effect.
	OutcomeExcused Outcome = "excused"
	// OutcomeUnknown is a lost reply or a server error. A push may take effect at any later time.
	OutcomeUnknown Outcome = "unknown"
	// OutcomeInvalid is an answer that is wrong in itself, such as an incomplete pack.
	OutcomeInvalid Outcome = "invalid"
)

var outcomes = []Outcome{OutcomeOK, OutcomeRejected, OutcomeExcused, OutcomeUnknown, OutcomeInvalid}

// Update is one command of a push.
type Update struct {
	Ref string `json:"ref"`
	Old Value  `json:"old"`
	New Value  `json:"new"`
}

// Operation is one exchange of a client with an instance.
type Operation struct {
	Kind       Kind   `json:"kind"`
	Repository string `json:"repository"`
	Instance   string `json:"instance"`
	// Actor numbers the subjects of the clients' tokens.
	Actor int `json:"actor,omitempty"`
	// Call and Return count from the start of the run, on one monotonic clock.
	Call    time.Duration `json:"call_ns"`
	Return  time.Duration `json:"return_ns"`
	Outcome Outcome       `json:"outcome"`
	Error   string        `json:"error,omitempty"`

	// Updates are the commands of a push.
	Updates []Update `json:"updates,omitempty"`
	// Forced is set if any of them deletes a ref or is not a fast-forward.
	Forced bool `json:"forced,omitempty"`
	// IsPossibleResend is set for a push with OutcomeRejected that was told, in place of "ng", that its actor has just applied equal updates.
	IsPossibleResend bool `json:"possible_resend,omitempty"`
	// Protected is the setting of a KindProtect.
	Protected bool `json:"protected,omitempty"`
	// Refs is a listing's answer. Every other ref under Prefix was absent.
	Prefix string           `json:"prefix,omitempty"`
	Refs   map[string]Value `json:"refs,omitempty"`
	// Wants are the commits of a fetch.
	Wants []Value `json:"wants,omitempty"`
}

func (o *Operation) String() string {
	var subject any = o.Updates
	switch o.Kind {
	case KindList:
		subject = o.Refs
	case KindProtect:
		subject = o.Protected
	case KindFetch:
		subject = o.Wants
	}
	return o.describe(subject)
}

func (o *Operation) describe(subject any) string {
	return strings.TrimSpace(fmt.Sprintf("[%.4fs, %.4fs] %s %v on %s: %s %s",
		o.Call.Seconds(), o.Return.Seconds(), o.Kind, subject, o.Instance, o.Outcome, o.Error))
}

func (o *Operation) isListing() bool { return o.Kind == KindList && o.Outcome == OutcomeOK }

// getGroup returns the directory of ref, with its trailing slash.
func getGroup(ref string) string { return ref[:strings.LastIndexByte(ref, '/')+1] }
