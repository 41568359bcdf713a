"""The libgit2 client of clients.txt."""

import sys

import pygit2


class FailOnRejection(pygit2.RemoteCallbacks):
    def push_update_reference(self, refname: str, message: str | None) -> None:
        if message is not None:
            raise RuntimeError(f"{refname}: {message}")


def run_command(command: str, directory: str, *arguments: str) -> None:
    match command:
        case "clone" | "clone-shallow":
            pygit2.clone_repository(arguments[0], directory, depth=int(command == "clone-shallow"))
        case "fetch":
            pygit2.Repository(directory).remotes["origin"].fetch()
        case "push":
            pygit2.Repository(directory).remotes["origin"].push([":".join(arguments)], FailOnRejection())
        case _:
            raise ValueError(f"unknown command {command!r}")


run_command(*sys.argv[1:])
