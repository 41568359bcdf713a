package sshserver

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/crypto/ssh"

	"github.com/veltrane/packlog/internal/transport/connlimit"
)

const (
	// maxSessions is sshd's default limit of concurrent sessions on one connection.
	maxSessions = 10
	// drainingIdleTimeout is how long a stopping server keeps a connection without sessions.
	drainingIdleTimeout = time.Second
)

// connection is an authenticated SSH connection.
type connection struct {
	*Server
	// limited is nil without a memory limit.
	limited       *connlimit.Connection
	clientKey     ssh.PublicKey
	remoteAddress string
	clientVersion string
	// disconnect closes the socket and cancels the connection's commands.
	disconnect context.CancelFunc
	// activeSessionCount excludes the sessions that have timed out.
	activeSessionCount atomic.Int32
}

func (s *Server) serveConnection(ctx context.Context, socket net.Conn, draining <-chan struct{}) {
	ctx, disconnect := context.WithCancel(ctx)
	defer disconnect()
	context.AfterFunc(ctx, func() { _ = socket.Close() })

	timeout := time.AfterFunc(s.options.HandshakeTimeout, disconnect)
	transport, channels, globalRequests, err := ssh.NewServerConn(socket, s.config)
	timeout.Stop()
	if err != nil {
		// A TCP health check fails before authentication.
		level := slog.LevelDebug
		if refusal, found := errors.AsType[*ssh.ServerAuthError](err); found && len(refusal.Errors) > 0 {
			level = slog.LevelInfo
		}
		s.options.Logger.Log(ctx, level, "SSH handshake failed", "remote_address", socket.RemoteAddr().String(), "error", err)
		return
	}
	limited, _ := socket.(*connlimit.Connection)
	if limited.StartRequest() != nil {
		return
	}
	limited.LimitBacklog()
	current := &connection{
		Server:        s,
		limited:       limited,
		clientKey:     transport.Permissions.ExtraData[clientKeyEntry{}].(ssh.PublicKey),
		remoteAddress: socket.RemoteAddr().String(),
		clientVersion: string(transport.ClientVersion()),
		disconnect:    disconnect,
	}
	current.endRequest() // That of the handshake, so that the client has time to start a command.
	go func() {
		for request := range globalRequests {
			_ = request.Reply(false, nil)
			limited.MarkIdle() // The keepalives of an idle client must not add up to a large header.
		}
	}()
	current.serveChannels(ctx, channels, draining)
}

// endRequest follows each StartRequest of c.limited. Without a command, c counts as idle, and a new connection may replace it.
func (c *connection) endRequest() {
	c.limited.EndRequest(true)
	c.limited.MarkIdle()
}

// serveChannels returns when the connection is closed and its sessions have ended.
func (c *connection) serveChannels(ctx context.Context, channels <-chan ssh.NewChannel, draining <-chan struct{}) {
	sessionEnded := make(chan struct{})
	sessionCount, idleTimeout := 0, c.options.IdleTimeout
	idleSince, isDraining, hadSession := time.Now(), false, false
	for channels != nil || sessionCount > 0 {
		var idle <-chan time.Time
		if sessionCount == 0 && ctx.Err() == nil {
			idle = time.After(idleTimeout - time.Since(idleSince))
		}
		select {
		case request, isOpen := <-channels:
			switch {
			case !isOpen:
				channels = nil
			case request.ChannelType() != "session":
				_ = request.Reject(ssh.UnknownChannelType, "only sessions are supported")
			case sessionCount >= maxSessions:
				_ = request.Reject(ssh.ResourceShortage, "too many sessions on one connection")
			case isDraining && hadSession:
				// OpenSSH opens a new connection if a shared one rejects a session. It has no such fallback on a connection of its own.
				_ = request.Reject(ssh.ResourceShortage, "the server is draining; open a new connection")
			default:
				hadSession = true
				sessionCount++
				go func() {
					c.serveSession(ctx, request)
					sessionEnded <- struct{}{}
				}()
			}
		case <-sessionEnded:
			sessionCount--
			idleSince = time.Now()
		case <-draining:
			draining, idleTimeout = nil, drainingIdleTimeout
			idleSince, isDraining = time.Now(), true
		case <-idle:
			// The library delivers channels until it sees that the socket is closed.
			c.disconnect()
		}
	}
}
