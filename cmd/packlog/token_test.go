package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/process/exitcode"
	"github.com/veltrane/packlog/internal/service/writelimit"
)

const writeTokenFlags = "--signing-key key --repository acme/app --scope write "

func TestCommaSeparatesPatternsOnlyInAVariable(t *testing.T) {
	enterKeyDirectory(t)
	grant := createGrant(t, writeTokenFlags+`--ref fix,main --merge-ref a,b --deny-path a\,b`)
	assert.Equal(t, []string{"refs/heads/fix,main"}, grant.Refs)
	assert.Equal(t, []string{"refs/heads/a,b"}, grant.MergeRefs)
	assert.Equal(t, []string{`a\,b`}, grant.Limits.DeniedPaths)

	t.Setenv("PACKLOG_CONFIG", writeConfigFile(t, "ref = ['fix,main', 'other']\nmerge-ref = 'a,b'"))
	grant = createGrant(t, writeTokenFlags)
	assert.Equal(t, []string{"refs/heads/fix,main", "refs/heads/other"}, grant.Refs)
	assert.Equal(t, []string{"refs/heads/a,b"}, grant.MergeRefs)

	t.Setenv("PACKLOG_REPOSITORY", "a/b,c/*")
	t.Setenv("PACKLOG_REF", `a\,b,c`)
	t.Setenv("PACKLOG_MERGE_REF", "overridden")
	t.Setenv("PACKLOG_DENY_PATH", `*.pem,\*\\,a\,b`)
	grant = createGrant(t, "--signing-key key --scope write --merge-ref d,e")
	assert.Equal(t, []string{"a/b", "c/*"}, grant.Repositories)
	assert.Equal(t, []string{"refs/heads/a,b", "refs/heads/c"}, grant.Refs)
	assert.Equal(t, []string{"refs/heads/d,e"}, grant.MergeRefs)
	assert.Equal(t, []string{"*.pem", `\*\\`, "a,b"}, grant.Limits.DeniedPaths)
}

func TestInputThatWouldWidenATokenIsRefused(t *testing.T) {
	enterKeyDirectory(t)
	assertRefusal := func(t *testing.T, flags string) {
		exitCode, stdout, _ := runCommandLine(t, "token create "+writeTokenFlags+flags)
		assert.Equal(t, exitcode.Usage, exitCode, flags)
		assert.Empty(t, stdout, flags)
	}
	for _, flags := range []string{"--repository /*", "--repository acme/app,*", "--repository=", "--deny-path *.pem,.env", "--deny-path *.{pem,key}"} {
		assertRefusal(t, flags)
	}
	for _, line := range []string{"ref = []", "ref = ['']", "merge-ref = []", "deny-path = []", "deny-path = 'a,b'", "max-refs = 0", "max-blob-size = ''"} {
		assertRefusal(t, "--config "+writeConfigFile(t, line))
	}
	for name := range strings.FieldsSeq("ref merge-ref deny-path deny-create max-blob-size max-refs max-writes-per-minute subject ttl") {
		t.Run(name, func(t *testing.T) {
			assertRefusal(t, "--"+name+"=")
			t.Setenv(getVariableName(name), "")
			assertRefusal(t, "")
		})
	}
}

func TestServerLimitsInTheConfigFileAreNotTokenLimits(t *testing.T) {
	enterKeyDirectory(t)
	t.Setenv("PACKLOG_CONFIG", writeConfigFile(t, "max-push-size = '4GiB'\nmax-lfs-object-size = '10GiB'"))
	assert.Zero(t, createGrant(t, "--signing-key key --repository * --scope admin").Limits)
	assert.Equal(t, writelimit.Limits{MaxPushSize: 1024}, createGrant(t, writeTokenFlags+"--max-push-size 1KiB").Limits)
}

func TestRevocationTargetOnTheCommandLineOverridesAConfiguredOne(t *testing.T) {
	t.Setenv("PACKLOG_CONFIG", writeConfigFile(t, "store = 's3://bucket'\nsubject = 'ci'\nreplace = true"))
	for _, namespace := range []string{"acme", ""} {
		revoke, _ := parseWithStderr[*tokenRevokeCommand](t, "token revoke --namespace="+namespace)
		assert.Empty(t, revoke.Subject)
		assert.Equal(t, namespace, revoke.Namespace)
		assert.True(t, revoke.Replace)
	}
}
