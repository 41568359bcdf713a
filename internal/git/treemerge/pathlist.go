package treemerge

// MaxPathBytes is the total length from which a list of conflicts takes no further path.
const MaxPathBytes = 1 << 20

// pathList is a list of bounded size. A repeated subtree under a long path gives far more text than its trees have.
type pathList struct {
	paths       []string
	byteCount   int
	isTruncated bool
}

func (l *pathList) addPath(path string) {
	if l.byteCount >= MaxPathBytes {
		l.isTruncated = true
		return
	}
	l.paths, l.byteCount = append(l.paths, path), l.byteCount+len(path)
}

func (l *pathList) addList(other pathList) {
	l.isTruncated = l.isTruncated || other.isTruncated
	for _, path := range other.paths {
		l.addPath(path)
	}
}
