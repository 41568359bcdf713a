// Package sshserver serves git's SSH transport with the services that also
// serve HTTP.
package sshserver

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"time"

	"golang.org/x/crypto/ssh"

	"github.com/veltrane/packlog/internal/process/textfile"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/service/receivepack"
	"github.com/veltrane/packlog/internal/service/uploadpack"
	"github.com/veltrane/packlog/internal/transport/auth"
	"github.com/veltrane/packlog/internal/transport/connlimit"
	"github.com/veltrane/packlog/internal/transport/tracing"
)

// acceptRetryDelay follows a failed accept, for example at the limit of open files.
const acceptRetryDelay = 100 * time.Millisecond

// Options configures a Server.
type Options struct {
	// HostKey must be the same on every instance behind one address.
	HostKey       ssh.Signer
	Authenticator *auth.SSHAuthenticator
	Revocations   *auth.Revocations
	Repositories  *repository.Manager
	UploadPack    *uploadpack.Service
	ReceivePack   *receivepack.Service
	// LFS, if not nil, enables git-lfs-authenticate.
	LFS *LFSOptions

	// MemoryLimit is that of the process, and bounds the connections without a command. 0 means no limit.
	MemoryLimit int64
	// HandshakeTimeout limits key exchange and authentication.
	HandshakeTimeout time.Duration
	// IdleTimeout limits each wait for the client to send or accept bytes.
	IdleTimeout time.Duration
	// DrainDelay is how long a stopping server still accepts connections.
	DrainDelay time.Duration
	// DrainTimeout limits the subsequent wait for commands in flight.
	DrainTimeout time.Duration

	Logger *slog.Logger
	// OnCommand is called after each command. operation is one of a few fixed strings.
	OnCommand func(operation string, succeeded bool, duration time.Duration)
	// Traces may be nil.
	Traces *tracing.Exporter
}

// Server is an SSH server that runs only git's commands.
type Server struct {
	options Options
	config  *ssh.ServerConfig
}

// LoadHostKey reads a private key in OpenSSH or PEM format.
func LoadHostKey(path string) (ssh.Signer, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return nil, fmt.Errorf("load SSH host key: %w", err)
	}
	signer, err := ssh.ParsePrivateKey(text)
	if err != nil {
		return nil, fmt.Errorf("load SSH host key %s, which must be a private key without a passphrase: %w", path, err)
	}
	return signer, nil
}

// New returns a Server that is not yet listening.
func New(options Options) *Server {
	server := &Server{options: options}
	algorithms := ssh.SupportedAlgorithms()
	server.config = &ssh.ServerConfig{
		Config:                  ssh.Config{KeyExchanges: algorithms.KeyExchanges, Ciphers: algorithms.Ciphers, MACs: algorithms.MACs},
		PublicKeyAuthAlgorithms: algorithms.PublicKeyAuths,
		ServerVersion:           "SSH-2.0-packlog",
		PublicKeyCallback:       server.checkPublicKey,
	}
	server.config.AddHostKey(options.HostKey)
	return server
}

// clientKeyEntry is the key of the client's ssh.PublicKey in ssh.Permissions.ExtraData.
type clientKeyEntry struct{}

func (s *Server) checkPublicKey(_ ssh.ConnMetadata, key ssh.PublicKey) (*ssh.Permissions, error) {
	grant, err := s.options.Authenticator.Authenticate(key)
	if err != nil {
		return nil, err
	}
	permissions := &ssh.Permissions{ExtraData: map[any]any{clientKeyEntry{}: key}}
	if grant.IsTouchOptional {
		permissions.Extensions = map[string]string{auth.NoTouchRequiredOption: ""}
	}
	if certificate, isCertificate := key.(*ssh.Certificate); isCertificate {
		// With these, the handshake enforces source-address.
		permissions.CriticalOptions = certificate.CriticalOptions
	}
	return permissions, nil
}

// Serve answers connections on listener until ctx is canceled, and then
// drains: it returns nil once every command in flight has finished.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	listener = connlimit.NewListener(listener, s.options.MemoryLimit, s.options.HandshakeTimeout)
	context.AfterFunc(ctx, func() {
		time.Sleep(s.options.DrainDelay)
		_ = listener.Close()
	})
	connectionContext, closeConnections := context.WithCancel(context.WithoutCancel(ctx))
	defer closeConnections()
	draining := make(chan struct{})
	var connections sync.WaitGroup
	for {
		socket, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			break
		} else if err != nil {
			s.options.Logger.Warn("accept SSH connection", "error", err)
			time.Sleep(acceptRetryDelay)
			continue
		}
		connections.Go(func() { s.serveConnection(connectionContext, socket, draining) })
	}
	close(draining)
	timeout := time.AfterFunc(s.options.DrainTimeout, closeConnections)
	connections.Wait()
	if !timeout.Stop() {
		return fmt.Errorf("SSH commands were still in flight after the drain timeout of %s", s.options.DrainTimeout)
	}
	return nil
}
