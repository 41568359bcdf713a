package object

// Commit is a parsed commit. Its byte slices point into the parsed content.
type Commit struct {
	Tree    ID
	Parents []ID
	// Author and Committer are encoded signatures (see ParseSignature), or nil
	// if the header is missing.
	Author, Committer []byte
	// ExtraHeaders holds the remaining header lines, such as gpgsig.
	ExtraHeaders []byte
	Message      []byte
}

// ParseCommit parses a commit. Like git, it requires only the tree and parent
// headers to be well formed.
func ParseCommit(format Format, content []byte) (Commit, error) {
	var commit Commit
	var found bool
	if commit.Tree, content, found = cutIDHeader(format, content, "tree "); !found {
		return Commit{}, newInvalidError("commit has no valid tree header")
	}
	for hasPrefix(content, "parent ") {
		var parent ID
		if parent, content, found = cutIDHeader(format, content, "parent "); !found {
			return Commit{}, newInvalidError("commit has a malformed parent header")
		}
		commit.Parents = append(commit.Parents, parent)
	}
	commit.Author, content, _ = cutHeader(content, "author ")
	commit.Committer, content, _ = cutHeader(content, "committer ")
	commit.ExtraHeaders, commit.Message = splitMessage(content)
	return commit, nil
}

// GetCommitTime returns the committer's time in Unix seconds, or 0 if it is malformed.
func (c *Commit) GetCommitTime() int64 {
	seconds, _ := parseSignatureTime(c.Committer)
	return seconds
}

// EncodeCommit returns the content of commit.
func EncodeCommit(commit Commit) []byte {
	content := make([]byte, 0, 384+len(commit.ExtraHeaders)+len(commit.Message))
	content = appendIDHeader(content, "tree ", commit.Tree)
	for _, parent := range commit.Parents {
		content = appendIDHeader(content, "parent ", parent)
	}
	content = appendHeader(content, "author ", commit.Author)
	content = appendHeader(content, "committer ", commit.Committer)
	content = append(content, commit.ExtraHeaders...)
	return append(append(content, '\n'), commit.Message...)
}
