#!/usr/bin/env python3
"""Exhaustive model check of collection across a source and its fork, with zero grace and zero retention.

It extends attachments-model.py to two logs: pins, their narrowing, the fork's ref file and its inherited tree cache.
Any actor may pause for any time between two steps. Each rule is also switched off in turn, to show that the
check fails without it. Usage: forks-model.py [RULE...]
"""
import collections
import functools
import sys
from collections.abc import Iterable

PARENTS = {"base": (), "main": ("base",), "task": ("base",), "subtask": ("task",), "late": ("main",), "work": ("subtask",)}
RULES = ("pin", "fence-before-unpin", "file-floor", "protect-file", "protect-restorable-file", "cache-of-pinned-state",
         "condemn-drops-cache", "close-remaining-packs", "narrowing-keeps-condemned", "narrowing-keeps-retained")

File = collections.namedtuple("File", "owner name base objects")
# pins holds, for each pin, its holder's slot and the files that it covers. layer is the tree cache.
Source = collections.namedtuple("Source", "refs live layer pins")
# retained holds the files that a pin in the fork's own log covers. original_objects is what the source had at the pin.
Fork = collections.namedtuple("Fork", "slot status refs live condemned retained cache ref_file pin_slot floor validation_floor original_objects")
World = collections.namedtuple("World", "source fork stored")
# A step returns the actor's next local state, or None at its end, and the next world.
StepResult = tuple[tuple | None, World]
EMPTY = frozenset()


@functools.cache
def get_closure(tips: frozenset[str]) -> frozenset[str]:
    return tips.union(*(get_closure(frozenset(PARENTS[tip])) for tip in tips))


def get_objects(files: Iterable[File]) -> frozenset[str]:
    return EMPTY.union(*(file.objects for file in files))


def update_source(world: World, **changes: object) -> World:
    return world._replace(source=world.source._replace(**changes))


def update_fork(world: World, **changes: object) -> World:
    return world._replace(fork=world.fork._replace(slot=world.fork.slot + 1, **changes))


def store_file(world: World, file: File) -> World:
    return world._replace(stored=world.stored | {file})


def step_forker(local: tuple, world: World, rules: set[str]) -> StepResult:
    source, fork = world.source, world.fork
    if local[0] == "pin":
        return ("store", fork.slot, source), update_source(world, pins=source.pins | {(fork.slot, source.live)})
    _, slot, pinned = local
    ref_file = File("fork", "refs", slot, EMPTY)
    if local[0] == "store":
        return ("create", slot, pinned), store_file(world, ref_file)
    if slot < fork.validation_floor or "file-floor" in rules and slot < fork.floor:
        return ("pin",), world
    layer = pinned.layer if "cache-of-pinned-state" in rules else source.layer
    return None, update_fork(world, status="active", refs=frozenset({"main"}), live=pinned.live, cache=layer, ref_file=ref_file,
                             pin_slot=slot, original_objects=get_objects(pinned.live))


def step_source_writer(local: tuple, world: World, rules: set[str]) -> StepResult:
    """Push a later commit, delete the other branches, and replace the packs and the tree cache."""
    objects = get_closure(frozenset({"late"}))
    segment, layer = File("source", "repack", 1, objects), File("source", "layer", 1, objects)
    return None, update_source(store_file(store_file(world, segment), layer), refs=frozenset({"late"}), live=frozenset({segment}), layer=frozenset({layer}))


def step_source_collector(local: tuple, world: World, rules: set[str]) -> StepResult:
    if local[0] == "delete":
        return None, world._replace(stored=world.stored - local[1])
    pinned = EMPTY.union(*(files for _, files in world.source.pins)) if "pin" in rules else EMPTY
    return ("delete", frozenset(file for file in world.stored if file.owner == "source") - world.source.live - world.source.layer - pinned), world


def step_pin_releaser(local: tuple, world: World, rules: set[str]) -> StepResult:
    """Release the first pin unless the fork holds it."""
    if local[0] == "unpin":
        return None, update_source(world, pins=frozenset(pin for pin in world.source.pins if pin[0] != 0))
    if not world.source.pins or world.fork.pin_slot == 0:
        return None, world
    return ("unpin",), update_fork(world, validation_floor=max(world.fork.validation_floor, 1)) if "fence-before-unpin" in rules else world


def step_fork_collector(local: tuple, world: World, rules: set[str]) -> StepResult:
    fork = world.fork
    if local[0] == "list":
        return ("fence", frozenset(file for file in world.stored if file.owner == "fork")), world
    if local[0] == "delete":
        return None, world._replace(stored=world.stored - local[1])
    keeps_file = "protect-file" in rules and (fork.status == "active" or "protect-restorable-file" in rules)
    return ("delete", local[1] - fork.live - fork.retained - ({fork.ref_file} if keeps_file else EMPTY)), update_fork(world, floor=fork.slot + 1)


def step_fork_deleter(local: tuple, world: World, rules: set[str]) -> StepResult:
    """Delete the fork, which stays restorable."""
    if world.fork.status != "active":
        return None, world
    return None, update_fork(world, status="deleted", retained=world.fork.retained | world.fork.live, live=EMPTY, condemned=EMPTY, refs=EMPTY, cache=EMPTY)


def step_fork_pinner(local: tuple, world: World, rules: set[str]) -> StepResult:
    """Pin the fork's packs for a fork of it."""
    return None, update_fork(world, retained=world.fork.retained | world.fork.live)


