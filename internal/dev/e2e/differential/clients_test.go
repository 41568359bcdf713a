package differential

import (
	"os"
	"path/filepath"
	"testing"
)

// clientsVariable names the directory into which .ci/run installs the libraries.
const clientsVariable = "TEST_CLIENTS_DIRECTORY"

func TestLibraryClients(t *testing.T) {
	t.Parallel()
	directory := os.Getenv(clientsVariable)
	if directory == "" {
		t.Skipf("%s is not set", clientsVariable)
	}
	python := filepath.Join(directory, "python/bin/python")
	for library, command := range map[string]string{
		"go-git":         filepath.Join(directory, "go-git"),
		"libgit2":        python + " " + getTestdataPath(t, "clients/libgit2_client.py"),
		"dulwich":        python + " " + getTestdataPath(t, "clients/dulwich_client.py"),
		"isomorphic-git": filepath.Join(directory, "node/bin/node") + " " + getTestdataPath(t, "clients/isomorphic_git_client.cjs"),
	} {
		t.Run(library, func(t *testing.T) {
			t.Parallel()
			c := startComparison(t, 2, "CLIENT="+command, "NODE_PATH="+filepath.Join(directory, "node/lib/node_modules"))
			c.runScript(readScript(t, "testdata/clients/clients.txt"))
		})
	}
}
