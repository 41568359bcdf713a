package repository

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

const (
	defaultMemoryLimit = 128 << 20
	// maxRepositoryCount bounds the cost of a trim, and the memory of many small repositories.
	maxRepositoryCount = 4096
	// trimsPerIdleTimeout gives one trim a second by default.
	trimsPerIdleTimeout = 120
	// maxMemoryOvershoot times Options.MemoryLimit is where evictExcessStates starts.
	maxMemoryOvershoot = 2
	// The size of an unused repository of up to maxCachedSize is estimated in one of sizeRefreshPeriod trims.
	maxCachedSize, sizeRefreshPeriod = 256 << 10, 16
)

// Options configures a Manager. Zero values select the defaults.
type Options struct {
	// IdleTimeout is the time that an unused repository stays in memory.
	IdleTimeout time.Duration
	// MemoryLimit bounds the estimated bytes of the cached states.
	MemoryLimit int64
	// ExpectsMerges reports whether the instances merge small packs in the background. Nil means that they do not.
	ExpectsMerges func() bool
	// AdmissionHook, if not nil, decides each write of a client that adds objects.
	AdmissionHook AdmissionHook
	// FinishRename takes the remaining steps of an interrupted rename. Nil takes none.
	FinishRename func(context.Context, Rename) error
	// OnUnreadableInheritedPack, unless nil, receives each lost or damaged pack that a request finds in the inherited cache of a fork. It must not block.
	OnUnreadableInheritedPack func(fork reponame.Name, packKey string)
	// Gate, unless nil, may refuse the writes of clients.
	Gate commit.Gate
}

// Manager gives concurrent requests for a repository the same Log, so that
// they share state, syncs and slots. A state is loaded and grows after Open has
// returned, so a periodic trim enforces the limits.
type Manager struct {
	logs    *repolog.Client
	objects *odb.Cache
	options Options

	mutex   sync.Mutex
	entries map[reponame.Name]*entry
	// trimTimer and entries are nil while the Manager is empty.
	trimTimer *time.Timer
}

type entry struct {
	repository *Repository
	// idleTrimCount is the number of trims since the last Open.
	idleTrimCount int
	reloadedAt    time.Time
	// cachedSize is 0 unless the repository is small and unused. Each load of refs sums all entries under
	// the Manager's mutex, and estimating thousands of small ones would block Open for tens of milliseconds.
	cachedSize int64
	// cachedAdmissionCount is StateAccount.admissionCount before the estimate of cachedSize. A request may be admitted long after its Open.
	cachedAdmissionCount uint64
}

func (e *entry) estimateSize() int64 {
	if e.cachedSize > 0 && e.cachedAdmissionCount == e.repository.Account.admissionCount.Load() {
		return e.cachedSize
	}
	return e.repository.estimateSize()
}

// refreshCachedSize is part of each trim. Background work may change an unused repository.
func (e *entry) refreshCachedSize() {
	if e.idleTrimCount%sizeRefreshPeriod != 1 {
		return
	}
	e.cachedAdmissionCount = e.repository.Account.admissionCount.Load()
	isInUse := e.repository.Account.countRequests() > 0 // It precedes the estimate, which then covers each request that has ended.
	if e.cachedSize = e.repository.estimateSize(); e.cachedSize > maxCachedSize || isInUse {
		e.cachedSize = 0
	}
}

// NewManager returns an empty Manager. The caller closes logs and objects after it.
func NewManager(logs *repolog.Client, objects *odb.Cache, options Options) *Manager {
	options.IdleTimeout = cmp.Or(options.IdleTimeout, odb.DefaultIdleTimeout)
	options.MemoryLimit = cmp.Or(options.MemoryLimit, defaultMemoryLimit)
	if options.ExpectsMerges == nil {
		options.ExpectsMerges = func() bool { return false }
	}
	if options.FinishRename == nil {
		options.FinishRename = func(context.Context, Rename) error { return nil }
	}
	return &Manager{logs: logs, objects: objects, options: options}
}

// Open returns the repository under name. It sends no request.
func (m *Manager) Open(name reponame.Name) *Repository {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.entries == nil {
		m.entries = map[reponame.Name]*entry{}
		m.scheduleTrimLocked()
	}
	opened := m.entries[name]
	if opened == nil || opened.repository.Log.IsOutdated() {
		opened = &entry{repository: m.newRepository(name)}
		m.entries[name] = opened
	}
	opened.idleTrimCount, opened.cachedSize = 0, 0
	return opened.repository
}