def step_fork_pusher(local: tuple, world: World, rules: set[str]) -> StepResult:
    """Push a commit whose parent the client does not send. The check stops at uncondemned packs and at the cache."""
    fork = world.fork
    if local[0] == "commit":
        if local[2] < fork.validation_floor or fork.status != "active":
            return ("validate",), world
        return None, update_fork(store_file(world, local[1]), refs=fork.refs | {"work"}, live=fork.live | {local[1]})
    trusted, objects, frontier = get_objects((fork.live - fork.condemned) | fork.cache), {"work"}, list(PARENTS["work"])
    while frontier:
        if (name := frontier.pop()) not in trusted:
            if name not in get_objects(fork.live):
                return None, world
            objects.add(name)
            frontier.extend(PARENTS[name])
    return ("commit", File("fork", "upload", fork.slot, frozenset(objects)), fork.slot), world


def step_fork_pruner(local: tuple, world: World, rules: set[str]) -> StepResult:
    """Drop the inherited packs with the names in local[1], and keep the others."""
    fork = world.fork
    if fork.status != "active":
        return None, world
    if local[0] == "condemn":
        inputs = frozenset(file for file in fork.live if file.name in local[1])
        roots = fork.refs | (get_objects(fork.live - inputs) if "close-remaining-packs" in rules else EMPTY)
        kept = File("fork", "kept", fork.slot, get_closure(roots) - get_objects(fork.live - inputs))
        cache = EMPTY if "condemn-drops-cache" in rules else fork.cache
        return ("retire",), update_fork(store_file(world, kept), live=fork.live | {kept}, condemned=inputs, cache=cache, validation_floor=fork.slot + 1)
    return None, update_fork(world, live=fork.live - fork.condemned, condemned=EMPTY)


def step_narrower(local: tuple, world: World, rules: set[str]) -> StepResult:
    fork = world.fork
    if local[0] == "narrow":
        return None, update_source(world, pins=frozenset((slot, files & local[2] if slot == local[1] else files) for slot, files in world.source.pins))
    if fork.status == "absent":
        return None, world
    used = fork.live if "narrowing-keeps-condemned" in rules else fork.live - fork.condemned
    return ("narrow", fork.pin_slot, used | (fork.retained if "narrowing-keeps-retained" in rules else EMPTY)), world


def is_consistent(world: World) -> bool:
    """Check that the fork has each file and object that it needs, and no object that its source gained after the pin."""
    fork = world.fork
    needed = fork.live | fork.retained | ({fork.ref_file} if fork.ref_file else EMPTY)
    readable = get_objects((fork.live | fork.cache) & world.stored)
    return needed <= world.stored and get_closure(fork.refs) <= get_objects(fork.live) and readable <= fork.original_objects | {"work"}


FORKER, WRITER, SOURCE_COLLECTOR = (step_forker, ("pin",)), (step_source_writer, ("write",)), (step_source_collector, ("plan",))
RELEASER, FORK_COLLECTOR, DELETER = (step_pin_releaser, ("fence",)), (step_fork_collector, ("list",)), (step_fork_deleter, ("delete",))
PINNER, PUSHER, NARROWER = (step_fork_pinner, ("pin",)), (step_fork_pusher, ("validate",)), (step_narrower, ("read",))
PRUNERS = [(step_fork_pruner, ("condemn", frozenset(names))) for names in (["task"], ["subtask"], ["task", "subtask"])]
SCENARIOS = (
    (FORKER, WRITER, SOURCE_COLLECTOR, RELEASER, FORK_COLLECTOR, FORK_COLLECTOR, DELETER),
    *((FORKER, WRITER, SOURCE_COLLECTOR, pruner, PUSHER, NARROWER, NARROWER, PINNER) for pruner in PRUNERS),
    (FORKER, WRITER, SOURCE_COLLECTOR, PRUNERS[2], NARROWER, DELETER, FORK_COLLECTOR, RELEASER),
)


def create_initial_world() -> World:
    packs = frozenset(File("source", name, 0, frozenset(objects)) for name, objects in (("segment", ("base", "main")), ("task", ("task",)), ("subtask", ("subtask",))))
    cache = frozenset({File("source", "layer", 0, frozenset({"main"})), File("source", "subtask", 0, frozenset({"subtask"}))})  # An upload may update several refs.
    return World(Source(frozenset({"main", "subtask"}), packs, cache, EMPTY), Fork(0, "absent", EMPTY, EMPTY, EMPTY, EMPTY, EMPTY, None, None, 0, 0, EMPTY), packs | cache)


def check_scenario(rules: set[str], actors: tuple) -> tuple[int, bool]:
    """Return the number of states explored and whether one was inconsistent."""
    initial = (tuple(local for _, local in actors), create_initial_world())
    visited, queue = {initial}, collections.deque([initial])
    while queue:
        local_states, world = queue.popleft()
        if not is_consistent(world):
            return len(visited), True
        for index, local in enumerate(local_states):
            if local is not None:
                next_local, next_world = actors[index][0](local, world, rules)
                state = (local_states[:index] + (next_local,) + local_states[index + 1:], next_world)
                if state not in visited:
                    visited.add(state)
                    queue.append(state)
    return len(visited), False


def main() -> None:
    as_expected = True
    for disabled_rule in sys.argv[1:] or (None, *RULES):
        state_count, has_failed = 0, False
        for scenario in SCENARIOS:
            scenario_state_count, has_failed = check_scenario(set(RULES) - {disabled_rule}, scenario)
            state_count += scenario_state_count
            if has_failed:
                break
        label = f"without {disabled_rule}" if disabled_rule else "all rules"
        print(f"{label:36}{state_count:9} states  {'LOSS OR LEAK' if has_failed else 'safe'}", flush=True)
        as_expected &= has_failed == bool(disabled_rule)
    sys.exit(0 if as_expected else 1)


if __name__ == "__main__":
    main()
