package object

// Canonicalize returns the mode that git reads in place of m, which is one of those that it writes.
func (m Mode) Canonicalize() Mode {
	const ownerExecuteBit = 0o100
	switch fileType := m & modeTypeMask; {
	case fileType == modeRegularFile && m&ownerExecuteBit != 0:
		return ModeExecutable
	case fileType == modeRegularFile:
		return ModeFile
	case fileType == ModeTree || fileType == ModeSymlink:
		return fileType
	default:
		return ModeSubmodule
	}
}

// IsRegularFile reports whether m is the mode of a file, executable or not.
func (m Mode) IsRegularFile() bool { return m&modeTypeMask == modeRegularFile }
