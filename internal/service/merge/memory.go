package merge

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"

	"github.com/veltrane/packlog/internal/git/gitattributes"
	"github.com/veltrane/packlog/internal/git/linediff"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/service/commitbuilder"
	"github.com/veltrane/packlog/internal/service/ingest"
)

// memoryPerTreeByte covers a tree's content, its parsed entries and their join with the other sides.
const memoryPerTreeByte = 6

// memoryPerCommit covers a node of the commit graph, and its entries in one search.
const memoryPerCommit = 512

// errMemoryNotFree ends an attempt of runWithinBudget.
var errMemoryNotFree = errors.New("the required memory is not free")

// memoryAccount grows the lease of one attempt with its use. It is safe for concurrent use.
type memoryAccount struct {
	lease *admission.Lease
	// maxBytes is the limit of one request.
	maxBytes int64

	mutex                                  sync.Mutex
	usedBytes, reservedBytes, refusedBytes int64
}

// runWithinBudget runs work with a lower priority than pushes, with readMemory reserved and spareMemory ready for
// its charges. Waiting for more could deadlock, so work that needs memory which is not free starts again once it has that.
func runWithinBudget(ctx context.Context, readMemory, spareMemory int64, work func(context.Context, *memoryAccount) error) error {
	ctx = admission.WithPriority(ctx, admission.Low)
	readMemory = min(readMemory, admission.ClampMemory(ctx, 2*readMemory)/2) // An estimate must leave room for the charges.
	for byteCount := admission.ClampMemory(ctx, readMemory+spareMemory); ; {
		account := &memoryAccount{maxBytes: admission.ClampMemory(ctx, math.MaxInt64), usedBytes: readMemory, reservedBytes: byteCount}
		if err := account.runAttempt(ctx, work); !errors.Is(err, errMemoryNotFree) {
			return err
		}
		// Reserve refuses what exceeds the limit of one request.
		byteCount = max(account.refusedBytes, admission.ClampMemory(ctx, readMemory+2*account.refusedBytes))
	}
}

func (a *memoryAccount) runAttempt(ctx context.Context, work func(context.Context, *memoryAccount) error) (err error) {
	if a.lease, err = admission.Reserve(ctx, admission.Memory, a.reservedBytes); err != nil {
		return err
	}
	defer a.lease.Release()
	return work(ctx, a)
}

// chargeMemory adds byteCount to the memory in use, or returns errMemoryNotFree.
func (a *memoryAccount) chargeMemory(byteCount int64) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	requiredBytes := a.usedBytes + byteCount
	if requiredBytes > a.reservedBytes {
		isResized := a.lease.TryResize(requiredBytes)
		if !isResized {
			a.refusedBytes = requiredBytes
			return errMemoryNotFree
		}
		a.reservedBytes = requiredBytes
	}
	a.usedBytes = requiredBytes
	return nil
}

// getRemainingBytes returns the largest charge that the limit of a request allows.
func (a *memoryAccount) getRemainingBytes() int64 {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.maxBytes - a.usedBytes
}

func (a *memoryAccount) refundMemory(byteCount int64) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.usedBytes -= byteCount
}

// meteredStage charges what a tree merge holds before it reads that. It is not safe for concurrent use.
type meteredStage struct {
	*commitbuilder.Stage
	memory       *memoryAccount
	chargedBytes int64
	// treeBytes is the size of the trees that the current source has read, and maxTextSize that of its largest text.
	treeBytes, maxTextSize int64
	// tableBytes is what the merge of the current source has charged itself.
	tableBytes int64
	// gitattributes holds the blobs that the new trees name .gitattributes.
	gitattributes map[object.ID]bool
	// hasLFSConfig means that a tree which was read names a .lfsconfig.
	hasLFSConfig bool
	format       object.Format
}

func newMeteredStage(objects *odb.View, memory *memoryAccount) *meteredStage {
	return &meteredStage{Stage: commitbuilder.NewStage(objects), memory: memory, gitattributes: map[object.ID]bool{}, format: objects.GetFormat()}
}

func (s *meteredStage) AddObject(objectType object.Type, content []byte) object.ID {
	if objectType == object.TypeTree {
		if entry := object.FindTreeEntry(s.format, content, gitattributes.FileName); entry.Mode.Canonicalize().IsRegularFile() && !entry.ID.IsZero() {
			s.gitattributes[entry.ID] = true
		}
	}
	return s.Stage.AddObject(objectType, content)
}

func (s *meteredStage) ReadTree(ctx context.Context, id object.ID) ([]object.TreeEntry, error) {
	size, err := s.ReadSize(ctx, id)
	if err != nil {
		return nil, err
	}
	s.treeBytes += size
	if err := s.updateCharge(); err != nil {
		return nil, err
	}
	entries, err := s.Stage.ReadTree(ctx, id)
	s.hasLFSConfig = s.hasLFSConfig || slices.ContainsFunc(entries, func(entry object.TreeEntry) bool { return string(entry.Name) == ingest.LFSConfigName })
	return entries, err
}

func (s *meteredStage) ReadBlob(ctx context.Context, id object.ID, maxSize int64) (content []byte, isWithinLimit bool, err error) {
	size, err := s.ReadSize(ctx, id)
	if err != nil || size > maxSize {
		return nil, false, err
	}
	s.maxTextSize = max(s.maxTextSize, size)
	if err := s.updateCharge(); err != nil {
		return nil, false, err
	}
	admission.Yield(ctx)
	content, err = s.Stage.ReadBlob(ctx, id)
	return content, true, errors.Join(err, ctx.Err())
}

func (s *meteredStage) ChargeMemory(byteCount int64) error {
	s.tableBytes += byteCount
	return s.updateCharge()
}

// releaseReads keeps only the charge for the new objects.
func (s *meteredStage) releaseReads() error {
	s.treeBytes, s.maxTextSize, s.tableBytes = 0, 0, 0
	return s.updateCharge()
}

func (s *meteredStage) updateCharge() error {
	const sideCount = 3
	stagedBytes := int64(s.GetByteCount())
	if max(stagedBytes, s.treeBytes) > maxRequestSize {
		return errTooLarge
	}
	// The estimate is an upper bound, so a merge is refused only if the texts themselves exceed the limit.
	otherBytes := stagedBytes + memoryPerTreeByte*s.treeBytes + s.tableBytes - s.chargedBytes
	estimate := min(otherBytes+sideCount*linediff.EstimateMemory(s.maxTextSize), s.memory.getRemainingBytes())
	addedBytes := max(otherBytes+sideCount*s.maxTextSize, estimate)
	err := s.memory.chargeMemory(addedBytes)
	if err == nil {
		s.chargedBytes += addedBytes
	}
	return err
}
