# shellcheck shell=bash

# commit_file REPOSITORY PATH appends a line to PATH and commits it.
commit_file() {
	mkdir -p "$(dirname "$1/$2")"
	echo "$2 at $GIT_AUTHOR_DATE" >>"$1/$2"
	git -C "$1" add -- "$2"
	git -C "$1" commit --quiet --message "Update $2"
}

# import_commits REPOSITORY BRANCH COUNT START_TIME adds COUNT commits, one
# second apart, that each change one of five files.
import_commits() {
	local parent index
	parent=$(git -C "$1" rev-parse --quiet --verify "refs/heads/$2" || true)
	for ((index = 0; index < $3; index++)); do
		printf 'commit refs/heads/%s\ncommitter C <c@example.com> %d +0000\ndata 0\n' "$2" $(($4 + index))
		if [[ -n $parent ]]; then echo "from $parent"; fi
		parent=
		printf 'M 644 inline directory%d/nested/file\ndata <<END\n' $((index % 5))
		printf 'line %d\n' $(seq $((index % 5 * 100))) $(($4 + index))
		echo END
	done | git -C "$1" fast-import --quiet
	git -C "$1" reset --quiet --hard
}

# publish_history COUNT creates the repository "source" with COUNT commits on main, and pushes it.
publish_history() {
	git init --quiet source
	git -C source remote add origin "$REMOTE"
	import_commits source main "$1" 1600000000
	git -C source push --quiet origin main
}

# write_object REPOSITORY TYPE stores the standard input without any check.
write_object() {
	git -C "$1" hash-object --literally -w -t "$2" --stdin
}

# format_tree_entry MODE NAME ID prints one entry of a tree object.
format_tree_entry() {
	printf '%s %s\0' "$1" "$2"
	printf '%b' "$(sed 's/../\\x&/g' <<<"$3")"
}

# commit_tree REPOSITORY commits the tree object on the standard input, and prints the commit's ID.
commit_tree() {
	git -C "$1" commit-tree -m "Raw tree" "$(write_object "$1" tree)"
}
