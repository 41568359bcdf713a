package routing

import (
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// part reads one file of a run in place. It is safe for concurrent use.
type part struct {
	file      *blockcache.File
	summary   partSummary
	partCount int
}

// openPart opens the part of run at partIndex. It does no I/O, and its error is a *blockcache.DamageError.
func openPart(reader *blockcache.Reader, run *repostate.RoutingRun, partIndex int) (*part, error) {
	listed := run.Parts[partIndex]
	summary, err := parseSummary(listed.Summary)
	if err != nil || summary.checksums.GetFileSize() != listed.Size {
		return nil, &blockcache.DamageError{Key: listed.Key, Description: errMalformedSummary.Error()}
	}
	file := reader.OpenFile(listed.Key, summary.checksums)
	file.IsRebuildable = true
	return &part{file: file, summary: summary, partCount: len(run.Parts)}, nil
}

// getTableSpan returns the slots of table.
func (p *part) getTableSpan(table Table) blockcache.Span {
	var offset int64
	for _, earlier := range p.summary.tables[:table] {
		offset += earlier.slotCount * entrySize
	}
	return p.file.GetSpan(offset, p.summary.tables[table].slotCount*entrySize)
}

// expectedDisplacement covers the distance of almost every entry from its home slot.
const expectedDisplacement = 64

// visitPositions is Reader.VisitPositions for prefixes in the part's range.
func (p *part) visitPositions(access *blockcache.Access, table Table, first, last Prefix, visit func(position uint32) bool) (isStopped bool, _ error) {
	summary, slots := p.summary.tables[table], p.getTableSpan(table)
	lastHome := summary.getHomeSlot(last, p.partCount)
	slot, err := p.findLowerBound(access, table, first)
	for ; err == nil && slot < summary.slotCount && !isStopped; slot++ {
		var entry Entry
		if entry, err = readEntry(access, slots, slot); err != nil || entry.Prefix > last || entry.Position == noPosition && slot >= lastHome {
			break
		}
		isStopped = entry.Position != noPosition && !visit(entry.Position)
	}
	return isStopped, err
}

// findLowerBound returns the first slot, from the home slot of prefix on, whose prefix is not lower. It doubles its
// steps, because the thousands of copies of a popular delta base displace the entries that follow them.
func (p *part) findLowerBound(access *blockcache.Access, table Table, prefix Prefix) (int64, error) {
	summary, slots := p.summary.tables[table], p.getTableSpan(table)
	low, high := min(summary.getHomeSlot(prefix, p.partCount), summary.slotCount), summary.slotCount
	if err := access.Require(slots.Slice(low*entrySize, expectedDisplacement*entrySize)); err != nil {
		return 0, err
	}
	for step := int64(0); low < high; step = min(2*step+1, maxSlotCount) {
		slot := low + min(step, (high-low)/2)
		entry, err := readEntry(access, slots, slot)
		if err != nil {
			return 0, err
		}
		if entry.Prefix < prefix {
			low = slot + 1
		} else {
			high = slot
		}
	}
	return low, nil
}

func readEntry(access *blockcache.Access, slots blockcache.Span, slot int64) (Entry, error) {
	encoded, err := access.Read(slots.Slice(slot*entrySize, entrySize))
	if err != nil {
		return Entry{}, err
	}
	return decodeEntry(encoded), nil
}
