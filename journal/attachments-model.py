#!/usr/bin/env python3
"""Exhaustive model check of the collection rules in docs/maintenance.md, with zero grace and zero retention.

Any actor may pause for any time between two steps, and no step reads a clock. Each rule is also
switched off in turn, to show that the check fails without it. Usage: attachments-model.py [RULE...]
"""
import collections
import functools
import sys
from collections.abc import Iterable

PARENTS = {"base": (), "old": ("base",), "new": ("old",)}
RULES = ("base-in-name", "floor", "revalidate", "rescue-packs", "rescue-refs", "no-condemned-input",
         "protect-attachments", "list-passed-attachments", "lists-after-fence", "lost-list-keeps-range", "live-inputs", "copy-attachments",
         "live-sources", "whole-attachments")

# A pack is (kind, base slot, objects, pointers, listed). pointers holds the packs that store some of its objects,
# and listed is its attachment list. live and condemned are sets of packs; condemned packs are still live.
Repository = collections.namedtuple("Repository", "slot refs live condemned floor validation_floor")
# A step returns the actor's next local state, or None at its end, the repository, and the stored packs.
StepResult = tuple[tuple | None, Repository, frozenset]


@functools.cache
def get_closure(tips: Iterable[str]) -> frozenset[str]:
    return frozenset(tips).union(*(get_closure(PARENTS[tip]) for tip in tips))


@functools.cache
def get_objects(packs: frozenset) -> frozenset[str]:
    return frozenset().union(*(pack[2] for pack in packs))


def append_record(repository: Repository, **changes: object) -> Repository:
    return repository._replace(slot=repository.slot + 1, **changes)


def name_pack(kind: str, repository: Repository, objects: Iterable[str], rules: set[str], pointers: frozenset = frozenset(), listed: frozenset = frozenset()) -> tuple:
    return (kind, repository.slot if "base-in-name" in rules else 0, frozenset(objects), pointers, listed)


def get_readable_objects(live: frozenset, stored: frozenset) -> frozenset[str]:
    return frozenset().union(*(pack[2] - get_objects(pack[3] - stored) for pack in live & stored))


def is_fenced(pack_base: int, repository: Repository, rules: set[str]) -> bool:
    return "floor" in rules and pack_base < repository.floor


def step_pusher(local: tuple, repository: Repository, stored: frozenset, rules: set[str]) -> StepResult:
    phase, tip, sent = local[:3]
    if phase == "validate":
        # The check stops at uncondemned packs, relying on their closure. Condemned objects are copied.
        trusted, objects, frontier = get_objects(repository.live - repository.condemned), set(sent), [tip]
        while frontier:
            name = frontier.pop()
            if name not in sent and name not in get_objects(repository.live):
                return None, repository, stored  # Clean rejection: the object was pruned.
            if name in sent or name not in trusted:
                objects.add(name)
                frontier.extend(PARENTS[name])
        return ("upload", tip, sent, frozenset(objects), repository.slot), repository, stored
    if phase == "upload":
        pack = name_pack("upload", repository, local[3], rules)
        return ("commit", tip, sent, pack, local[4], repository.slot), repository, stored | {pack}
    pack, validated_at, base = local[3:]
    if is_fenced(base, repository, rules) or ("revalidate" in rules and validated_at < repository.validation_floor):
        return ("validate", tip, sent), repository, stored
    return None, append_record(repository, refs=repository.refs | {tip}, live=repository.live | {pack}), stored


def step_deleter(local: tuple, repository: Repository, stored: frozenset, rules: set[str]) -> StepResult:
    return None, append_record(repository, refs=repository.refs - {local[1]}), stored


def step_collector(local: tuple, repository: Repository, stored: frozenset, rules: set[str]) -> StepResult:
    if local[0] == "list":
        return ("fence", stored, repository.live), repository, stored
    if local[0] == "fence":
        repository = append_record(repository, floor=repository.slot + 1)
        owners = frozenset(pack for pack in (repository.live if "lists-after-fence" in rules else local[2]) if pack[4])
        return ("read-lists" if owners and "protect-attachments" in rules else "delete", local[1] - repository.live, owners), repository, stored
    if local[0] == "read-lists":  # Another collector may have deleted an owner. Its range is taken as every candidate.
        is_lost = not local[2] <= stored and "lost-list-keeps-range" in rules
        attachments = frozenset().union(*(owner[4] for owner in local[2] & stored))
        return ("delete", frozenset() if is_lost else local[1] - attachments), repository, stored
    return None, repository, stored - local[1]


def step_compactor(local: tuple, repository: Repository, stored: frozenset, rules: set[str]) -> StepResult:
    inputs = local[1]
    if not inputs <= repository.live:
        return None, repository, stored
    if local[0] == "merge":
        pack = name_pack("merge", repository, get_objects(inputs), rules)
        return ("replace", inputs, pack, repository.slot), repository, stored | {pack}
    if is_fenced(local[3], repository, rules) or ("no-condemned-input" in rules and inputs & repository.condemned):
        return None, repository, stored
    return None, append_record(repository, live=repository.live - inputs | {local[2]}), stored


