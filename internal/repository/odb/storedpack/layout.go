package storedpack

// section is a byte range of a stored pack.
type section struct{ offset, length int64 }

func (s section) getEnd() int64 { return s.offset + s.length }

// layout lists the sections of a trailer in stored order, after the attachment list.
type layout struct {
	pathIndex, forwardEntries, forwardTable                                           section
	rows, commitTable, commits, externals, bitmapTable, bitmaps, prefixLookup, lookup section
}

func (s *Summary) getLayout() (sections layout) {
	offset := s.PackSize + s.Attachments.ListBytes
	appendSection := func(length int64) section {
		offset += length
		return section{offset - length, length}
	}
	if graph := s.Graph; graph != nil {
		sections.pathIndex = appendSection(graph.PathIndexBytes)
		sections.forwardEntries = appendSection(graph.ForwardBytes)
		sections.forwardTable = appendSection(graph.ForwardCount * ForwardRecordSize)
	}
	sections.rows = appendSection(int64(s.ObjectCount)*GetRowSize(s.Format) + offsetSize)
	if graph := s.Graph; graph != nil {
		sections.commitTable = appendSection((graph.CommitCount + 1) * pairSize)
		sections.commits = appendSection(graph.CommitBytes)
		sections.externals = appendSection(graph.ExternalCount * int64(s.Format.Size()))
		sections.bitmapTable = appendSection((graph.BitmapCount + 1) * pairSize)
		sections.bitmaps = appendSection(graph.BitmapBytes)
		if graph.HasPrefixLookup {
			sections.prefixLookup = appendSection(graph.PrefixCount * pairSize)
		}
	}
	sections.lookup = appendSection(int64(s.ObjectCount) * pairSize)
	return sections
}
