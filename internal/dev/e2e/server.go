package e2e

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Server is an additional instance on a cluster's store, with flags of its own.
// The balancer does not know it.
type Server struct {
	// URL has the scheme http, also if the server uses TLS.
	URL        string
	Address    string `json:"address"`
	SSHAddress string `json:"ssh_address"`

	t       testing.TB
	command *exec.Cmd
	logPath string
}

// StartServer runs packlog serve with flags until the end of the test.
func (c *Cluster) StartServer(t testing.TB, flags ...string) *Server {
	t.Helper()
	return c.StartServerOf(t, GetBinary(t), flags...)
}

// StartServerOf is StartServer for another packlog executable.
func (c *Cluster) StartServerOf(t testing.TB, binary string, flags ...string) *Server {
	t.Helper()
	workspace := c.NewWorkspace(t).WithEnv("GORACE=halt_on_error=1")
	server := &Server{t: t, logPath: filepath.Join(workspace.Directory, "log")}
	logFile, err := os.Create(server.logPath)
	require.NoError(t, err)
	defer logFile.Close()
	server.command = workspace.NewCommand(t.Context(), binary, slices.Concat([]string{"serve", "--listen", "127.0.0.1:0"}, flags)...)
	server.command.Stderr = logFile
	require.NoError(t, server.command.Start())
	t.Cleanup(func() {
		_ = server.command.Wait() // The end of the test's context has killed it.
		if log := server.ReadLog(); t.Failed() {
			t.Logf("end of the server's log:\n%s", log[max(len(log)-3000, 0):])
		}
	})
	require.NoError(t, json.Unmarshal([]byte(server.WaitForLogLine(`"msg":"listening"`)), server))
	server.URL = "http://" + server.Address
	return server
}

// GetPID returns the server's process ID.
func (s *Server) GetPID() int { return s.command.Process.Pid }

// ReadLog returns everything that the server has logged.
func (s *Server) ReadLog() string {
	log, _ := os.ReadFile(s.logPath)
	return string(log)
}

// WaitForLogLine returns the first complete line of the log that contains text.
func (s *Server) WaitForLogLine(text string) (found string) {
	s.t.Helper()
	require.Eventually(s.t, func() bool {
		for found = range strings.Lines(s.ReadLog()) {
			if strings.Contains(found, text) && strings.HasSuffix(found, "\n") {
				return true
			}
		}
		return false
	}, commandTimeout, 5*time.Millisecond, "the log has no line with %s", text)
	return found
}

// StartDraining sends SIGTERM, and waits until the server has acted on it.
func (s *Server) StartDraining() {
	s.t.Helper()
	require.NoError(s.t, s.command.Process.Signal(syscall.SIGTERM))
	s.WaitForLogLine(`"msg":"draining"`)
}

// Wait returns the server's exit code.
func (s *Server) Wait() int {
	_ = s.command.Wait()
	return s.command.ProcessState.ExitCode()
}

// CreateToken returns the output of packlog token create with flags.
func (c *Cluster) CreateToken(t testing.TB, flags ...string) string {
	t.Helper()
	return c.NewWorkspace(t).RunPacklog(slices.Concat([]string{"token", "create"}, flags)...)
}

// SkipUnlessInstalled skips the test unless every one of programs is on PATH.
func SkipUnlessInstalled(t testing.TB, programs ...string) {
	t.Helper()
	for _, program := range programs {
		if _, err := exec.LookPath(program); err != nil {
			t.Skipf("%s is not installed", program)
		}
	}
}