def step_repacker(local: tuple, repository: Repository, stored: frozenset, rules: set[str]) -> StepResult:
    """Replace all uncondemned live packs with one that has no pointers. That does not raise the validation floor."""
    return step_compactor(("merge", repository.live - repository.condemned) if local[0] == "choose" else local, repository, stored, rules)


def step_attaching_merger(local: tuple, repository: Repository, stored: frozenset, rules: set[str]) -> StepResult:
    """Merge all uncondemned live packs, and leave the objects of each upload where they are."""
    if local[0] == "merge":
        inputs = repository.live - repository.condemned
        uploads = frozenset(pack for pack in inputs if pack[0] == "upload")
        pointers = uploads.union(*(pack[3] for pack in inputs))
        listed = pointers if "list-passed-attachments" in rules else uploads
        return ("upload", inputs, pointers, listed), repository, stored
    if local[0] == "upload":  # The output gets its base only now.
        pack = name_pack("merge", repository, get_objects(local[1]), rules, *local[2:])
        return ("commit", local[1], pack, repository.slot), repository, stored | {pack}
    _, inputs, pack, base = local
    if is_fenced(base, repository, rules) or inputs & repository.condemned or "live-inputs" in rules and not inputs <= repository.live:
        return None, repository, stored
    return None, append_record(repository, live=repository.live - inputs | {pack}), stored


def step_repairer(local: tuple, repository: Repository, stored: frozenset, rules: set[str]) -> StepResult:
    """Revive the packs of an earlier state as copies, while a collector acts on the lost state."""
    if local[0] == "remember":
        return ("copy", repository.live, repository.refs), repository, stored
    if local[0] == "copy":
        if any(not pack[3] | {pack} <= stored for pack in local[1]):
            return None, repository, stored  # The plan is outdated.
        copy = lambda pack, pointers: name_pack("copy of " + pack[0], repository, pack[2], rules, pointers, pointers)
        copy_all = lambda packs: frozenset(copy(pack, frozenset()) for pack in packs) if "copy-attachments" in rules else packs
        copies = frozenset(copy(pack, copy_all(pack[3])) for pack in local[1])
        return ("reset", copies, local[2], repository.slot), repository, stored.union(copies, *(pack[3] for pack in copies))
    if is_fenced(local[3], repository, rules):
        return None, repository, stored
    slot = repository.slot + 1
    return None, append_record(repository, live=local[1], refs=local[2], condemned=frozenset(), floor=slot, validation_floor=slot), stored


def step_pruner(local: tuple, repository: Repository, stored: frozenset, rules: set[str]) -> StepResult:
    phase = local[0]
    if phase == "repack":
        pack = name_pack("repack", repository, get_closure(repository.refs), rules)
        return ("condemn", pack, repository.slot, repository.live), repository, stored | {pack}
    if phase == "rescue":
        retained = get_objects(repository.live - repository.condemned)
        roots = (retained if "rescue-packs" in rules else frozenset()) | (repository.refs if "rescue-refs" in rules else frozenset())
        pack = name_pack("rescue", repository, get_closure(roots) - retained, rules)
        return ("retire", pack, repository.slot, repository.validation_floor), repository, stored | {pack}
    _, pack, base, argument = local
    if phase == "condemn":
        if is_fenced(base, repository, rules) or repository.condemned:
            return None, repository, stored
        repository = append_record(repository, live=repository.live | {pack}, condemned=(argument & repository.live) - {pack},
                                   validation_floor=repository.slot + 1)
        return ("rescue",), repository, stored
    if argument != repository.validation_floor:
        return None, repository, stored
    if is_fenced(base, repository, rules):
        return ("rescue",), repository, stored
    return None, append_record(repository, live=repository.live - repository.condemned | {pack}, condemned=frozenset()), stored


def step_partial_pruner(local: tuple, repository: Repository, stored: frozenset, rules: set[str]) -> StepResult:
    """Add a merged pack with the reachable objects of all merged packs, which keeps their pointers. Then condemn and retire those."""
    if local[0] == "plan":
        sources = frozenset(pack for pack in repository.live if pack[3])
        kept = get_objects(sources) & get_closure(repository.refs)
        attachments = frozenset().union(*(pack[3] for pack in sources))
        pointers = frozenset(pack for pack in attachments if (pack[2] <= kept if "whole-attachments" in rules else pack[2] & kept))
        return ("upload", sources, repository.slot, kept, pointers) if sources and not repository.condemned else None, repository, stored
    if local[0] == "upload":
        pack = name_pack("survivors", repository, local[3], rules, local[4], local[4])
        return ("add", *local[1:3], pack, repository.slot), repository, stored | {pack}
    if local[0] not in ("add", "mark"):
        return step_pruner(local, repository, stored, rules)
    phase, sources, validated_at = local[:3]
    if repository.condemned or validated_at < repository.validation_floor:
        return None, repository, stored
    if phase == "mark":
        return ("rescue",), append_record(repository, condemned=sources & repository.live, validation_floor=repository.slot + 1), stored
    if is_fenced(local[4], repository, rules) or "live-sources" in rules and not sources <= repository.live:
        return None, repository, stored
    return ("mark", sources, validated_at), append_record(repository, live=repository.live | {local[3]}), stored


