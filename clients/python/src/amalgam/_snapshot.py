"""The stores of a snapshot, and how it is opened. The logic is the Rust SDK's."""

from collections.abc import Iterable
from contextlib import suppress

from ._errors import Error, Refused, Vetoed, leaves
from ._id import id_to_wire
from ._native import Opening
from ._transaction import AsyncTransaction
from ._wire import local_pb2 as local

#: `(host, name)`, or a name from `amalgam service add`.
StoreName = tuple[int, str] | str

#: As many as the Rust SDK has outstanding.
_CALLS_MAX = 256


class Stores:
    def __init__(self, stores: Iterable[StoreName]) -> None:
        if isinstance(stores, str):
            raise TypeError(f"a snapshot takes a list of stores, such as [{stores!r}]")
        self._all = [_split(store) for store in stores]

    def add_lacking(self, error: Exception) -> None:
        """Raises `error`, unless all it says is that the snapshot lacks some new stores."""
        details = [str(leaf) if isinstance(leaf, Vetoed) else "" for leaf in leaves(error)]
        lacking = dict.fromkeys(Opening.lacking_in(detail) for detail in details)
        new = [store for store in lacking if store and store not in self._all]
        if None in lacking or not new:
            raise error
        self._all += new

    async def open(self, tx: AsyncTransaction, asker: AsyncTransaction) -> None:
        """Both have begun as snapshots. The second asks the writers' hosts, and ends here."""
        # Both came with 0.4.0. An earlier daemon has begun ordinary transactions.
        if not tx._link.welcome.takes_attendance:
            raise Refused("this host's daemon is too old for snapshots: upgrade it to 0.4.0")
        # The second has begun later, and so has a later deadline.
        async with tx._in_time():
            await self._open(tx, asker)

    async def _open(self, tx: AsyncTransaction, asker: AsyncTransaction) -> None:
        opening, is_open = Opening(self._all), False
        while not is_open:
            caller = asker if opening.is_asking() else tx
            calls = [
                local.Call(txn=id_to_wire(caller._txn), host=host, service=name, payload=payload)
                for host, name, payload in opening.calls()
            ]
            replies: list[bytes] = []
            while len(replies) < len(calls):
                asked = [caller._link.ask(call) for call in calls[len(replies) :][:_CALLS_MAX]]
                replies += [await caller._result(returned) for returned in asked]
            is_open = opening.advance(replies)
        confirms = [(it, it._ask_for_proof()) for it in (tx, asker)]
        for caller, returned in confirms:
            await caller._result(returned)
        # Or it would count among the aborts. Its outcome makes no difference.
        with suppress(Error):
            await asker._finish()


def _split(store: object) -> tuple[int | None, str]:
    match store:
        case str():
            return None, store
        case (int(host), str(name)) if 0 <= host < 2**32:
            return host, name
    raise TypeError(f"a store is (host, name) or a service's name, not {store!r}")
