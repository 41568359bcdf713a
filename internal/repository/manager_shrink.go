package repository

import (
	"slices"
	"time"
)

// The Manager cannot evict a repository that is in use, so it reduces its state instead. See journal/cache-limits.md.
const (
	// unloadOvershoot times Options.MemoryLimit is where it unloads blocks of refs.
	unloadOvershoot = 4
	// minReloadedChangeCount is four times the changes after which a checkpoint has a new ref table.
	minReloadedChangeCount = 32768
	minReloadInterval      = 10 * time.Second
	maxReloadsPerTrim      = 4
)

// unloadBlocksLocked starts with the least recently opened repository.
func (m *Manager) unloadBlocksLocked() {
	memoryLimit := unloadOvershoot * m.options.MemoryLimit
	if m.getByteCountLocked() <= memoryLimit {
		return
	}
	candidates, byteCount := m.listCandidatesLocked()
	for _, oldest := range slices.Backward(candidates) {
		if byteCount <= memoryLimit {
			return
		}
		byteCount -= oldest.repository.estimateSize()
		oldest.repository.Account.retainCharge()
		oldest.repository.Log.Refs.UnloadBlocks()
		byteCount += oldest.repository.estimateSize()
	}
}

// startReloadsLocked reloads states with many changed refs, which otherwise accumulate for as long as a repository is in use.
func (m *Manager) startReloadsLocked() {
	if m.getByteCountLocked() <= m.options.MemoryLimit {
		return
	}
	reloadCount := 0
	for _, cached := range m.listByAgeLocked() {
		log := cached.repository.Log
		if time.Since(cached.reloadedAt) >= minReloadInterval && log.NewCursor().State.Refs.CountChanges() >= minReloadedChangeCount {
			cached.reloadedAt = time.Now()
			cached.repository.Account.retainCharge()
			log.Refs.StartReload()
			if reloadCount++; reloadCount == maxReloadsPerTrim {
				return
			}
		}
	}
}
