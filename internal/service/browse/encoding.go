package browse

import (
	"bytes"

	"golang.org/x/text/encoding"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/textencoding"
)

// parseCommitAsUTF8 converts the identities and the message from the encoding that the commit declares, as git log does.
func parseCommitAsUTF8(format object.Format, content []byte) (object.Commit, error) {
	commit, err := object.ParseCommit(format, content)
	ConvertCommitToUTF8(&commit)
	return commit, err
}

// ConvertCommitToUTF8 is the conversion of parseCommitAsUTF8. It returns false unless commit declares a known encoding.
func ConvertCommitToUTF8(commit *object.Commit) (isConverted bool) {
	var declared encoding.Encoding
	for line := range bytes.Lines(commit.ExtraHeaders) {
		switch name, value, _ := bytes.Cut(bytes.TrimSuffix(line, []byte("\n")), []byte(" ")); string(name) {
		case "author": // Git shows the last one, in any position.
			commit.Author = value
		case "committer":
			commit.Committer = value
		case "encoding":
			declared = textencoding.FindEncoding(string(value))
		}
	}
	if declared == nil {
		return false
	}
	for _, text := range []*[]byte{&commit.Author, &commit.Committer, &commit.Message} {
		if decoded, err := declared.NewDecoder().Bytes(*text); err == nil {
			*text = decoded
		}
	}
	return true
}
