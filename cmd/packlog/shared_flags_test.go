package main

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func parseWithStderr[T command](t *testing.T, line string) (selected T, stderr string) {
	var errorBuffer bytes.Buffer
	parsed, err := parseCommand(newParser(&console{Stderr: &errorBuffer}), strings.Split(line, " "))
	require.NoError(t, err, line)
	selected, isExpectedType := parsed.(T)
	require.True(t, isExpectedType, line)
	return selected, errorBuffer.String()
}

func TestListInTheConfigFileSetsOnlyARepeatableFlag(t *testing.T) {
	t.Setenv("PACKLOG_CONFIG", writeConfigFile(t, "store = ['s3://bucket']\nref = ['agent/*']"))
	create, stderr := parseWithStderr[*tokenCreateCommand](t, "token create --signing-key key --repository *")
	assert.Equal(t, []string{"agent/*"}, create.Ref)
	assert.Empty(t, stderr)
	log, _ := parseWithStderr[*logCommand](t, "log acme/app")
	assert.Empty(t, log.Ref)
	restore, _ := parseWithStderr[*repoRestoreCommand](t, "repo restore acme/app")
	assert.Empty(t, restore.Ref)
}

func TestSelectorFromAVariableIsAppliedAndReported(t *testing.T) {
	t.Setenv("PACKLOG_REF", "main")
	log, stderr := parseWithStderr[*logCommand](t, "log --store s3://bucket acme/app")
	assert.Equal(t, "main", log.Ref)
	assert.Contains(t, stderr, `--ref="main" from PACKLOG_REF`)
	log, stderr = parseWithStderr[*logCommand](t, "log --store s3://bucket acme/app --ref=")
	assert.Empty(t, log.Ref)
	assert.Empty(t, stderr)
}

func TestTokenArgumentOverridesAConfiguredSubject(t *testing.T) {
	t.Setenv("PACKLOG_CONFIG", writeConfigFile(t, "store = 's3://bucket'\nsubject = 'ci'\nreplace = true"))
	t.Setenv("PACKLOG_REVOCATION_TTL", "1h")
	for _, token := range []string{"a.b.c", "-", ""} {
		revoke, _ := parseWithStderr[*tokenRevokeCommand](t, "token revoke "+token)
		assert.Empty(t, revoke.Subject, token)
		assert.Zero(t, revoke.RevocationTTL, token)
		assert.False(t, revoke.Replace, token)
	}
	for line, expected := range map[string]string{"token revoke": "ci", "token revoke a.b.c --subject agent": "agent"} {
		revoke, _ := parseWithStderr[*tokenRevokeCommand](t, line)
		assert.Equal(t, expected, revoke.Subject, line)
	}
}

func TestRepeatedSelectorIsRefused(t *testing.T) {
	t.Setenv("PACKLOG_STORE", "s3://bucket")
	for _, line := range []string{"token revoke --subject a --subject=b", "log acme/app --ref a --ref b", "repo restore acme/app --slot 1 --ref a --ref b"} {
		_, err := parseCommand(newParser(&console{}), strings.Fields(line))
		assert.ErrorContains(t, err, "is given 2 times", line)
	}
}

func TestEmptyValueOfAListFlagIsRefused(t *testing.T) {
	for _, line := range []string{
		"repo set-rule acme/app main --require-check ci --require-check=", "repo set-rule acme/app main --expire-after 1d --require-check=",
		"purge acme/app --deletion 3 --deletion=", "purge acme/app --deletion 3,4 --deletion=", "repair acme/app --prefer=", "backup create --backup-store s3://backup --recopy=",
	} {
		_, err := parseCommand(newParser(&console{}), strings.Fields(line+" --store s3://bucket"))
		assert.ErrorContains(t, err, "has an empty value", line)
	}
	t.Setenv("PACKLOG_TRUSTED_PROXY", "10.0.0.0/8")
	serve, _ := parseWithStderr[*serveCommand](t, "serve --store s3://bucket --trusted-proxy=")
	assert.Empty(t, serve.TrustedProxy)
}
