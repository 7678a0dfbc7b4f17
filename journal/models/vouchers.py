"""Checks the rules of crates/replica/src/replica/voucher.rs in every state, and then without each of them.

One replica of three boots again and again, on any disk that it has ever had and on any machine. Raft is abstract:
a boot that has recovered makes promises, each with one of the two witnesses. A boot may recover only if its disk, or
whoever it recovers by, has every promise.
"""
from collections import namedtuple

BOOTS, PROMISES = 3, 1  # Only the promise that is forgotten matters, and it may be made at any time.
RULES = ("the log reaches the keepsake's end", "a keepsake is not on the disk", "only the next boot is honoured",
         "a barrier names its boot", "a farewell gives up the other's voucher", "only a recovered boot takes vouchers",
         "the seats have not changed")
Disk = namedtuple("Disk", "boot promises")
Keepsake = namedtuple("Keepsake", "boot promises vouchers seats")
Witness = namedtuple("Witness", "boot voucher honoured promises farewell")
State = namedtuple("State", "boots running recovered disks keepsakes witnesses promises issued seats mishaps")


def put(pair, at, value):
    return pair[:at] + (value,) + pair[at + 1:]


def edit(state, at, **fields):
    return state._replace(witnesses=put(state.witnesses, at, state.witnesses[at]._replace(**fields)))


def hear(state, at, boot, waived):
    witness = state.witnesses[at]
    if witness.boot == boot:
        return state
    if waived == RULES[2] and witness.voucher:
        return edit(state, at, boot=boot, honoured=witness.voucher)
    voucher = state.issued[at] + 1
    return edit(state._replace(issued=put(state.issued, at, voucher)), at, boot=boot, voucher=voucher, honoured=witness.voucher)


def meet(state, at, waived):
    """A farewell is a pair: who said it, and the first boot that was met since."""
    boot, farewell = state.running.boot, state.witnesses[at].farewell
    farewell = (farewell[0], boot) if farewell and farewell[1] in (None, boot) else None
    return edit(hear(state, at, boot, waived), at, farewell=farewell)


def end(state):
    it = state.running
    return state._replace(running=None, recovered=False, disks=state.disks | {Disk(it.boot, it.promises)}, keepsakes=state.keepsakes | {it})


def starts(state, waived):
    for disk in state.disks:
        fresh = Keepsake(state.boots + 1, disk.promises, (None, None), state.seats)
        yield state._replace(boots=fresh.boot, running=fresh)
        for kept in state.keepsakes:
            if kept.boot == disk.boot and (kept.promises == disk.promises or waived == RULES[0]):
                left = state.keepsakes if waived == RULES[1] else state.keepsakes - {kept}
                yield state._replace(boots=fresh.boot, keepsakes=left, running=fresh._replace(vouchers=kept.vouchers, seats=kept.seats))


def recover(state, helpers):
    known = state.running.promises.union(*(state.witnesses[at].promises for at in helpers))
    assert len(known) == state.promises
    for at in helpers:
        state = edit(state, at, promises=known)
    return state._replace(recovered=True, running=state.running._replace(promises=known))


def steps(state, waived):
    it = state.running
    for at in range(2 if state.mishaps else 0):
        unlucky = state._replace(mishaps=state.mishaps - 1)
        yield edit(unlucky, at, boot=None, voucher=None, honoured=None, farewell=None)  # Its machine restarts.
        yield from (hear(unlucky, at, boot, waived) for boot in range(1, state.boots))  # A late message.
    if not it:
        yield state._replace(seats=1)  # For a time there are so many voters that a barrier needs only one of these.
        yield from starts(state, waived) if state.boots < BOOTS else ()
        return
    yield end(state)
    for at, witness in enumerate(state.witnesses):
        if state.issued[at] < 3:
            yield meet(state, at, waived)
        if witness.boot != it.boot:
            continue
        if state.recovered or waived == RULES[5]:
            vouchers = it.vouchers if it.seats == state.seats else (None, None)
            yield state._replace(running=it._replace(vouchers=put(vouchers, at, witness.voucher), seats=state.seats))
        if not state.recovered:
            led = edit(meet(state, at, waived), 1 - at, farewell=None)  # A survey tells both as much as a barrier does.
            if state.issued[1 - at] < 3:
                yield recover(led if waived == RULES[3] else hear(led, 1 - at, it.boot, waived), (0, 1))
            if state.seats == 1:
                yield recover(led, (0, 1))._replace(seats=2)
            is_honoured = witness.honoured and witness.honoured == it.vouchers[at]
            if is_honoured and state.seats != 1 and (it.seats == state.seats or waived == RULES[6]):
                yield recover(meet(state, at, waived), (at,))
            if witness.farewell and witness.farewell[1] == it.boot:
                yield recover(state, (at,))
            continue
        if state.promises < PROMISES:
            promises = it.promises | {state.promises}
            yield edit(state, at, promises=promises)._replace(
                promises=state.promises + 1, running=it._replace(promises=promises), disks=state.disks | {Disk(it.boot, it.promises)})
        vouchers = it.vouchers if waived == RULES[4] else put(it.vouchers, 1 - at, None)
        yield end(edit(state, at, farewell=(it.boot, None), promises=it.promises)._replace(running=it._replace(vouchers=vouchers)))


def search(waived):
    none = frozenset()
    first = State(0, None, False, frozenset({Disk(0, none)}), none, (Witness(None, None, None, none, None),) * 2, 0, (0, 0), 0, 1)
    seen, queue = {first}, [first]
    try:
        for state in queue:
            later = {it for it in steps(state, waived) if it.seats >= state.seats} - seen
            seen |= later
            queue.extend(later)
    except AssertionError:
        return None
    return len(seen)


states = search(None)
assert states, "a promise is forgotten"
print(f"holds in {states} states")
for rule in RULES:
    assert not search(rule), f"it holds without: {rule}"
    print(f"fails without: {rule}")
