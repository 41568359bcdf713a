package main

import (
	"context"
	"errors"
	"io/fs"

	"github.com/veltrane/packlog/internal/process/exitcode"
	"github.com/veltrane/packlog/internal/transport/auth"
)

type keyCommand struct {
	Generate keyGenerateCommand `cmd:"" help:"Write a new Ed25519 key pair to FILE and FILE.pub."`
}

type keyGenerateCommand struct {
	File string `arg:"" help:"Path of the signing key. An existing file is never overwritten."`
	outputFlags
}

func (*keyGenerateCommand) Help() string {
	return `Examples:

	packlog key generate token.key
	packlog serve --verification-key token.key.pub --store s3://bucket/git
	packlog token create --signing-key token.key --repository 'acme/*' --scope write`
}

func (c *keyGenerateCommand) Run(_ context.Context, output *console) error {
	verificationKeyPath := c.File + ".pub"
	if _, err := auth.GenerateKeyFiles(c.File, verificationKeyPath); errors.Is(err, fs.ErrExist) {
		return withExitCode(exitcode.Conflict, err)
	} else if err != nil {
		return err
	}
	result := map[string]string{"signing_key": c.File, "verification_key": verificationKeyPath}
	return c.printResult(output, result, "signing key (keep it secret): %s\nverification key:             %s\n", c.File, verificationKeyPath)
}
