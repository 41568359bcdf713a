package object_test

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/veltrane/packlog/internal/git/object"
)

var formats = []object.Format{object.SHA1, object.SHA256}

func newID(format object.Format, value byte) object.ID {
	return object.NewID(bytes.Repeat([]byte{value}, format.Size()))
}

// expandIDs replaces "@" with a hexadecimal SHA-1 ID, and "#" with a binary one.
func expandIDs(content string) []byte {
	id := newID(object.SHA1, 0x11)
	return []byte(strings.NewReplacer("@", id.String(), "#", string(id.Bytes())).Replace(content))
}

func TestHashObjectMatchesGit(t *testing.T) {
	for format, expected := range map[object.Format]string{
		object.SHA1:   "4b825dc642cb6eb9a060e54bf8d69288fbee4904",
		object.SHA256: "6ef19b41225c5369f1c104d45d8d85efa9b057b53b14b4b9b939dd74decc5321",
	} {
		expectedID, err := format.ParseID(expected)
		require.NoError(t, err)
		require.Equal(t, expectedID, format.HashObject(object.TypeTree, nil))
		id, err := object.NewDetectingHasher(format).HashObject(object.TypeTree, nil)
		require.NoError(t, err)
		require.Equal(t, expectedID, id)
	}
}

func TestCommitRoundTrips(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		format := rapid.SampledFrom(formats).Draw(t, "format")
		signature := object.Signature{
			Name: rapid.StringMatching(`\pL([\pL ]*\pL)?`).Draw(t, "name"), Email: rapid.StringMatching(`[a-z@.]*`).Draw(t, "email"),
			Time: time.Unix(rapid.Int64Range(0, 1<<35).Draw(t, "seconds"), 0).In(time.FixedZone("", 60*rapid.IntRange(-840, 840).Draw(t, "zone"))),
		}
		encoded, err := object.EncodeSignature(signature)
		require.NoError(t, err)
		expected := object.Commit{Tree: newID(format, 1), Author: encoded, Committer: encoded, Message: []byte(rapid.String().Draw(t, "message"))}
		for i := range rapid.IntRange(0, 3).Draw(t, "parentCount") {
			expected.Parents = append(expected.Parents, newID(format, byte(2+i)))
		}
		if rapid.Bool().Draw(t, "isSigned") {
			expected.ExtraHeaders = []byte("gpgsig first\n \n parent last\n")
		}
		actual, err := object.ParseCommit(format, object.EncodeCommit(expected))
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		require.Equal(t, signature.Time.Unix(), actual.GetCommitTime())
		name, email, signedAt := object.ParseSignature(encoded)
		reencoded, err := object.EncodeSignature(object.Signature{Name: string(name), Email: string(email), Time: signedAt})
		require.NoError(t, err)
		require.Equal(t, encoded, reencoded)
	})
}

func TestTagRoundTrips(t *testing.T) {
	for _, tagger := range [][]byte{nil, []byte("A <a> 1 +0000")} {
		expected := object.Tag{
			Target: newID(object.SHA256, 1), TargetType: object.TypeBlob, Name: []byte("v1"), Tagger: tagger, Message: []byte("a\n\nb"),
		}
		actual, err := object.ParseTag(object.SHA256, object.EncodeTag(expected))
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func TestEncodeTreeSortsAsGit(t *testing.T) {
	id := newID(object.SHA1, 0x11)
	entries := []object.TreeEntry{
		{Name: []byte("a0"), Mode: object.ModeSymlink, ID: id},
		{Name: []byte("a"), Mode: object.ModeTree, ID: id},
		{Name: []byte("a.c"), Mode: object.ModeFile, ID: id},
	}
	content := object.EncodeTree(entries)
	require.Equal(t, expandIDs("100644 a.c\x00#40000 a\x00#120000 a0\x00#"), content)
	actual, err := object.ParseTree(object.SHA1, content)
	require.NoError(t, err)
	require.Equal(t, entries, actual)
}

func TestSignatureToleratesMalformedTime(t *testing.T) {
	for encoded, expected := range map[string]int64{
		"A <a> 5 +051800": 5, "A <a>7": 7, "A <a> -5 +0000": 0, "A <a>": 0, "": 0, "A <a> 99999999999999999999 +0000": 0,
	} {
		_, _, signedAt := object.ParseSignature([]byte(encoded))
		require.Equal(t, time.Unix(expected, 0).UTC(), signedAt, encoded)
	}
}

func TestEncodeSignatureRefusesHeaderInjection(t *testing.T) {
	now := time.Unix(1, 0)
	for _, signature := range []object.Signature{{Name: "a\nparent b", Time: now}, {Email: "a> 1", Time: now}, {Name: "before 1970"}} {
		_, err := object.EncodeSignature(signature)
		require.ErrorIs(t, err, object.ErrInvalid)
	}
}

func TestVisitReferencesReportsExpectedTypes(t *testing.T) {
	for _, test := range []struct {
		objectType object.Type
		content    string
		expected   []object.Type
	}{
		{object.TypeCommit, "tree @\nparent @\nauthor a\nparent @\n\nparent @\n", []object.Type{object.TypeTree, object.TypeCommit}},
		{object.TypeTree, "100664 a\x00#040000 b\x00#160000 c\x00#120000 d\x00#", []object.Type{object.TypeBlob, object.TypeTree, object.TypeBlob}},
		{object.TypeTag, "object @\ntype tag\ntag v\n\n", []object.Type{object.TypeTag}},
		{object.TypeBlob, "tree @\n", nil},
	} {
		for _, visitAll := range []func(object.Format, object.Type, []byte, object.ReferenceVisitor) error{object.VisitReferences, validateAndVisit} {
			var actual []object.Type
			require.NoError(t, visitAll(object.SHA1, test.objectType, expandIDs(test.content), func(id object.ID, expectedType object.Type) error {
				require.Equal(t, newID(object.SHA1, 0x11), id)
				actual = append(actual, expectedType)
				return nil
			}))
			require.Equal(t, test.expected, actual)
		}
	}
}
