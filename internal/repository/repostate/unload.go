package repostate

import "slices"

// CountChanges returns the number of refs that override the table. Each takes about three times the memory of a stored one.
func (m *RefMap) CountChanges() (changeCount int) {
	for _, partition := range m.partitions {
		changeCount += partition.changes.Len()
	}
	return changeCount
}

// CopyWithUnloadedBlocks returns an equal of s that does not hold the loaded blocks of its detached table. s keeps them.
func (s *State) CopyWithUnloadedBlocks() *State {
	if s.Refs.GetTableSlot() == 0 {
		return s
	}
	copied, table := *s, *s.Refs.table
	table.Blocks = slices.Clone(table.Blocks)
	copied.Refs.table, copied.Refs.partitions = &table, slices.Clone(s.Refs.partitions)
	for index, block := range table.Blocks {
		if block.refs.Load() != nil {
			block = block.copyIndex()
			table.Blocks[index], copied.Refs.partitions[index].block = block, block
		}
	}
	// Only the block shows that an unborn default branch is absent, and GetHeadID must need no load.
	if missing := copied.ReadRefs(func(refs RefView) { refs.GetHeadID() }); len(missing) > 0 {
		index := s.Refs.searchPartition(s.Head)
		table.Blocks[index], copied.Refs.partitions[index] = s.Refs.table.Blocks[index], s.Refs.partitions[index]
	}
	if s.Refs.file != nil {
		copied.Refs.file = new(*s.Refs.file)
		copied.Refs.file.Table.Blocks = table.Blocks
	}
	return &copied
}
