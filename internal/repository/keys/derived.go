package keys

import (
	"fmt"
	"regexp"
	"strings"

	"github.com/veltrane/packlog/internal/repository/reponame"
)

// The prefixes of the keys that no state refers to. Such a key may be deleted at
// any time, and its readers ignore content from a slot below the validation floor.
const (
	// DerivedRoot holds keys that collection deletes a grace period after they were written.
	DerivedRoot = "derived/"
	// HintsRoot holds fixed keys that stay while a repository is idle. Collection
	// deletes them after a pruning, a deletion or a rename.
	HintsRoot = "hints/"
)

// DerivedKind is the directory of one kind of key under DerivedRoot.
type DerivedKind string

// ClonePack is a plain git pack that clients download from the store.
const ClonePack DerivedKind = "clone"

// MergeRequest is a request that waits to be merged into a ref.
const MergeRequest DerivedKind = "merge"

// Version3MergeKey is how format version 3 stored the idempotency key of a merge. Nothing writes one any more.
const Version3MergeKey DerivedKind = "first-merge"

// MergeSourceNotice names a repository that is about to merge a commit of this one.
const MergeSourceNotice DerivedKind = "merge-source"

// ResetCopy holds the bytes of a slot that a repair appended.
const ResetCopy DerivedKind = "reset"

// A bucket of format version 2 may hold markers of these kinds. Nothing reads them, and collection deletes them.
const obsoleteLFSClient, obsoleteLFSRejection DerivedKind = "lfs-client", "lfs-rejected"

// LFSRefusal holds the admission service's message for a refused Git LFS upload.
const LFSRefusal DerivedKind = "lfs-refusal"

// LFSWrite marks a writer whose Git LFS objects may still reach the store.
const LFSWrite DerivedKind = "lfs-write"

// LogCopy is a copy of slots.
const LogCopy DerivedKind = "log"

// RemoteTransfer shows that a fetch from or a push to a remote is running, or how it has failed.
const RemoteTransfer DerivedKind = "transfer"

// RepackClaim marks a period in which an instance repacks the repository, or one group of its packs, or promotes its default branch.
const RepackClaim DerivedKind = "repack"

// StagedWrite is the encrypted content of a write that awaits the admission service.
const StagedWrite DerivedKind = "admission"

// UnpinnedPacks lists the packs whose grace period began with the release of a pin.
const UnpinnedPacks DerivedKind = "unpinned"

// These kinds spare prunings reads, and stay for longer than the retention period.
const (
	// ReferenceList lists the objects that one pack refers to and lacks.
	ReferenceList DerivedKind = "references"
	// DiscardList lists the values that refs lost in a range of slots.
	DiscardList DerivedKind = "discards"
)

// derivedNameSyntax holds the names of each kind that collection deletes. Other programs may share the bucket.
var derivedNameSyntax = map[DerivedKind]*regexp.Regexp{
	ClonePack:            regexp.MustCompile(`^[0-9a-f]+-[0-9a-f]+(-[a-z]+-[0-9a-f]+)?\.(demand|claim|check|pack|tips)$`),
	Version3MergeKey:     regexp.MustCompile(`^([0-9a-f]{16}|claims/[0-9a-f]{16}/[0-9a-f]{12}-[0-9a-f]{32}(\.confirmed)?|deletions/[0-9a-f]{32}|0-aged-[0-9a-f]{1,16}|0-clock-[0-9a-f]{1,16}(-[0-9a-f]{16})?)$`),
	obsoleteLFSClient:    regexp.MustCompile(`^[0-9a-f]{64}$`),
	obsoleteLFSRejection: regexp.MustCompile(`^[0-9a-f]{64}$`),
	LFSRefusal:           regexp.MustCompile(`^[0-9a-f]{64}/[0-9a-f]{64}$`),
	LFSWrite:             regexp.MustCompile(`^[0-9a-f]{1,16}-[0-9a-f]{16}$`),
	LogCopy:              regexp.MustCompile(`^tail$`),
	MergeRequest:         regexp.MustCompile(`^[0-9a-f]{64}/[0-9a-f]{12}-`),
	MergeSourceNotice:    regexp.MustCompile(`^[0-9a-f]{16}-[0-9a-f]{40,64}-[0-9a-f]{16}$`),
	RemoteTransfer:       regexp.MustCompile(`^[0-9a-f]{64}$`),
	ResetCopy:            regexp.MustCompile(`^[0-9a-f]{1,10}$`),
	RepackClaim:          regexp.MustCompile(`^[0-9a-f]{1,16}(-promotion|-pruning|-[0-9a-f]{16})?$`),
	ReferenceList:        regexp.MustCompile(`^[0-9a-f]{64}$`),
	DiscardList:          regexp.MustCompile(`^[0-9a-f]{1,16}-[0-9a-f]{1,16}$`),
	StagedWrite:          regexp.MustCompile(`^[0-9a-f]{64}$`),
	UnpinnedPacks:        regexp.MustCompile(`^[0-9a-f]{64}$`),
}

// GetDerivedKey returns the key of name, which may contain "/", among the keys of kind.
func GetDerivedKey(repository reponame.Name, kind DerivedKind, name string) string {
	return GetPrefix(DerivedRoot, repository) + string(kind) + "/" + name
}

// GetLFSWriteKey returns the key of an LFSWrite marker for the repository of slot.
func GetLFSWriteKey(repository reponame.Name, slot uint64, nonce [8]byte) string {
	return GetDerivedKey(repository, LFSWrite, fmt.Sprintf("%x-%x", slot, nonce))
}

// ParseLFSWriteKey is the inverse of GetLFSWriteKey.
func ParseLFSWriteKey(key string) (slot uint64, ok bool) {
	kind, name, isDerived := ParseDerivedKey(key)
	digits, _, _ := strings.Cut(name, "-")
	slot, ok = parseNumber(digits)
	return slot, ok && isDerived && kind == LFSWrite
}

// ParseDerivedKey is the inverse of GetDerivedKey. It returns false for a key that packlog does not write.
func ParseDerivedKey(key string) (kind DerivedKind, name string, ok bool) {
	repository, rest, _ := splitKey(key)
	directory, name, _ := strings.Cut(rest, "/")
	kind = DerivedKind(directory)
	syntax, isKnown := derivedNameSyntax[kind]
	parsed, err := reponame.Parse(repository)
	return kind, name, strings.HasPrefix(key, DerivedRoot) && err == nil && string(parsed) == repository && isKnown && syntax.MatchString(name)
}

// HintKind is the name of a key under HintsRoot.
type HintKind string

// The hints are copies of blocks of the default branch's tree cache.
const (
	// TipHint holds blocks of its base.
	TipHint HintKind = "tip"
	// LayersHint holds blocks of the layers above the base, which change with each refresh.
	LayersHint HintKind = "layers"
	// UploadsHint holds the uploads since that refresh, which change with each update of the branch.
	UploadsHint HintKind = "uploads"
)

// HintKinds lists every kind.
var HintKinds = []HintKind{TipHint, LayersHint, UploadsHint}

// GetHintKey returns the only key of kind in repository.
func GetHintKey(repository reponame.Name, kind HintKind) string {
	return GetPrefix(HintsRoot, repository) + string(kind)
}

// ListHintKeys returns every key that repository can have under HintsRoot.
func ListHintKeys(repository reponame.Name) []string {
	hintKeys := make([]string, len(HintKinds))
	for index, kind := range HintKinds {
		hintKeys[index] = GetHintKey(repository, kind)
	}
	return hintKeys
}
