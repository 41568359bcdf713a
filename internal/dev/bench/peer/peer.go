// Package peer serves repositories on local disk with git http-backend, the
// reference that packlog is measured against.
package peer

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/cgi" //nolint:gosec // The handler serves only on loopback.
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/veltrane/packlog/internal/dev/bench/stockgit"
)

// settings match what packlog offers, and keep git gc out of the measurements.
var settings = [][2]string{
	{"http.receivepack", "true"},
	{"uploadpack.allowFilter", "true"},
	{"receive.autogc", "false"},
}

// Server is git http-backend behind net/http/cgi on a loopback port, without authentication.
type Server struct {
	// URL is the base URL; a repository is at URL/<name>.git.
	URL    string
	root   string
	server *httptest.Server
}

// Start starts a server with no repositories in a new temporary directory.
func Start() (*Server, error) {
	gitPath, err := exec.LookPath("git")
	if err != nil {
		return nil, err
	}
	root, err := os.MkdirTemp("", "packlog-peer-")
	if err != nil {
		return nil, err
	}
	environment := append(stockgit.GetEnvironment(),
		"GIT_PROJECT_ROOT="+root, "GIT_HTTP_EXPORT_ALL=1", fmt.Sprint("GIT_CONFIG_COUNT=", len(settings)))
	for i, setting := range settings {
		environment = append(environment,
			fmt.Sprintf("GIT_CONFIG_KEY_%d=%s", i, setting[0]), fmt.Sprintf("GIT_CONFIG_VALUE_%d=%s", i, setting[1]))
	}
	backend := &cgi.Handler{Path: gitPath, Args: []string{"http-backend"}, Dir: root, Env: environment, Stderr: io.Discard}
	server := httptest.NewServer(bufferChunkedBodies(backend))
	return &Server{URL: server.URL, root: root, server: server}, nil
}

// bufferChunkedBodies gives each request a Content-Length, which CGI requires.
func bufferChunkedBodies(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.ContentLength < 0 {
			body, err := io.ReadAll(request.Body)
			if err != nil {
				http.Error(writer, err.Error(), http.StatusBadRequest)
				return
			}
			request.Body = io.NopCloser(bytes.NewReader(body))
			request.ContentLength, request.TransferEncoding = int64(len(body)), nil
		}
		next.ServeHTTP(writer, request)
	})
}

func (s *Server) getDirectory(name string) stockgit.Directory {
	return stockgit.Directory(filepath.Join(s.root, name+".git"))
}

// CreateRepository creates an empty repository.
func (s *Server) CreateRepository(ctx context.Context, name string) error {
	_, err := stockgit.InitBare(ctx, string(s.getDirectory(name)))
	return err
}

// Settle packs the refs and objects of a repository with git gc, which writes
// bitmaps and a commit graph in a bare repository.
func (s *Server) Settle(ctx context.Context, name string) error {
	_, err := s.getDirectory(name).Run(ctx, "gc", "--quiet", "--prune=now")
	return err
}

// GetStoredBytes returns the size of a repository's packs and pack indexes.
func (s *Server) GetStoredBytes(name string) (int64, error) {
	directory := filepath.Join(string(s.getDirectory(name)), "objects", "pack")
	files, err := os.ReadDir(directory)
	if err != nil {
		return 0, err
	}
	var size int64
	for _, file := range files {
		info, err := file.Info()
		if err != nil {
			return 0, err
		}
		if extension := filepath.Ext(file.Name()); extension == ".pack" || extension == ".idx" {
			size += info.Size()
		}
	}
	return size, nil
}

// Close stops the server and deletes its repositories.
func (s *Server) Close() error {
	s.server.Close()
	return os.RemoveAll(s.root)
}
