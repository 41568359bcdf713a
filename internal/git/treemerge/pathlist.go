package treemerge

// MaxPathBytes is the total length from which a list of conflicts takes no further path.
const MaxPathBytes = 1 << 20

// pathList is a list of bounded size. A repeated subtree under a long path gives far more text than its trees have.
type pathList struct {
	paths       []string
	byteCount   int
	isTruncated bool
}

// addPath calls getPath only if the list has room.
func (l *pathList) addPath(getPath func() string) {
	if l.byteCount >= MaxPathBytes {
		l.isTruncated = true
		return
	}
	path := getPath()
	l.paths, l.byteCount = append(l.paths, path), l.byteCount+len(path)
}
