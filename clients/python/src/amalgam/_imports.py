"""Acts on a library once the program has imported it, be that earlier or later."""

import sys
from collections.abc import Callable, Sequence
from importlib import import_module
from importlib.machinery import ModuleSpec
from types import ModuleType
from typing import Any


class _Finder:
    """Leaves the search to the other finders, and adds a step to the loader that they give."""

    def __init__(self, names: Sequence[str], act: Callable[[str], object]) -> None:
        self._names, self._act = names, act

    def find_spec(self, name: str, path: Any, target: Any = None) -> ModuleSpec | None:
        if name not in self._names:
            return None
        later = sys.meta_path[sys.meta_path.index(self) + 1 :]
        specs = (it.find_spec(name, path, target) for it in later if hasattr(it, "find_spec"))
        if (spec := next(filter(None, specs), None)) and spec.loader:
            loader: Any = spec.loader
            load = loader.exec_module

            def load_and_act(module: ModuleType) -> None:
                load(module)
                # One loader may serve many modules.
                if module.__name__ == name:
                    self._act(name)

            loader.exec_module = load_and_act
        return spec


def after_import(names: Sequence[str], act: Callable[[str], object]) -> None:
    """Calls `act` with the name of each of these modules, now or as its import ends."""
    sys.meta_path.insert(0, _Finder(names, act))
    for name in names:
        if sys.modules.get(name):
            act(name)


def watch_early() -> None:
    """For the libraries whose hooks would come too late at the first transaction."""
    import_module("amalgam._asgi_owners")
    after_import(["psycopg2"], lambda _: import_module("amalgam._psycopg2_guard"))
