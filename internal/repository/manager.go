package repository

import (
	"cmp"
	"sync"
	"time"

	"github.com/veltrane/packlog/internal/odb"
	"github.com/veltrane/packlog/internal/repolog"
	"github.com/veltrane/packlog/internal/reponame"
)

const (
	defaultIdleTimeout = 4 * time.Minute
	defaultMemoryLimit = 128 << 20
	// sizeCheckInterval is the number of repositories added between two checks of the memory limit.
	sizeCheckInterval = 16
)

// Options configures a Manager. Zero values select the defaults.
type Options struct {
	// IdleTimeout is the longest time that an unused repository stays in memory.
	IdleTimeout time.Duration
	// MemoryLimit bounds the estimated bytes of the cached states.
	MemoryLimit int64
}

// Manager gives concurrent requests for a repository the same Log, so that
// they share state, syncs and slots. It evicts by generations: a repository
// that nobody opens between two rotations is dropped.
type Manager struct {
	logs    *repolog.Client
	objects *odb.Cache
	options Options

	mutex             sync.Mutex
	current, previous map[reponame.Name]*Repository
	// rotationTimer is nil while the Manager is empty.
	rotationTimer *time.Timer
}

// NewManager returns an empty Manager. The caller closes logs and objects after it.
func NewManager(logs *repolog.Client, objects *odb.Cache, options Options) *Manager {
	options.IdleTimeout = cmp.Or(options.IdleTimeout, defaultIdleTimeout)
	options.MemoryLimit = cmp.Or(options.MemoryLimit, defaultMemoryLimit)
	return &Manager{logs: logs, objects: objects, options: options, current: map[reponame.Name]*Repository{}}
}

// Open returns the repository under name. It sends no request.
func (m *Manager) Open(name reponame.Name) *Repository {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if repository := m.current[name]; repository != nil {
		return repository
	}
	repository := m.previous[name]
	if repository == nil {
		repository = &Repository{Name: name, Log: m.logs.Open(name), objects: m.objects}
	}
	if len(m.current)%sizeCheckInterval == 0 && m.isGenerationFull() {
		m.rotateLocked()
	}
	delete(m.previous, name)
	m.current[name] = repository
	if m.rotationTimer == nil {
		m.rotationTimer = time.AfterFunc(m.options.IdleTimeout/2, m.rotateOnTimer)
	}
	return repository
}

// Len returns the number of repositories in memory.
func (m *Manager) Len() int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return len(m.current) + len(m.previous)
}

// Close evicts every repository.
func (m *Manager) Close() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.rotationTimer != nil {
		m.rotationTimer.Stop()
	}
	m.current, m.previous, m.rotationTimer = map[reponame.Name]*Repository{}, nil, nil
}

func (m *Manager) isGenerationFull() bool {
	const maxGenerationLength = 2048 // It bounds the cost of this check.
	size := int64(0)
	for _, repository := range m.current {
		size += repository.estimateSize()
	}
	return size > m.options.MemoryLimit/2 || len(m.current) >= maxGenerationLength
}

func (m *Manager) rotateLocked() {
	m.current, m.previous = map[reponame.Name]*Repository{}, m.current
}

func (m *Manager) rotateOnTimer() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.rotateLocked()
	m.rotationTimer = nil
	if len(m.previous) > 0 {
		m.rotationTimer = time.AfterFunc(m.options.IdleTimeout/2, m.rotateOnTimer)
	}
}
