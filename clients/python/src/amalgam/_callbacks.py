"""Checks that a callback is the right kind of function.

Calling an `async def` function or a generator runs none of its code. Unchecked, the transaction
would commit without that work.
"""

import inspect
from collections.abc import Awaitable, Callable
from typing import Any, TypeVar

T = TypeVar("T")


def finished(name: str, result: T) -> T:
    """Passes on what a plain function has returned, unless that is work which has yet to run."""
    if type(result) in (bytes, str):
        return result
    if inspect.iscoroutine(result):
        result.close()
        raise TypeError(f"`{name}` returned a coroutine, which nothing here would await")
    if inspect.isgenerator(result) or inspect.isasyncgen(result):
        raise TypeError(f"`{name}` returned a generator, whose code would run too late or never")
    return result


async def awaited(name: str, result: Awaitable[T]) -> T:
    """Awaits what an `async def` function has returned."""
    if not inspect.isawaitable(result):
        kind = type(result).__name__
        raise TypeError(f"`{name}` must be an `async def` function, but it returned {kind}")
    return finished(name, await result)


def require_plain(name: str, function: object, advice: str = "") -> None:
    """Refuses the wrong kind of function before it is first called."""
    if inspect.iscoroutinefunction(function) or inspect.isasyncgenfunction(function):
        raise TypeError(f"`{name}` must be a plain `def` function, not `async def`{advice}")


def hide_first_parameter(wrapper: Any, function: Callable[..., Any]) -> None:
    """A framework that reads the wrapper's signature must not try to supply that argument."""
    signature = inspect.signature(function)
    parameters = list(signature.parameters.values())
    if parameters and parameters[0].kind is not inspect.Parameter.VAR_POSITIONAL:
        wrapper.__signature__ = signature.replace(parameters=parameters[1:])
