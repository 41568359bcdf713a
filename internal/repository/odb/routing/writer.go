package routing

import (
	"bufio"
	"context"
	"io"
	"slices"
	"sort"

	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// Source supplies the entries of a new run.
type Source interface {
	// countEntries returns the size of table in all parts.
	countEntries(table Table) int64
	// visitEntries calls visit, in order, for the entries of table with a prefix in [first, end).
	visitEntries(ctx context.Context, table Table, first, end Prefix, visit func(Entry) error) error
}

// WritePart writes the part at partIndex of a run of partCount parts. The result has no Key and Base.
func WritePart(ctx context.Context, output io.Writer, source Source, partIndex, partCount int) (*repostate.Pack, error) {
	var summary partSummary
	var checksums blockcache.ChecksumWriter
	buffered := bufio.NewWriterSize(io.MultiWriter(output, &checksums), blockcache.BlockSize)
	for table := range TableCount {
		expectedCount := source.countEntries(table) / int64(partCount)
		writer := tableWriter{output: buffered, partCount: partCount, summary: tableSummary{homeCount: expectedCount + expectedCount/entriesPerFreeSlot}}
		if err := source.visitEntries(ctx, table, getFirstPrefix(partIndex, partCount), getFirstPrefix(partIndex+1, partCount), writer.addEntry); err != nil {
			return nil, err
		}
		summary.tables[table] = writer.summary
	}
	if err := buffered.Flush(); err != nil {
		return nil, err
	}
	var checksumTable []byte
	checksumTable, summary.checksums = checksums.FinishTable()
	_, err := output.Write(checksumTable)
	return &repostate.Pack{Size: summary.checksums.GetFileSize(), Summary: summary.encodeSummary()}, err
}

type tableWriter struct {
	output     *bufio.Writer
	partCount  int
	summary    tableSummary
	lastPrefix Prefix
}

func (w *tableWriter) addEntry(entry Entry) error {
	for home := w.summary.getHomeSlot(entry.Prefix, w.partCount); w.summary.slotCount < home; {
		_ = w.writeSlot(Entry{w.lastPrefix, noPosition}) // A bufio.Writer returns its error again.
	}
	w.lastPrefix = entry.Prefix
	w.summary.entryCount++
	return w.writeSlot(entry)
}

func (w *tableWriter) writeSlot(entry Entry) error {
	w.summary.slotCount++
	_, err := w.output.Write(entry.appendEncoding(w.output.AvailableBuffer()))
	return err
}

// EntryList is a Source in memory. The zero value is empty.
type EntryList struct {
	tables   [TableCount][]Entry
	isSorted bool
}

// NewEntryList returns a list with room for entryCount entries.
func NewEntryList(entryCount int) *EntryList {
	return &EntryList{tables: [TableCount][]Entry{AllObjects: make([]Entry, 0, entryCount)}}
}

// CountObjects returns the position of the next object.
func (l *EntryList) CountObjects() uint32 { return uint32(len(l.tables[AllObjects])) }

// AddObject gives the next position to an object. It must precede WritePart.
func (l *EntryList) AddObject(prefix Prefix, isCommitOrTag bool) {
	entry := Entry{prefix, l.CountObjects()}
	l.tables[AllObjects] = append(l.tables[AllObjects], entry)
	if isCommitOrTag {
		l.tables[Commits] = append(l.tables[Commits], entry)
	}
}

// Truncate removes the objects from position on.
func (l *EntryList) Truncate(position uint32) {
	for table, entries := range l.tables {
		l.tables[table] = slices.DeleteFunc(entries, func(entry Entry) bool { return entry.Position >= position })
	}
}

func (l *EntryList) countEntries(table Table) int64 { return int64(len(l.tables[table])) }

func (l *EntryList) visitEntries(_ context.Context, table Table, first, end Prefix, visit func(Entry) error) (err error) {
	for index := 0; !l.isSorted && index < len(l.tables); index++ {
		slices.SortFunc(l.tables[index], Entry.Compare)
	}
	l.isSorted = true
	entries := l.tables[table]
	index := sort.Search(len(entries), func(index int) bool { return entries[index].Prefix >= first })
	for ; err == nil && index < len(entries) && entries[index].Prefix < end; index++ {
		err = visit(entries[index])
	}
	return err
}
