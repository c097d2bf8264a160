"""The block in which a request over HTTP does its work.

A response cannot show that an endpoint has finished, since any middleware may turn an error into a
success. So the endpoint says it itself, by leaving its block without an exception.
"""

from typing import TYPE_CHECKING, Generic, NoReturn, TypeVar

from ._errors import Aborted, Refused, Vetoed, leaves
from .server import Call

T = TypeVar("T")

_ADVICE = "do all of a request's work in one `with joined(request, door) as access:`"


class Block(Generic[T]):
    """What `joined` returns. A request without a token has no `call`, and is given nothing."""

    def __init__(self, call: Call | None = None, given: T | None = None) -> None:
        self._call, self._given = call, given
        self._has_begun = False
        self._why_no_success: str | None = f"a success was sent without a block: {_ADVICE}"

    def __enter__(self) -> T | None:
        if self._call and self._has_begun:
            raise self._veto(f"a request began a second block: {_ADVICE}")
        self._has_begun = True
        self._why_no_success = (
            "a success was sent before its `joined` block had ended: respond after the block, "
            'and give a FastAPI dependency `scope="function"`'
        )
        return self._given

    def __exit__(self, _kind: object, error: BaseException | None, _traceback: object) -> None:
        if not self._call:
            return
        self._call._flows.excuse()
        self._call._after_block = Vetoed(
            f"a transaction was used after its block: {_ADVICE}. A dependency yields from within "
            "the block, and a streamed body opens the block itself"
        )
        self._why_no_success = None
        if error is not None:
            self._why_no_success = f"a success was sent for a block that had raised {error!r}"
            # It keeps its reason, whatever response is made of it, so that the owner may retry.
            if abort := next((it for it in leaves(error) if isinstance(it, Aborted)), None):
                self._call._doom(abort)

    def ensure_success(self) -> None:
        if self._why_no_success:
            raise self._veto(self._why_no_success)

    def _veto(self, why: str) -> Aborted | Refused:
        if not self._call:
            return Refused(why)
        self._call._doom(veto := Vetoed(why))
        return self._call._abort or veto

    if not TYPE_CHECKING:

        def __getattr__(self, name: str) -> NoReturn:
            if name.startswith("__"):
                raise AttributeError(name)
            raise self._veto(f"`joined` gives a block, which has no `{name}`: {_ADVICE}")
