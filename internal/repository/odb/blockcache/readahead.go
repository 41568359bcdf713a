package blockcache

import (
	"context"
	"slices"
	"sync/atomic"
)

// A Reader may read ahead an allowance, which doubles with each round trip up
// to its maximum, plus readAheadRatio times the bytes that it has read. So its
// loads follow what it reads, whatever the size of the files and of the cache:
// see journal/long-histories.md.
const (
	minReadAheadAllowance = 4 << 20
	maxAllowanceDoublings = 3
	readAheadRatio        = 2
)

// Round is one sequential load of a Reader.
type Round struct {
	Misses []Span
	// Index is the number of rounds that the Reader has waited for.
	Index int
	// Budget is the most bytes that the round may load besides Misses.
	Budget int64
}

// ReadAheadFunc returns the spans to load together with a round's misses, the
// most useful first. Those that exceed the rest of the budget are skipped.
type ReadAheadFunc func(context.Context, Round) []Span

type readAheadState struct {
	plan       ReadAheadFunc
	roundCount atomic.Int64
	// balance is the bytes that reads have earned, less those read ahead.
	balance atomic.Int64
}

// CountRounds returns the number of sequential loads that reads have started. A wait for a load that is in flight is none.
func (r *Reader) CountRounds() int { return int(r.readAhead.roundCount.Load()) }

// markRead credits the first read of the block at fileIndex.
func (f *File) markRead(fileIndex int64) {
	readBlocks, bit := &f.chunks[fileIndex/blocksPerChunk].readBlocks, uint64(1)<<(fileIndex%blocksPerChunk)
	if readBlocks.Load()&bit == 0 && readBlocks.Or(bit)&bit == 0 {
		f.reader.readAhead.balance.Add(readAheadRatio * BlockSize)
	}
}

// planReadAhead returns the spans to load with misses. Together they take at
// most half of the pins, so that none of them releases another before its use.
func (r *Reader) planReadAhead(ctx context.Context, misses []Span, roundIndex int) (accepted []Span) {
	allowance := int64(minReadAheadAllowance) << min(roundIndex, maxAllowanceDoublings)
	budget := min(allowance+r.readAhead.balance.Load(), r.getPinLimit()/2-int64(len(misses))*BlockSize)
	planned := requestSet{}
	for _, miss := range misses {
		planned.addSpan(miss)
	}
	if misses = slices.DeleteFunc(slices.Clone(misses), isInAttachment); len(misses) == 0 {
		return nil
	}
	for _, span := range r.readAhead.plan(ctx, Round{Misses: misses, Index: roundIndex, Budget: budget}) {
		if byteCount := planned.countNewBytes(span); byteCount > 0 && byteCount <= budget {
			planned.addSpan(span)
			accepted, budget = append(accepted, span), budget-byteCount
			r.readAhead.balance.Add(-byteCount)
		}
	}
	return accepted
}

// requestSet holds the blocks that a round is about to load.
type requestSet map[*chunkSlot]blockMask

func (s requestSet) addSpan(span Span) {
	for index, mask := range span.iterateChunks() {
		s[&span.File.chunks[index]] |= mask
	}
}

// countNewBytes returns the size of the blocks of span that are not in s, in memory or in flight.
func (s requestSet) countNewBytes(span Span) (byteCount int64) {
	for index, mask := range span.iterateChunks() {
		if mask &^= s[&span.File.chunks[index]]; mask != 0 {
			byteCount += int64((mask & span.File.getChunk(index).getAbsentMask()).countBlocks()) * BlockSize
		}
	}
	return byteCount
}
