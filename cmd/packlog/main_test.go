package main

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/alecthomas/kong"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/process/exitcode"
	"github.com/veltrane/packlog/internal/service/ingest"
	"github.com/veltrane/packlog/internal/transport/auth"
)

func runCommandLine(t *testing.T, line string) (exitCode int, stdout, stderr string) {
	var outputBuffer, errorBuffer bytes.Buffer
	exitCode = run(t.Context(), strings.Fields(line), &outputBuffer, &errorBuffer)
	return exitCode, outputBuffer.String(), errorBuffer.String()
}

// enterKeyDirectory changes to a new directory that holds the files key and key.pub.
func enterKeyDirectory(t *testing.T) {
	t.Chdir(t.TempDir())
	exitCode, _, stderr := runCommandLine(t, "key generate key")
	require.Equal(t, exitcode.Success, exitCode, stderr)
}

func createGrant(t *testing.T, flags string) *auth.Grant {
	exitCode, stdout, stderr := runCommandLine(t, "token create "+flags)
	require.Equal(t, exitcode.Success, exitCode, stderr)
	keys, err := auth.LoadVerificationKeys("key.pub")
	require.NoError(t, err)
	grant, err := auth.NewAuthenticator(keys, auth.ScopeNone).Authenticate(strings.TrimSuffix(stdout, "\n"))
	require.NoError(t, err)
	return grant
}

func writeConfigFile(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "packlog.toml")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func TestFlagsOverrideVariablesWhichOverrideTheConfigFile(t *testing.T) {
	enterKeyDirectory(t)
	t.Setenv("PACKLOG_CONFIG", writeConfigFile(t, strings.Join([]string{
		"\ufeff# Keys of other commands are ignored.", `s3-endpoint = "http://127.0.0.1:1"`,
		`signing_key = "key"`, `repository = ["a/*", "b/c"]`, `scope = "read"`, `subject = "file"`,
	}, "\r\n")))
	t.Setenv("PACKLOG_SCOPE", "admin")
	t.Setenv("PACKLOG_SUBJECT", "variable")

	grant := createGrant(t, "--subject flag")
	assert.Equal(t, []string{"a/*", "b/c"}, grant.Repositories)
	assert.Equal(t, auth.ScopeAdmin, grant.Scope)
	assert.Equal(t, "flag", grant.Subject)
}

func TestTokenAsJSON(t *testing.T) {
	enterKeyDirectory(t)
	start := time.Now()
	_, stdout, _ := runCommandLine(t, "token create --repository * --signing-key key --ttl 2d --json")
	var result struct {
		Token     string    `json:"token"`
		ExpiresAt time.Time `json:"expires_at"`
	}
	require.NoError(t, json.Unmarshal([]byte(stdout), &result))
	assert.NotEmpty(t, result.Token)
	assert.WithinRange(t, result.ExpiresAt, start.Add(48*time.Hour), time.Now().Add(48*time.Hour+time.Second))
}

func TestInvalidConfigFilesAreUsageErrors(t *testing.T) {
	for text, expectedMessage := range map[string]string{
		`stor = "s3://b"`:                         `unknown key "stor"`,
		"[serve]\nlisten = \":1\"":                "unexpected table [serve]",
		"store = s3://b":                          "line 1",
		"signing-key = \"a\"\nsigning_key = \"\"": "set twice",
		"ttl = 60":                                `invalid duration "60"`,
	} {
		exitCode, _, stderr := runCommandLine(t, "token create --signing-key key --config "+writeConfigFile(t, text))
		assert.Equal(t, exitcode.Usage, exitCode)
		assert.Contains(t, stderr, expectedMessage)
	}
}

