package browse

import (
	"bytes"
	"unicode/utf8"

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

// ConvertCommitToUTF8 is the conversion of parseCommitAsUTF8. It returns false unless commit declares a known encoding, and is valid in it.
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
	// The decoders replace invalid input, where iconv fails and git keeps the whole commit. No commit is in an encoding that changes ASCII.
	const asciiText = " <a> 0\n"
	texts := [...][]byte{commit.Author, commit.Committer, commit.Message, []byte(asciiText)}
	for index, text := range texts {
		decoded, err := declared.NewDecoder().Bytes(text)
		if texts[index] = decoded; err != nil || bytes.ContainsRune(decoded, utf8.RuneError) {
			return false
		}
	}
	if string(texts[3]) != asciiText {
		return false
	}
	commit.Author, commit.Committer, commit.Message = texts[0], texts[1], texts[2]
	return true
}