func (m *Manager) newRepository(name reponame.Name) *Repository {
	log := m.logs.Open(name)
	committer := commit.NewCommitter(log, m.logs.Open)
	committer.SetGate(name, m.options.Gate)
	return &Repository{
		Name: name, Log: log, Committer: committer,
		Account:     StateAccount{name: name, log: log, evictExcessStates: m.evictExcessStates},
		NameHistory: NameHistory{name: name, log: log},
		PackMerges:  PackMergeWaiter{log: log, expectsMerges: m.options.ExpectsMerges, pushes: pushQueue{semaphore: make(chan struct{}, 1)}},
		Tip:         TipLoader{name: name, log: log, objects: m.objects},
		objects:     m.objects, openOther: m.Open, finishRename: m.options.FinishRename, FeedSemaphore: make(chan struct{}, 1), renameSemaphore: make(chan struct{}, 1),
		admissionHook:             m.options.AdmissionHook,
		onUnreadableInheritedPack: m.options.OnUnreadableInheritedPack,
	}
}

// Len returns the number of repositories in memory.
func (m *Manager) Len() int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return len(m.entries)
}

// GetByteCount returns the estimated size of the repositories in memory.
func (m *Manager) GetByteCount() int64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.getByteCountLocked()
}

// Close evicts every repository.
func (m *Manager) Close() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.trimTimer != nil {
		m.trimTimer.Stop()
	}
	m.entries, m.trimTimer = nil, nil
}

func (m *Manager) getByteCountLocked() (byteCount int64) {
	for _, cached := range m.entries {
		byteCount += cached.estimateSize()
	}
	return byteCount
}

func (m *Manager) scheduleTrimLocked() {
	m.trimTimer = time.AfterFunc(m.options.IdleTimeout/trimsPerIdleTimeout, m.trim)
}

func (m *Manager) trim() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	// The requests of a repository that was opened since the last trim probably hold it anyway.
	m.evictDownToLimitsLocked(m.options.MemoryLimit, func(cached *entry) bool { return cached.idleTrimCount > 0 })
	m.unloadBlocksLocked()
	m.startReloadsLocked()
	for name, cached := range m.entries {
		cached.refreshCachedSize()
		if cached.idleTrimCount++; cached.idleTrimCount >= trimsPerIdleTimeout {
			delete(m.entries, name)
		}
	}
	if len(m.entries) == 0 {
		m.entries, m.trimTimer = nil, nil // A map does not shrink.
	} else {
		m.scheduleTrimLocked()
	}
}

// evictExcessStates also evicts large states that were opened since the last trim. It
// keeps busy repositories, whose pushes would compete for slots from two Logs, and those that a request holds anyway.
func (m *Manager) evictExcessStates() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.evictDownToLimitsLocked(maxMemoryOvershoot*m.options.MemoryLimit, func(cached *entry) bool {
		log := cached.repository.Log
		return cached.idleTrimCount > 0 || isLargeState(log.NewCursor().State) && !log.Activity.IsBusy() && cached.repository.Account.countRequests() == 0
	})
	m.unloadBlocksLocked()
}

// evictDownToLimitsLocked evicts the least recently opened of the repositories that isEvictable selects.
func (m *Manager) evictDownToLimitsLocked(memoryLimit int64, isEvictable func(*entry) bool) {
	byteCount := m.getByteCountLocked()
	isWithinLimits := func() bool { return byteCount <= memoryLimit && len(m.entries) <= maxRepositoryCount }
	if isWithinLimits() {
		return
	}
	candidates, byteCount := m.listCandidatesLocked()
	for _, oldest := range slices.Backward(candidates) {
		if isWithinLimits() {
			return
		}
		// A request that awaits its load may open the name again, and must get the Repository that holds its admission.
		if isEvictable(oldest) && (!oldest.repository.Account.isCold() || oldest.repository.Account.countRequests() == 0) {
			byteCount -= oldest.estimateSize()
			delete(m.entries, oldest.repository.Name)
		}
	}
}

// listCandidatesLocked returns the entries that count against the limits, most recently opened first, and their size.
func (m *Manager) listCandidatesLocked() (candidates []*entry, byteCount int64) {
	candidates, byteCount = m.listByAgeLocked(), m.getByteCountLocked()
	// One state that alone exceeds the limit stays beside the others: each request would load it again.
	if index := slices.IndexFunc(candidates, m.isOversized); index >= 0 {
		byteCount -= candidates[index].repository.estimateSize()
		candidates = slices.Delete(candidates, index, index+1)
	}
	return candidates, byteCount
}

func (m *Manager) listByAgeLocked() []*entry {
	return slices.SortedFunc(maps.Values(m.entries), compareAges)
}

func (m *Manager) isOversized(cached *entry) bool {
	return cached.estimateSize() > m.options.MemoryLimit
}

func compareAges(left, right *entry) int {
	return cmp.Or(left.idleTrimCount-right.idleTrimCount, cmp.Compare(left.repository.Name, right.repository.Name))
}
