// Package differential runs the same client commands against packlog and
// against git http-backend, and requires the same outcome from both.
//
// A script has one shell command per line. Each runs in a new shell, with the
// functions of testdata/functions.sh and the repository's URL in $REMOTE. A
// command must succeed unless it has one of these prefixes:
//
//	!          the command must fail
//	?          the command may fail, with the same exit status on both sides
//	[packlog]  the command runs only on packlog's side; $NAME is the repository
//	[git]      the command runs only on git's side; $SERVER is the bare repository
//	[v2]       the command runs only with protocol v2
//
// After a command that sent a request, the two sides must agree on its exit
// status, output and warnings, and on the refs, objects, shallow file and fsck
// result of each repository that it names. A repository's setting
// differential.ignoredTypes, a regular expression, excludes types of objects.
//
// The proxy in front of each server consumes these files of the workspace:
//
//	before-fetch.sh   runs between the ref listing and the next fetch request
//	before-push.sh    runs between the advertisement and the next push request
//	replacement.pack  replaces the pack of the next push
package differential
