package auth

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"sync"

	"golang.org/x/crypto/ssh"

	"github.com/veltrane/packlog/internal/process/textfile"
)

// redundantOptions forbid features that the SSH server does not have.
var redundantOptions = []string{"restrict", "no-pty", "no-port-forwarding", "no-agent-forwarding", "no-x11-forwarding", "no-user-rc"}

// NoTouchRequiredOption is sshd's option, and the SSH library's extension, for Grant.IsTouchOptional.
const NoTouchRequiredOption = "no-touch-required"

// lineBreak includes a lone CR, after which ssh.ParseAuthorizedKey would ignore every key.
var lineBreak = regexp.MustCompile(`\r\n?|\n`)

// keyFile is a file in the authorized_keys format, parsed again when it changes.
type keyFile struct {
	path       string
	parseEntry func(subject string, options []string) (*Grant, error)

	mutex sync.Mutex
	info  fs.FileInfo
	// grants is keyed by a key's wire format.
	grants map[string]*Grant
}

func (f *keyFile) findKey(key ssh.PublicKey) (*Grant, error) {
	grants, err := f.load()
	if err != nil {
		return nil, err
	}
	grant, found := grants[string(key.Marshal())]
	if !found {
		return nil, fmt.Errorf("%w: key %s is not authorized", ErrUnauthenticated, ssh.FingerprintSHA256(key))
	}
	return grant, nil
}

func (f *keyFile) load() (map[string]*Grant, error) {
	if f.path == "" {
		return nil, nil
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	info, err := os.Stat(f.path)
	if err == nil && f.info != nil && os.SameFile(info, f.info) && info.ModTime().Equal(f.info.ModTime()) && info.Size() == f.info.Size() {
		return f.grants, nil
	}
	text, err := textfile.Read(f.path)
	if err != nil {
		return nil, err
	}
	grants := map[string]*Grant{}
	for index, line := range lineBreak.Split(string(text), -1) {
		if err := f.parseLine(bytes.TrimSpace([]byte(line)), grants); err != nil {
			return nil, fmt.Errorf("%s, line %d: %w", f.path, index+1, err)
		}
	}
	f.info, f.grants = info, grants
	return grants, nil
}

func (f *keyFile) parseLine(line []byte, grants map[string]*Grant) error {
	if len(line) == 0 || line[0] == '#' {
		return nil
	}
	key, comment, options, _, err := ssh.ParseAuthorizedKey(line)
	if err != nil {
		return errors.New("expected [OPTIONS] KEY-TYPE BASE64-KEY [COMMENT]")
	}
	grant, err := f.parseEntry(cmp.Or(comment, ssh.FingerprintSHA256(key)), options)
	if err != nil {
		return err
	}
	encoded := string(key.Marshal())
	if earlier, found := grants[encoded]; found && !reflect.DeepEqual(earlier, grant) {
		return errors.New("the key is listed twice, with different options or comments")
	}
	grants[encoded] = grant
	return nil
}

// parseUserEntry has no default for the repositories, so that a pasted key does not reach all of them.
func parseUserEntry(subject string, options []string) (*Grant, error) {
	grant, isSet := Grant{Subject: subject, Scope: ScopeWrite}, map[string]bool{}
	for _, option := range options {
		name, value, _ := strings.Cut(option, "=")
		if name = strings.ToLower(name); slices.Contains(redundantOptions, name) {
			continue
		}
		if name == NoTouchRequiredOption {
			grant.IsTouchOptional = true
			continue
		}
		if err := grant.setAttribute(name, strings.Trim(value, `"`)); err != nil {
			return nil, err
		}
		if isSet[name] {
			return nil, fmt.Errorf("option %s is set twice: separate several patterns with commas inside one pair of quotes", name)
		}
		isSet[name] = true
	}
	if len(grant.Repositories) == 0 {
		return nil, errors.New(`missing option repositories: start the line with repositories="NAMESPACE/*", or with repositories="*" for every repository`)
	}
	return grant.Normalize()
}

// parseAuthorityEntry returns no grant: each certificate carries its own.
func parseAuthorityEntry(_ string, options []string) (*Grant, error) {
	if len(options) > 0 && !slices.Equal(options, []string{"cert-authority"}) {
		return nil, fmt.Errorf("unsupported options %q on a certificate authority", options)
	}
	return nil, nil
}