def create_pack(*objects: str) -> tuple:
    return ("upload", 0, frozenset(objects), frozenset(), frozenset())


PUSHER = (step_pusher, ("validate", "new", frozenset({"new"})))
DELETER, COLLECTOR, PRUNER = (step_deleter, ("delete", "old")), (step_collector, ("list",)), (step_pruner, ("repack",))
COMPACTOR = (step_compactor, ("merge", frozenset({create_pack("new"), create_pack("base")})))
MERGER, REPAIRER = (step_attaching_merger, ("merge",)), (step_repairer, ("remember",))
PARTIAL_PRUNER, REPACKER = (step_partial_pruner, ("plan",)), (step_repacker, ("choose",))
HISTORY, SEPARATE_HISTORY = {create_pack("base", "old")}, {create_pack("base"), create_pack("old")}
# (initial refs, initial packs, actors)
SCENARIOS = (
    ({"base", "old"}, HISTORY, (PUSHER, DELETER, COLLECTOR, COLLECTOR, PRUNER)),
    ({"base", "old"}, HISTORY, (PUSHER, DELETER, PRUNER, PRUNER)),
    ({"base"}, HISTORY, ((step_pusher, ("validate", "old", frozenset())), COLLECTOR, PRUNER)),
    ({"base"}, HISTORY | COMPACTOR[1][1], ((step_pusher, ("validate", "new", frozenset())), COMPACTOR, COLLECTOR, PRUNER)),
    ({"base", "old"}, HISTORY, (MERGER, MERGER, COLLECTOR, COLLECTOR)),
    ({"base", "old"}, HISTORY, (PUSHER, MERGER, MERGER, COLLECTOR)),
    ({"base", "old"}, HISTORY, (MERGER, DELETER, PRUNER, COLLECTOR)),
    ({"base", "old"}, HISTORY, (MERGER, REPAIRER, PRUNER, COLLECTOR)),
    ({"base", "old"}, HISTORY, (MERGER, DELETER, PARTIAL_PRUNER, COLLECTOR)),
    ({"base"}, SEPARATE_HISTORY, (MERGER, PARTIAL_PRUNER, PRUNER, COLLECTOR)),
    ({"base"}, SEPARATE_HISTORY, (MERGER, MERGER, PARTIAL_PRUNER, COLLECTOR)),
    ({"base"}, SEPARATE_HISTORY, (MERGER, PUSHER, PARTIAL_PRUNER, COLLECTOR)),
    ({"base"}, SEPARATE_HISTORY, (MERGER, REPAIRER, PARTIAL_PRUNER, COLLECTOR)),
    ({"base"}, SEPARATE_HISTORY, (MERGER, PARTIAL_PRUNER, PARTIAL_PRUNER, COLLECTOR)),
    ({"base"}, SEPARATE_HISTORY, (MERGER, PARTIAL_PRUNER, REPACKER, COLLECTOR)),
)


def check_scenario(rules: set[str], refs: set[str], packs: set[tuple], actors: tuple) -> tuple[int, bool]:
    """Return the number of states explored and whether a reachable object was ever missing, or an attachment had an object that its owner lacks."""
    repository = Repository(1, frozenset(refs), frozenset(packs), frozenset(), 0, 0)
    initial = (tuple(local for _, local in actors), repository, repository.live)
    visited, queue = {initial}, collections.deque([initial])
    while queue:
        local_states, repository, stored = queue.popleft()
        if not get_closure(repository.refs) <= get_readable_objects(repository.live, stored) or any(not pack[3] <= stored for pack in repository.live):
            return len(visited), True
        if any(not get_objects(pack[3]) <= pack[2] for pack in repository.live):  # A purge searches only the index of an owner.
            return len(visited), True
        for index, local in enumerate(local_states):
            if local is not None:
                next_local, next_repository, next_stored = actors[index][0](local, repository, stored, rules)
                state = (local_states[:index] + (next_local,) + local_states[index + 1:], next_repository, next_stored)
                if state not in visited:
                    visited.add(state)
                    queue.append(state)
    return len(visited), False


def main() -> None:
    as_expected = True
    for disabled_rule in sys.argv[1:] or (None, *RULES):
        results = []
        for scenario in reversed(SCENARIOS) if disabled_rule in RULES[6:] else SCENARIOS:
            results.append(check_scenario(set(RULES) - {disabled_rule}, *scenario))
            if results[-1][1]:
                break
        state_count, lost_data = sum(result[0] for result in results), any(result[1] for result in results)
        label = f"without {disabled_rule}" if disabled_rule else "all rules"
        print(f"{label:28}{state_count:9} states  {'VIOLATION' if lost_data else 'safe'}", flush=True)
        as_expected &= lost_data == bool(disabled_rule)
    sys.exit(0 if as_expected else 1)


if __name__ == "__main__":
    main()
