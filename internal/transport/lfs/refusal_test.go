package lfs

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/transport/auth"
)

// Collection and purges delete only the keys that keys.ParseDerivedKey accepts.
func TestRefusalKeyIsCollectedAndOmitsTheOID(t *testing.T) {
	oid := strings.Repeat("a", 64)
	key := getRefusalKey(getRefusalPrefix(Request{Repository: &repository.Repository{Name: "acme/app"}, Grant: &auth.Grant{Subject: "agent/7"}}), oid)
	kind, _, isDerived := keys.ParseDerivedKey(key)
	require.True(t, isDerived, key)
	require.Equal(t, keys.LFSRefusal, kind)
	require.NotContains(t, key, oid)
}
