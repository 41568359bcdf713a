package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func parseCommandLine[T command](line string) (T, error) {
	parsed, err := parseCommand(newParser(&console{}), strings.Fields(line+" --store s3://bucket"))
	selected, _ := parsed.(T)
	return selected, err
}

func TestDurationThatMayMeanMonthsIsRefused(t *testing.T) {
	for _, text := range []string{"3M", "3 M", "1.5M", "1M15d"} {
		_, err := parseDuration(text)
		assert.ErrorContains(t, err, "ambiguous duration", text)
	}
	for _, text := range []string{"3m", "500MS", "1D30M"} {
		_, err := parseDuration(text)
		assert.NoError(t, err, text)
	}
}

func TestNumbersAreDecimal(t *testing.T) {
	parsed, err := parseCommandLine[*logCommand]("log acme/app --from-slot 010")
	require.NoError(t, err)
	assert.EqualValues(t, 10, parsed.FromSlot)
	for _, text := range []string{"10x", "-1", "1.5", "18446744073709551616"} {
		_, err := parseCommandLine[*logCommand]("log acme/app --from-slot=" + text)
		assert.Error(t, err, text)
	}
}

func TestArgumentKeepsBytesThatAreNotUTF8(t *testing.T) {
	parsed, err := parseCommandLine[*tokenRevokeCommand]("token revoke --subject j\xf6rg")
	require.NoError(t, err)
	assert.Equal(t, "j\xf6rg", parsed.Subject)
}

func TestNegatedFlagsAreVariables(t *testing.T) {
	t.Setenv("PACKLOG_CONFIG", writeConfigFile(t, "manifest-in-key = true\npackfile-uris = false"))
	t.Setenv("PACKLOG_NO_MANIFEST_IN_KEY", "true")
	t.Setenv("PACKLOG_NO_PACKFILE_URIS", "0")
	t.Setenv("PACKLOG_NO_COMPACTION", "yes")
	parsed, err := parseCommandLine[*serveCommand]("serve --compaction")
	require.NoError(t, err)
	assert.Equal(t, []bool{false, true, true}, []bool{parsed.ManifestInKey, parsed.PackfileURIs, parsed.Compaction})

	t.Setenv("PACKLOG_COMPACTION", "true")
	_, err = parseCommandLine[*serveCommand]("serve")
	assert.ErrorContains(t, err, "PACKLOG_NO_COMPACTION contradicts PACKLOG_COMPACTION")
}
