package routing

import (
	"context"

	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// MergeWindowBytes is what a merge reads at once from each of its inputs.
const MergeWindowBytes = 4 << 20 / entrySize * entrySize

// RunMerge is the Source of a run that replaces others. The positions of each input follow those of the preceding one.
type RunMerge struct {
	Reader *blockcache.Reader
	Inputs []*repostate.RoutingRun
}

func (m RunMerge) countEntries(table Table) (count int64) {
	for _, run := range m.Inputs {
		for _, listed := range run.Parts {
			summary, _ := parseSummary(listed.Summary) // openPart reports the error.
			count += summary.tables[table].entryCount
		}
	}
	return count
}

func (m RunMerge) visitEntries(ctx context.Context, table Table, first, end Prefix, visit func(Entry) error) error {
	var cursors []*runCursor
	var offset uint32
	for _, run := range m.Inputs {
		cursor := &runCursor{reader: m.Reader, run: run, table: table, offset: offset, nextPartIndex: first.findPartIndex(len(run.Parts)), first: first, end: end}
		if err := cursor.readNextEntry(ctx); err != nil {
			return err
		}
		cursors, offset = append(cursors, cursor), offset+run.ObjectCount
	}
	for {
		lowest := cursors[0]
		for _, cursor := range cursors[1:] {
			if cursor.entry.Prefix < lowest.entry.Prefix {
				lowest = cursor
			}
		}
		if lowest.entry.Prefix >= end {
			return nil
		}
		if err := visit(lowest.entry); err != nil {
			return err
		}
		if err := lowest.readNextEntry(ctx); err != nil {
			return err
		}
	}
}

// runCursor reads the entries of one table of a run whose prefixes are in [first, end).
type runCursor struct {
	reader     *blockcache.Reader
	run        *repostate.RoutingRun
	table      Table
	first, end Prefix
	// offset is added to each position.
	offset uint32

	// entry has a prefix from end on after the last one.
	entry Entry
	// window holds the next slots, and unread those that follow them in their part.
	window        []byte
	unread        blockcache.Span
	nextPartIndex int
}

func (c *runCursor) readNextEntry(ctx context.Context) (err error) {
	for err == nil {
		switch {
		case len(c.window) > 0:
			if c.entry, c.window = decodeEntry(c.window), c.window[entrySize:]; c.entry.Position != noPosition {
				c.entry.Position += c.offset
				return nil
			}
		case c.unread.Length > 0:
			c.window, err = c.reader.NewAccess(ctx).Read(c.unread.Slice(0, MergeWindowBytes))
			c.unread = c.unread.Slice(MergeWindowBytes, c.unread.Length)
		case getFirstPrefix(c.nextPartIndex, len(c.run.Parts)) < c.end:
			err = c.openNextPart(ctx)
		default:
			c.entry.Prefix = c.end
			return context.Cause(ctx)
		}
	}
	return err
}

func (c *runCursor) openNextPart(ctx context.Context) error {
	opened, err := openPart(c.reader, c.run, c.nextPartIndex)
	if err != nil {
		return err
	}
	var slot int64
	if c.first > getFirstPrefix(c.nextPartIndex, len(c.run.Parts)) {
		slot, err = opened.findLowerBound(c.reader.NewAccess(ctx), c.table, c.first)
	}
	slots := opened.getTableSpan(c.table)
	c.unread, c.nextPartIndex = slots.Slice(slot*entrySize, slots.Length), c.nextPartIndex+1
	return err
}
