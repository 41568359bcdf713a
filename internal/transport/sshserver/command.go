package sshserver

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"regexp"

	"github.com/veltrane/packlog/internal/git/protocol"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/process/trace"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/service/advertise"
	"github.com/veltrane/packlog/internal/service/receivepack"
	"github.com/veltrane/packlog/internal/service/uploadpack"
	"github.com/veltrane/packlog/internal/transport/auth"
	"github.com/veltrane/packlog/internal/transport/httperror"
	"github.com/veltrane/packlog/internal/transport/lfs"
)

const (
	operationFetch = "fetch"
	operationPush  = "push"
	operationLFS   = "lfs"
)

// waitingPushSize is the memory of a session and its connection, while a push waits for its commands.
const waitingPushSize = 80 << 10

// A valid repository name needs no escaping, so quotes can only surround it.
var commandSyntax = regexp.MustCompile(`^git[- ](upload-pack|receive-pack|lfs-authenticate) +['"]?([^'" ]*)['"]?(?: +(download|upload))? *$`)

// command is a parsed command line.
type command struct {
	operation  string
	repository reponame.Name
	scope      auth.Scope
}

func parseCommand(line string) (command, error) {
	match := commandSyntax.FindStringSubmatch(line)
	if match == nil {
		return command{}, httperror.Errorf(http.StatusBadRequest,
			"unsupported command: this server has no shell, and runs only git-upload-pack, git-receive-pack and git-lfs-authenticate")
	}
	name, err := reponame.Parse(match[2])
	if err != nil {
		return command{}, httperror.Errorf(http.StatusNotFound, "%w", err)
	}
	switch {
	case match[1] == "upload-pack":
		return command{operationFetch, name, auth.ScopeRead}, nil
	case match[1] == "receive-pack":
		return command{operationPush, name, auth.ScopeWrite}, nil
	case match[3] == lfs.OperationUpload:
		return command{operationLFS, name, auth.ScopeWrite}, nil
	default:
		return command{operationLFS, name, auth.ScopeRead}, nil
	}
}

// runCommand reports every error to the client, and returns it for the log.
func (s *session) runCommand(ctx context.Context, line string) error {
	parsed, err := parseCommand(line)
	if err != nil {
		return s.reportError(err)
	}
	s.operation, s.repository = parsed.operation, string(parsed.repository)
	// A shared connection can outlive a certificate or an authorized key.
	grant, err := s.options.Authenticator.Authenticate(s.clientKey)
	if err != nil {
		return s.reportError(err)
	}
	s.actor = grant.Subject
	if err := grant.Authorize(parsed.repository, parsed.scope); err != nil {
		return s.reportError(err)
	}
	ctx = admission.WithRepository(ctx, s.repository)
	if err := s.options.Revocations.StartCheck(grant); err != nil {
		return s.reportError(err)
	}
	access := s.newAccessCheck(grant, parsed)
	defer access.startWatching(ctx)()
	output := &confirmedOutput{session: s, access: access, confirmAccess: func() error { return access.confirmAccess(ctx) }}
	switch parsed.operation {
	case operationFetch:
		return s.serveFetch(trace.WithCause(ctx, trace.CauseFetch), output, parsed.repository, grant)
	case operationPush:
		return s.servePush(trace.WithCause(ctx, trace.CausePush), output, parsed.repository, grant)
	default:
		return s.authenticateLFS(output, grant, parsed.repository, parsed.scope)
	}
}

func (s *session) serveFetch(ctx context.Context, output *confirmedOutput, name reponame.Name, grant *auth.Grant) error {
	request := uploadpack.Request{Version: protocol.ParseVersion(s.gitProtocol)}
	request.OpenRenameTarget = func(target reponame.Name) *repository.Repository {
		if !grant.Allows(target, auth.ScopeRead) {
			return nil
		}
		// The key may have been restricted since grant was issued.
		if s.options.Authenticator.ConfirmKey(s.clientKey, grant, target, auth.ScopeRead) != nil {
			return nil
		}
		output.access.running.Store(&command{operationFetch, target, auth.ScopeRead})
		return s.options.Repositories.Open(target)
	}
	source := s.options.Repositories.Open(name)
	release, err := source.Account.AdmitFetch(ctx)
	if err != nil {
		return s.reportError(err)
	}
	defer release()
	err = s.options.UploadPack.ServeStateful(ctx, source, request, s, output)
	if errors.Is(err, repository.ErrNotFound) {
		return s.reportError(err)
	}
	return err
}

func (s *session) servePush(ctx context.Context, output *confirmedOutput, name reponame.Name, grant *auth.Grant) error {
	target := s.options.Repositories.Open(name)
	release, err := target.Account.AdmitRead(ctx)
	if err != nil {
		return s.reportError(err)
	}
	defer release()
	s.waitMeter = admission.NewRequestMeter(ctx)
	defer s.waitMeter.Close()
	if _, err := s.waitMeter.SetSizeOrOverflow(waitingPushSize, waitingPushSize); err != nil {
		return s.reportError(err)
	}
	client := advertise.Client{Version: protocol.ParseVersion(s.gitProtocol), UserAgent: s.clientVersion, CredentialIssuedAt: grant.IssuedAt, ConfirmAccess: output.confirmAccess}
	advertisement, err := s.options.ReceivePack.Advertise(ctx, target, client, grant.Refs)
	if err != nil {
		return s.reportError(err)
	}
	precondition := commit.AtSlot(target.Log.Reader.GetState().Slot) // The commands may arrive after the client has repeated them and rolled them back.
	if _, err := advertisement.WriteTo(output); err != nil {
		return err
	}
	pusher := receivepack.Pusher{Actor: grant.Subject, AuthorizeRef: grant.AuthorizeRef, ConfirmAccess: output.confirmAccess, IsRefLimited: grant.IsRefLimited()}
	pusher.Precondition, pusher.Policy = precondition, grant.GetWritePolicy()
	return s.options.ReceivePack.ServeStateful(ctx, target, pusher, s)
}

// reportError writes err, unless it is nil, to the client's standard error, and returns it.
func (s *session) reportError(err error) error {
	if err != nil {
		_, message := httperror.Describe(err)
		defer s.startIdleTimer().Stop()
		_, _ = fmt.Fprintf(s.channel.Stderr(), "packlog: %s\n", message)
	}
	return err
}
