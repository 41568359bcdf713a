package repostate

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
)

func TestRefsOfOnePushShareTheirAttributes(t *testing.T) {
	refs := make([]Ref, minBlockRefCount)
	for index := range refs {
		refs[index] = Ref{Name: fmt.Sprintf("refs/heads/%03d", index), ID: object.SHA1.HashObject(object.TypeBlob, nil), RequestIDs: "abcd"}
	}
	bareSize := len(encodeRefs(refs))
	for index := range refs[1:] {
		refs[index].UpdatedAt, refs[index].UpdatedBy, refs[index].PackSequence = 1<<40, "importer", 1000
	}
	packed, err := parseRefs(encodeRefs(refs))
	require.NoError(t, err)
	assert.Less(t, len(packed.data)-bareSize, 3*len(refs))
	for index, expected := range refs {
		require.Equal(t, expected, packed.getRef(index))
	}
}

func TestTipPackIsFoundAfterCompaction(t *testing.T) {
	machine := newMachine(t)
	for _, branch := range []string{"first", "second", "third"} {
		machine.accept(newPush(newUpdate(branch, 0, 1)), branch)
	}
	machine.accept(Operation{Replace: NewReplace(machine.state.Packs[:2])}, "merged")
	for branch, expectedKey := range map[string]string{"first": "merged", "second": "merged", "third": "third"} {
		ref, _ := machine.state.Refs.get(branchPrefix + branch)
		assert.Equal(t, map[string]bool{expectedKey: true}, NewKeySet(machine.state.ListTipPacks(ref)))
	}
	assert.Empty(t, machine.state.ListTipPacks(Ref{}))
}
