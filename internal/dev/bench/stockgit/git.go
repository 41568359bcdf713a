// Package stockgit runs the git program with a fixed, empty configuration.
package stockgit

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

// consumedCPU is process-wide, like the kernel's counter of children's CPU time from which callers subtract it.
var consumedCPU atomic.Int64

// GetConsumedCPU returns the CPU time of all git commands that this package has run.
func GetConsumedCPU() time.Duration { return time.Duration(consumedCPU.Load()) }

// GetEnvironment returns the variables that isolate git from the user's configuration and proxies.
func GetEnvironment() []string {
	return []string{
		"PATH=" + os.Getenv("PATH"), "LC_ALL=C",
		"GIT_CONFIG_NOSYSTEM=1", "GIT_CONFIG_GLOBAL=" + os.DevNull, "GIT_TERMINAL_PROMPT=0",
	}
}

// Directory is the working directory of git commands, usually a repository.
type Directory string

// Run runs git with arguments and returns its standard output without surrounding white space.
func (d Directory) Run(ctx context.Context, arguments ...string) (string, error) {
	output, err := d.runWithEnvironment(ctx, GetEnvironment(), nil, arguments...)
	return strings.TrimSpace(string(output)), err
}

// RunWithInput runs git with input as its standard input and returns its standard output.
func (d Directory) RunWithInput(ctx context.Context, input []byte, arguments ...string) ([]byte, error) {
	return d.runWithEnvironment(ctx, GetEnvironment(), bytes.NewReader(input), arguments...)
}

// ServeFetch returns the response of git upload-pack to one request of protocol version 2.
func (d Directory) ServeFetch(ctx context.Context, request []byte) ([]byte, error) {
	environment := append(GetEnvironment(), "GIT_PROTOCOL=version=2", "GIT_CONFIG_PARAMETERS='uploadpack.allowFilter=true'")
	return d.runWithEnvironment(ctx, environment, bytes.NewReader(request), "upload-pack", "--stateless-rpc", ".")
}

func (d Directory) runWithEnvironment(ctx context.Context, environment []string, input io.Reader, arguments ...string) ([]byte, error) {
	command := exec.CommandContext(ctx, "git", arguments...)
	command.Dir, command.Env, command.Stdin = string(d), environment, input
	command.WaitDelay = 30 * time.Second // It also bounds the copying of output on an overloaded machine.
	var stderr bytes.Buffer
	command.Stderr = &stderr
	output, err := command.Output()
	if state := command.ProcessState; state != nil {
		consumedCPU.Add(int64(state.UserTime() + state.SystemTime()))
	}
	if err != nil {
		// Only the subcommand is named, since the other arguments can hold a token.
		return output, fmt.Errorf("git %s: %w: %s", arguments[0], err, bytes.TrimSpace(stderr.Bytes()))
	}
	return output, nil
}

// InitBare creates a bare repository at path whose HEAD is refs/heads/main.
func InitBare(ctx context.Context, path string) (Directory, error) {
	_, err := Directory("").Run(ctx, "init", "--quiet", "--bare", "--template=", "--initial-branch=main", path)
	return Directory(path), err
}

// RunInTemporaryRepository calls work with a new bare repository, which it then deletes.
func RunInTemporaryRepository(ctx context.Context, work func(Directory) error) error {
	path, err := os.MkdirTemp("", "packlog-git-")
	if err != nil {
		return err
	}
	git, err := InitBare(ctx, path)
	if err == nil {
		err = work(git)
	}
	return errors.Join(err, os.RemoveAll(path))
}

// AddPack indexes a pack, which may be thin, into the repository.
func (d Directory) AddPack(ctx context.Context, pack []byte, options ...string) error {
	return d.AddPackFrom(ctx, bytes.NewReader(pack), options...)
}

// AddPackFrom is AddPack for a pack that is not in memory.
func (d Directory) AddPackFrom(ctx context.Context, pack io.Reader, options ...string) error {
	_, err := d.runWithEnvironment(ctx, GetEnvironment(), pack, append([]string{"index-pack", "--stdin", "--fix-thin"}, options...)...)
	return err
}

// ListPack returns the output of git show-index for a pack, which may be thin. It does not add the pack to the repository.
func (d Directory) ListPack(ctx context.Context, pack io.Reader) (string, error) {
	directory, err := os.MkdirTemp("", "packlog-pack-")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(directory)
	if err := d.AddPackFrom(ctx, pack, filepath.Join(directory, "listed.pack")); err != nil {
		return "", err
	}
	index, err := os.ReadFile(filepath.Join(directory, "listed.idx"))
	if err != nil {
		return "", err
	}
	listing, err := d.RunWithInput(ctx, index, "show-index")
	return string(listing), err
}

// CountWithBitmaps is CountObjects without the check for missing objects. It uses the repository's bitmaps, if it has any.
func (d Directory) CountWithBitmaps(ctx context.Context, input []byte, arguments ...string) (int, error) {
	output, err := d.RunWithInput(ctx, input, append([]string{"rev-list", "--objects", "--count", "--use-bitmap-index", "--stdin"}, arguments...)...)
	if err != nil {
		return 0, err
	}
	return strconv.Atoi(string(bytes.TrimSpace(output)))
}

// CountObjects returns the number of objects that git rev-list --objects prints with arguments
// and the revisions in input. It fails if an object is missing.
func (d Directory) CountObjects(ctx context.Context, input []byte, arguments ...string) (int, error) {
	arguments = append([]string{"rev-list", "--objects", "--no-object-names", "--stdin"}, arguments...)
	output, err := d.RunWithInput(ctx, input, arguments...)
	return bytes.Count(output, []byte{'\n'}), err
}
