package keys

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzParseLFSObjectKey(f *testing.F) {
	oid := strings.Repeat("a", 64)
	for key, isValid := range map[string]bool{
		"lfs/acme/app/1/" + oid: true, "lfs/acme/app/1/2f-" + oid: true,
		"lfs/acme/app/2/1-" + oid: false, "lfs/acme/app/1/02-" + oid: false, "lfs/acme/app/1/x/" + oid: false, "lfs/acme/app/1/" + oid[1:]: false,
	} {
		_, ok := ParseLFSObjectKey(key)
		require.Equal(f, isValid, ok, key)
		f.Add(key)
	}
	f.Fuzz(func(t *testing.T, key string) {
		if parsed, ok := ParseLFSObjectKey(key); ok {
			require.Equal(t, key, GetLFSKeyStem(parsed.Repository, parsed.CreatedSlot, parsed.Base)+parsed.OID)
			require.True(t, strings.HasPrefix(key, parsed.Prefix) && parsed.Base >= parsed.CreatedSlot)
		}
	})
}
