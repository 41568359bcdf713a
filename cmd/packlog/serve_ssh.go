package main

import (
	"errors"
	"time"

	"github.com/veltrane/packlog/internal/transport/auth"
	"github.com/veltrane/packlog/internal/transport/sshserver"
)

type sshFlags struct {
	SSHListen                 string        `name:"ssh-listen" placeholder:"ADDR" help:"SSH address. Without it, SSH is off."`
	SSHHostKey                string        `name:"ssh-host-key" type:"path" placeholder:"FILE" help:"Private host key, the same on every instance."`
	SSHCertificateAuthorities string        `name:"ssh-certificate-authorities" type:"path" placeholder:"FILE" help:"Public keys of the authorities whose user certificates are accepted."`
	SSHAuthorizedKeys         string        `name:"ssh-authorized-keys" type:"path" placeholder:"FILE" help:"Accepted public keys, in the authorized_keys format."`
	SSHLFSSigningKey          string        `name:"ssh-lfs-signing-key" type:"path" placeholder:"FILE" help:"Signing key for the tokens with which SSH clients use Git LFS. Needs --public-url."`
	SSHIdleTimeout            time.Duration `name:"ssh-idle-timeout" default:"15m" positive:"" help:"Limit on each wait for an SSH client, which is silent while it compresses a push."`
}

// loadSSHOptions returns the options that come from files, or nil if SSH is off.
func (f *sshFlags) loadSSHOptions(publicURL string) (*sshserver.Options, error) {
	switch {
	case f.SSHListen == "":
		return nil, nil
	case f.SSHHostKey == "":
		return nil, errors.New("--ssh-listen needs --ssh-host-key; create one with: ssh-keygen -t ed25519 -N '' -f FILE")
	case f.SSHCertificateAuthorities == "" && f.SSHAuthorizedKeys == "":
		return nil, errors.New("--ssh-listen needs --ssh-certificate-authorities or --ssh-authorized-keys")
	case f.SSHLFSSigningKey != "" && publicURL == "":
		return nil, errors.New("--ssh-lfs-signing-key needs --public-url")
	}
	options := &sshserver.Options{IdleTimeout: f.SSHIdleTimeout}
	var hostKeyErr, accessErr, signingKeyErr error
	options.HostKey, hostKeyErr = sshserver.LoadHostKey(f.SSHHostKey)
	options.Authenticator, accessErr = auth.NewSSHAuthenticator(f.SSHCertificateAuthorities, f.SSHAuthorizedKeys)
	if f.SSHLFSSigningKey != "" {
		options.LFS = &sshserver.LFSOptions{PublicURL: publicURL}
		options.LFS.SigningKey, signingKeyErr = auth.LoadSigningKey(f.SSHLFSSigningKey)
	}
	return options, errors.Join(hostKeyErr, accessErr, signingKeyErr)
}
