#!/usr/bin/env python3
"""Extends attachments-model.py with seals and unseals. Usage: cohorts-model.py [RULE...]

A cohort is a set of live packs that the served state omits. Its members are in the slot of its seal, which never changes.
"""
import collections
import importlib.util
import pathlib

specification = importlib.util.spec_from_file_location("base", pathlib.Path(__file__).with_name("attachments-model.py"))
base = importlib.util.module_from_spec(specification)
specification.loader.exec_module(base)

# live includes the members of cohorts.
base.Repository = collections.namedtuple("Repository", (*base.Repository._fields, "cohorts"), defaults=(frozenset(),))
RULES = ("expand-cohorts", "cohorts-after-fence", "no-sealed-input")


def get_sealed(repository: base.Repository) -> frozenset:
    return frozenset().union(*repository.cohorts)


def step_sealer(local: tuple, repository: base.Repository, stored: frozenset, rules: set[str]) -> base.StepResult:
    """The operation has no effect unless every member is live, uncondemned and unsealed, so its plan needs no step."""
    if not local[1] <= repository.live - repository.condemned - get_sealed(repository):
        return None, repository, stored
    return None, base.append_record(repository, cohorts=repository.cohorts | {local[1]}), stored


def step_unsealer(local: tuple, repository: base.Repository, stored: frozenset, rules: set[str]) -> base.StepResult:
    return None, base.append_record(repository, cohorts=frozenset()), stored


def step_collector(local: tuple, repository: base.Repository, stored: frozenset, rules: set[str]) -> base.StepResult:
    if local[0] == "list":
        return ("fence", stored, get_sealed(repository)), repository, stored
    if local[0] == "fence":
        repository = base.append_record(repository, floor=repository.slot + 1)
        members = get_sealed(repository) if "cohorts-after-fence" in rules else local[2]
        protected = repository.live - get_sealed(repository) | (members if "expand-cohorts" in rules else frozenset())
        return ("read-lists", local[1] - protected, frozenset(pack for pack in protected if pack[4])), repository, stored
    return base.step_collector(local, repository, stored, rules)


def step_pruner(local: tuple, repository: base.Repository, stored: frozenset, rules: set[str]) -> base.StepResult:
    """As the product does, the rescue takes its roots only from the refs and from the packs that were no inputs."""
    if local[0] == "rescue":
        retained = base.get_objects(repository.live - repository.condemned)
        roots = base.get_objects(repository.live - repository.condemned - local[1]) | repository.refs
        pack = base.name_pack("rescue", repository, base.get_closure(roots) - retained, rules)
        return ("retire", pack, repository.slot, repository.validation_floor), repository, stored | {pack}
    inputs = local[3] if local[0] == "condemn" else frozenset()
    if inputs & get_sealed(repository):
        if "no-sealed-input" in rules:
            return None, repository, stored
        local = (*local[:3], inputs - get_sealed(repository))
    next_local, repository, stored = base.step_pruner(local, repository, stored, rules)
    return ("rescue", inputs) if next_local == ("rescue",) else next_local, repository, stored


def step_merger(local: tuple, repository: base.Repository, stored: frozenset, rules: set[str]) -> base.StepResult:
    if local[0] == "commit" and local[1] & get_sealed(repository):
        return None, repository, stored
    return base.step_attaching_merger(local, repository, stored, rules)


FIRST, SECOND = base.create_pack("base"), base.create_pack("old")
OWNER = ("merge", 1, frozenset({"base", "old"}), frozenset({FIRST, SECOND}), frozenset({FIRST, SECOND}))
SEAL_SECOND, SEAL_BOTH, SEAL_OWNER = ((step_sealer, ("seal", frozenset(packs))) for packs in ({SECOND}, {FIRST, SECOND}, {OWNER}))
UNSEALER, COLLECTOR, PRUNER, MERGER = (step_unsealer, ("unseal",)), (step_collector, ("list",)), (step_pruner, ("repack",)), (step_merger, ("merge",))
base.SCENARIOS = (
    (set(), {FIRST, SECOND}, ((base.step_pusher, ("validate", "old", frozenset())), SEAL_SECOND, UNSEALER, PRUNER, COLLECTOR)),
    ({"base", "old"}, {FIRST, SECOND}, (SEAL_BOTH, UNSEALER, SEAL_SECOND, COLLECTOR, COLLECTOR)),
    ({"base", "old"}, {FIRST, SECOND}, (MERGER, SEAL_OWNER, SEAL_BOTH, UNSEALER, COLLECTOR, COLLECTOR)),
    ({"base", "old"}, {FIRST, SECOND}, (base.PUSHER, base.DELETER, SEAL_SECOND, UNSEALER, PRUNER, COLLECTOR)),
)

if __name__ == "__main__":
    base.sys.argv[1:] = base.sys.argv[1:] or ("", *RULES)
    base.RULES += RULES
    base.main()