func TestExitCodesAndMessages(t *testing.T) {
	enterKeyDirectory(t)
	// Each of these fails before it uses the store.
	const serve = "serve --store s3://bucket --s3-endpoint http://127.0.0.1:1 "
	for _, test := range []struct {
		line, message string
		exitCode      int
	}{
		{"frobnicate", "unexpected argument", exitcode.Usage},
		{"key generate key", "file exists", exitcode.Conflict},
		{"token revoke --store s3://bucket --s3-endpoint http://127.0.0.1:1", "exactly one of a token, a subject and a namespace", exitcode.Usage},
		{"token revoke --store s3://bucket --s3-endpoint http://127.0.0.1:1 a.b.c", "malformed", exitcode.Usage},
		{"token create", "--signing-key", exitcode.Usage},
		{"token create --signing-key key", "--repository", exitcode.Usage},
		{"token create --signing-key key --repository=", "repository", exitcode.Usage},
		{"token create --repository * --signing-key key.pub", `expected "PRIVATE KEY"`, exitcode.Usage},
		{"token create --signing-key key --scope owner", "invalid scope", exitcode.Usage},
		{"token create --repository * --signing-key key --ttl 0s", "--ttl must be positive", exitcode.Usage},
		{"token create --signing-key key --repository acme", "NAMESPACE/*", exitcode.Usage},
		{"token create --repository * --signing-key key --scope write --ref=", "invalid ref pattern", exitcode.Usage},
		{"gc --store s3://bucket --concurrency 0", "--concurrency must be positive", exitcode.Usage},
		{"gc --store s3://bucket acme", "invalid repository name", exitcode.Usage},
		{"gc --store s3://bucket --s3-endpoint http://127.0.0.1:1 --spool-directory key/spool", "--spool-directory: mkdir", exitcode.Usage},
		{"log --store s3://bucket acme", "invalid repository name", exitcode.Usage},
		{"verify --store s3://bucket acme", "invalid repository name", exitcode.Usage},
		{serve, "--anonymous-access", exitcode.Usage},
		{serve + "--verification-key absent.pub", "no such file", exitcode.Usage},
		{serve + "--verification-key key.pub --tls-key key", "--tls-certificate", exitcode.Usage},
		{serve + "--verification-key key.pub --max-concurrent-pushes 0", "--max-concurrent-pushes must be positive", exitcode.Usage},
		{serve + "--verification-key key.pub --ssh-listen 127.0.0.1:0", "--ssh-host-key", exitcode.Usage},
	} {
		exitCode, stdout, stderr := runCommandLine(t, test.line)
		assert.Equal(t, test.exitCode, exitCode, test.line)
		assert.Contains(t, stderr, test.message, test.line)
		assert.Empty(t, stdout, test.line)
	}
}

func TestParseDuration(t *testing.T) {
	for text, expected := range map[string]time.Duration{
		"0": 0, "90s": 90 * time.Second, "1H 30M": 90 * time.Minute, "14d": 336 * time.Hour, "1.5d12h": 48 * time.Hour,
	} {
		actual, err := parseDuration(text)
		require.NoError(t, err)
		assert.Equal(t, expected, actual, text)
	}
	for _, text := range []string{"", "60", "-1h", "1w", "1..5d", "999999999d"} {
		_, err := parseDuration(text)
		assert.Error(t, err, text)
	}
}

func TestParseByteSize(t *testing.T) {
	var size byteSize
	for text, expected := range map[string]byteSize{"4096": 4096, "2GiB": 2 << 30, "1.5 gb": 1_500_000_000, "512Mi": 512 << 20} {
		require.NoError(t, size.UnmarshalText([]byte(text)))
		assert.Equal(t, expected, size, text)
	}
	for _, text := range []string{"", "-1", "1,5GiB", "large", "9EiB"} {
		assert.Error(t, size.UnmarshalText([]byte(text)), text)
	}
}

func TestLimitFlagsDefaultToTheLibraryLimits(t *testing.T) {
	var flags limitFlags
	_, err := kong.Must(&flags).Parse(nil)
	require.NoError(t, err)
	assert.Equal(t, ingest.DefaultLimits, flags.getPushLimits())
}

func TestEveryFlagOfServeIsDocumented(t *testing.T) {
	page, err := os.ReadFile("../../docs/configuration.md")
	require.NoError(t, err)
	for _, flag := range getConfigurableFlags(kong.Must(&serveCommand{}).Model) {
		row := "| `--" + flag.Name + "` |"
		if flag.Default != "" {
			row += " `" + flag.Default + "` |"
		}
		if !strings.Contains(string(page), row) {
			t.Errorf("docs/configuration.md has no row %s", row)
		}
	}
}

func TestHelpAndVersionNeedNoRequiredFlag(t *testing.T) {
	for line, expected := range map[string]string{
		"": "Usage: packlog <command>", "serve --help": "--memory-cache-size", "repo -h": "repo fork", "--version": "packlog ", "version": "packlog ",
	} {
		exitCode, stdout, _ := runCommandLine(t, line)
		assert.Equal(t, exitcode.Success, exitCode, line)
		assert.Contains(t, stdout, expected, line)
	}
}

func TestEveryLeafIsACommand(t *testing.T) {
	for _, leaf := range newParser(&console{}).Model.Leaves(false) {
		assert.Implements(t, (*command)(nil), leaf.Target.Addr().Interface(), leaf.Path())
	}
}

// One reachable call of reflect's Method or MethodByName disables the pruning of methods.
func TestLinkerPrunesUnusedMethods(t *testing.T) {
	output, err := exec.CommandContext(t.Context(), "go", "build", "-o", os.DevNull, "-ldflags=-dumpdep", ".").CombinedOutput()
	require.NoError(t, err)
	require.Contains(t, string(output), "main.parseCommand")
	for dependency := range strings.Lines(string(output)) {
		require.NotContains(t, dependency, "<ReflectMethod>")
	}
}
