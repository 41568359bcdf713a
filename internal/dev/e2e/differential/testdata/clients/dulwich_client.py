"""The dulwich client of clients.txt."""

import os
import sys

from dulwich import porcelain


def run_command(command: str, directory: str, *arguments: str) -> None:
    match command:
        case "clone" | "clone-shallow":
            porcelain.clone(arguments[0], directory, depth=1 if command == "clone-shallow" else None)
        case "fetch":
            porcelain.fetch(directory, "origin", outstream=sys.stderr)
        case "push":
            result = porcelain.push(directory, os.environ["REMOTE"], ":".join(arguments), outstream=sys.stderr.buffer)
            if any(result.ref_status.values()):
                raise RuntimeError(result.ref_status)
        case _:
            raise ValueError(f"unknown command {command!r}")


run_command(*sys.argv[1:])
