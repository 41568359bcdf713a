package commitbuilder

import (
	"cmp"
	"regexp"
	"strings"
	"time"

	"github.com/veltrane/packlog/internal/git/object"
)

// placeholderDomain is reserved by RFC 2606, so mail to it reaches nobody.
const placeholderDomain = "packlog.invalid"

var (
	nameAndEmailSyntax  = regexp.MustCompile(`^([^<>]*)<([^<>\s]+)>$`)
	emailSyntax         = regexp.MustCompile(`^[^<>@\s]+@[^<>@\s]+$`)
	nonMailboxSyntax    = regexp.MustCompile(`[^\pL\pN._+-]+`)
	angleBracketRemover = strings.NewReplacer("<", "", ">", "")
)

// NewActorSignature returns the default identity of the commits that actor makes through the API.
// actor is "NAME <EMAIL>", an email, or a name. The email is never empty, since jj refuses to push such a commit.
func NewActorSignature(actor string, signedAt time.Time) object.Signature {
	actor = strings.TrimSpace(actor)
	if match := nameAndEmailSyntax.FindStringSubmatch(actor); match != nil {
		return object.Signature{Name: cmp.Or(strings.TrimSpace(match[1]), match[2]), Email: match[2], Time: signedAt}
	}
	if emailSyntax.MatchString(actor) {
		return object.Signature{Name: actor, Email: actor, Time: signedAt}
	}
	name := cmp.Or(strings.TrimSpace(angleBracketRemover.Replace(actor)), "unknown")
	email := nonMailboxSyntax.ReplaceAllString(name, "-") + "@" + placeholderDomain
	return object.Signature{Name: name, Email: email, Time: signedAt}
}
