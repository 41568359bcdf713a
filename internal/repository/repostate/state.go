// Package repostate is the state machine of one repository: the operations in
// its log, the rules that decide them, and the state that they produce. It has
// no I/O, clock or goroutine.
//
// The writer of a slot decides operations with State.Decide. Every reader applies
// the resulting SlotRecord with State.Apply and never evaluates a rule again.
package repostate

import (
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// DefaultHead is the unborn HEAD of a repository that has no branch yet.
const DefaultHead = "refs/heads/main"

// Status is the life cycle phase of a repository name.
type Status uint8

// The values are stored in the bucket.
const (
	// Absent means that the name has never held a repository.
	Absent Status = iota
	// Active means that the repository serves reads and writes.
	Active
	// Frozen means that the repository is read-only while it is renamed to RenameTarget.
	Frozen
	// Deleted means that the name is free again.
	Deleted
	// Redirected means that the repository was renamed to RenameTarget.
	Redirected
)

// String returns the status in lower case.
func (s Status) String() string {
	return [...]string{"absent", "active", "frozen", "deleted", "redirected"}[s]
}

// State is an immutable snapshot of a repository after a slot. The zero value
// is the state before the first slot.
type State struct {
	Metadata
	Refs RefMap
	// LFSObjects holds the Git LFS objects by their hexadecimal SHA-256.
	LFSObjects Map[LFSObject]
	// RemovedLFSObjects holds, sorted, the first 64 bits of the OID of every object that a purge has removed.
	// Only a Create or an operation that calls raiseDeltaHorizon changes it, so later delta checkpoints omit it.
	RemovedLFSObjects []uint64
	// Checks, RequestIndex and RequestKeys are the expiring tables.
	Checks       Map[Check]
	RequestIndex Map[IndexedRequest]
	RequestKeys  Map[IndexedRequest]
	// IsIncomplete means that a SlotRecord with IsLost was applied after the last Reset. Only past states can be.
	IsIncomplete bool
	// hasEarlierVersion means that the last applied slot or checkpoint is stored in a format version before FormatVersion.
	hasEarlierVersion bool
	decided           decidedSet
	recent            recentChanges
	evicted           evictedTombstones
}

// GetHeadID returns the value of the default branch, or the zero ID if it does not exist.
func (s *State) GetHeadID() object.ID {
	head, _ := s.Refs.get(s.Head)
	return head.ID
}

// Metadata is the part of a State that every checkpoint stores whole.
type Metadata struct {
	// Slot is the last applied slot. Slots are numbered from 1.
	Slot uint64 `cbor:"1,keyasint"`
	// Stamp is that of the record in Slot.
	Stamp `cbor:"2,keyasint"`
	// Sequence counts accepted operations, and so orders those inside one slot.
	Sequence uint64 `cbor:"3,keyasint"`
	Status   Status `cbor:"4,keyasint"`
	Settings `cbor:"5,keyasint"`
	// CreatedSlot and CreatedAt identify the repository among those that have held the name.
	CreatedSlot uint64    `cbor:"6,keyasint"`
	CreatedAt   Timestamp `cbor:"7,keyasint"`
	// RenameTarget and FrozenSlot are set if Status is Frozen or Redirected.
	RenameTarget reponame.Name `cbor:"8,keyasint,omitempty"`
	FrozenSlot   uint64        `cbor:"9,keyasint,omitempty"`

	// Packs holds the live packs, oldest first. Here and in Retained, a placeholder may stand for sealed ones: see Pack.IsCohort.
	Packs []*Pack `cbor:"10,keyasint,omitempty"`
	// RoutingRuns is the index of the packs that no merge will rewrite.
	RoutingRuns RoutingRuns `cbor:"130,keyasint,omitempty"`
	// SealSlot is the slot of the last Seal that has formed a cohort. No rule reads it.
	SealSlot uint64 `cbor:"230,keyasint,omitempty"`
	// LFSPrefixes holds the key prefixes under which LFSObjects are stored. They
	// have no Base, Size or Summary. Pins protect an LFS prefix as they protect a pack.
	LFSPrefixes []*Pack `cbor:"11,keyasint,omitempty"`
	// Retained holds the packs and LFS prefixes that are no longer live but pinned.
	Retained []RetainedPack `cbor:"12,keyasint,omitempty"`
	Pins     []Pin          `cbor:"13,keyasint,omitempty"`
	Sources  []Source       `cbor:"14,keyasint,omitempty"`
	// RetainedCohorts lists, oldest first, the cohorts of packs in Retained. RetainedSealSlot is the slot of the last SealRetained.
	RetainedCohorts  []*Cohort `cbor:"216,keyasint,omitempty"`
	RetainedSealSlot uint64    `cbor:"217,keyasint,omitempty"`
	// RefFiles holds the protected ref files of the forks that have held the name.
	RefFiles []RefFileUse `cbor:"215,keyasint,omitempty"`

	// Floor is the lowest Pack.Base with which a pack may still become live.
	Floor uint64 `cbor:"15,keyasint,omitempty"`
	// ValidationFloor is the lowest Operation.ValidatedAt that is still accepted.
	ValidationFloor uint64 `cbor:"16,keyasint,omitempty"`
	// LastDiscardSlot is the last slot that may have made objects unreachable.
	// Pruning has work to do while it is greater than PrunedThroughSlot.
	LastDiscardSlot   uint64 `cbor:"17,keyasint,omitempty"`
	PrunedThroughSlot uint64 `cbor:"18,keyasint,omitempty"`
	// LFSFloor is the slot of the last CondemnLFSObjects or RetireLFSObjects. No Git LFS key with a lower base can be registered.
	LFSFloor uint64 `cbor:"80,keyasint,omitempty"`
	// CondemnedLFSObjects holds the sorted OIDs of the objects that a purge is about to remove.
	CondemnedLFSObjects []string `cbor:"81,keyasint,omitempty"`
	// StagedSegmentCount counts the accepted Condemn operations that had a SegmentNumber.
	StagedSegmentCount uint64 `cbor:"60,keyasint,omitempty"`
	// RegroupedSequence is the lowest Pack.AddedAt of a segment that a regrouping may still have to examine.
	RegroupedSequence uint64 `cbor:"131,keyasint,omitempty"`
	// LastPromotion may be outdated: see GetPromotedCommit.
	LastPromotion Promotion `cbor:"70,keyasint,omitzero"`
	// DeduplicatedSlot is the slot of the last Replace with Holders.
	DeduplicatedSlot uint64 `cbor:"71,keyasint,omitempty"`
	// Spared is zero after any operation but a Condemn that may drop objects.
	Spared SparedCopies `cbor:"110,keyasint,omitzero"`

	// Tombstones lists every ref deletion after slot TombstoneHorizon, oldest first.
	Tombstones       []Tombstone `cbor:"19,keyasint,omitempty"`
	TombstoneHorizon uint64      `cbor:"20,keyasint,omitempty"`

	// DeletedSlot is the slot of the last Delete, and ConfiguredSlot that of the last Configure or Freeze.
	DeletedSlot    uint64 `cbor:"21,keyasint,omitempty"`
	ConfiguredSlot uint64 `cbor:"22,keyasint,omitempty"`
	// FirstSlot is CreatedSlot, except that undoing the last deletion keeps it. Earlier slots belong to former repositories.
	FirstSlot uint64 `cbor:"23,keyasint,omitempty"`
	// RenameTargetSlot is the Freeze.TargetSlot of the last Freeze.
	RenameTargetSlot uint64   `cbor:"24,keyasint,omitempty"`
	Receipts         Receipts `cbor:"25,keyasint,omitempty"`

	// HasUploadShards reports that some slot has asked for sharded uploads, so collection must list the shards.
	HasUploadShards bool `cbor:"39,keyasint,omitempty"`
	// EmptyMergeSlot is the last slot that decided merge requests without moving their ref.
	EmptyMergeSlot uint64 `cbor:"40,keyasint,omitempty"`

	// Hash is that of Slot, or zero if that has an earlier format version. Compare states by GetPosition.
	Hash      SlotHash     `cbor:"26,keyasint,omitzero"`
	LastReset ResetSummary `cbor:"27,keyasint,omitzero"`
	// Queues holds the merge queues that have open entries, sorted by ref.
	Queues         []*Queue       `cbor:"160,keyasint,omitempty"`
	RecordHorizons RecordHorizons `cbor:"161,keyasint,omitzero"`
	// RefLeases holds those that had not expired at Time, oldest first.
	RefLeases []RefLease `cbor:"28,keyasint,omitempty"`
	// AcceptedDigest is that of the record in Slot.
	AcceptedDigest UploadDigest `cbor:"29,keyasint,omitzero"`
	HeadHistory    HeadHistory  `cbor:"35,keyasint,omitzero"`
	// SlotReservationSeconds is the lifetime of a ReserveSlot in Slot, or 0.
	SlotReservationSeconds uint8 `cbor:"32,keyasint,omitempty"`
}

// Settings is the configuration of a repository.
type Settings struct {
	Format object.Format `cbor:"1,keyasint,omitempty"`
	// Head is the full name of the default branch. It is empty only if the repository does not exist.
	Head string `cbor:"2,keyasint,omitempty"`
	// HeadIsExplicit is false if pushes choose Head while it names no existing branch.
	HeadIsExplicit bool `cbor:"3,keyasint,omitempty"`
	// Protected holds the refname patterns that refuse deletes and forced updates.
	Protected []string `cbor:"4,keyasint,omitempty"`
	// ForkedFrom and RenamedFrom name the origin, and OriginSlot is a slot in
	// its log: for a rename, its FrozenSlot.
	ForkedFrom  reponame.Name `cbor:"5,keyasint,omitempty"`
	RenamedFrom reponame.Name `cbor:"6,keyasint,omitempty"`
	OriginSlot  uint64        `cbor:"7,keyasint,omitempty"`
	// FormatIsUndecided leaves Format to the first push. Git LFS sets it, as its uploads precede that push.
	FormatIsUndecided bool             `cbor:"8,keyasint,omitempty"`
	MissingLFSObjects MissingLFSPolicy `cbor:"9,keyasint,omitempty"`
	// RefRules is sorted by pattern.
	RefRules []RefRule `cbor:"10,keyasint,omitempty"`
	// RefRulesChangedAt stands for the time of an update that an earlier format did not record.
	RefRulesChangedAt Timestamp `cbor:"11,keyasint,omitempty"`
	// IsImporting hides a repository that the first batch of an import has created, until a push sets a ref.
	IsImporting bool `cbor:"20,keyasint,omitempty"`
}

// MissingLFSPolicy decides a push with a Git LFS pointer whose object the repository lacks.
type MissingLFSPolicy uint8

// The values are stored in the bucket.
const (
	// RejectMissingLFS rejects the push.
	RejectMissingLFS MissingLFSPolicy = iota
	// AllowMissingLFS accepts it, for a repository whose objects are on another server.
	AllowMissingLFS
)

// String returns "reject" or "allow".
func (p MissingLFSPolicy) String() string {
	if p == AllowMissingLFS {
		return "allow"
	}
	return "reject"
}

// Ref is one named object ID.
type Ref struct {
	_    struct{} `cbor:",toarray"`
	Name string
	ID   object.ID
	// Peeled is the first object that is not a tag if ID is a tag, and zero otherwise.
	Peeled object.ID
	// Slot is the slot of the last update.
	Slot uint64
	// UpdatedAt and UpdatedBy are the time and actor of the last update. A fork, rename or restore keeps
	// them. They are zero if that update has an earlier format version.
	UpdatedAt Timestamp
	UpdatedBy string
	// PackSequence is the State.Sequence of the last update if that carried a pack, and otherwise 0. See State.ListTipPacks.
	PackSequence uint64 `cbor:"-"`
	// RequestIDs identifies the requests of the last updates.
	RequestIDs string `cbor:"-"`
	// isPartial marks, inside a RefMap, a change that lacks the RequestIDs of the stored ref that it replaced.
	isPartial bool
}

func (r Ref) getKey() string  { return r.Name }
func (r Ref) getSlot() uint64 { return r.Slot }

// Exists reports whether the name holds a readable repository.
func (s *State) Exists() bool { return s.Status == Active || s.Status == Frozen }

// AcceptsAnyFormat reports whether the next push chooses the object format.
func (s *State) AcceptsAnyFormat() bool { return !s.Exists() || s.FormatIsUndecided }
