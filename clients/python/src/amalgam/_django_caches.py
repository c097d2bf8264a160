"""Keeps a joined request away from Django's cache of pages and of template fragments.

What it renders may never commit, and a page from the cache was not read in its transaction. A
header comes too late for a cache that lies inside the middleware or the view.
"""

from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from typing import Any

from django.core.cache import caches

#: How the keys of the cache middleware, `cache_page` and the `cache` tag begin.
_RENDERED = ("views.decorators.cache.", "template.cache.")


class _WithoutPages:
    """A cache in which those keys are never found or set."""

    def __init__(self, cache: Any) -> None:
        self._cache = cache

    def get(self, key: Any, default: Any = None, *args: Any, **kwargs: Any) -> Any:
        return default if _is_rendered(key) else self._cache.get(key, default, *args, **kwargs)

    def set(self, key: Any, *args: Any, **kwargs: Any) -> Any:
        return None if _is_rendered(key) else self._cache.set(key, *args, **kwargs)

    def __contains__(self, key: Any) -> bool:
        return key in self._cache

    def __getattr__(self, name: str) -> Any:
        return getattr(self._cache, name)


def _is_rendered(key: object) -> bool:
    return isinstance(key, str) and key.startswith(_RENDERED)


@contextmanager
def without_cached_pages() -> Iterator[None]:
    """`caches` is local to a request, so others go on using the cache."""
    with ExitStack() as stack:
        for alias in caches:
            stack.callback(caches.__setitem__, alias, own := caches[alias])
            caches[alias] = _WithoutPages(own)  # type: ignore[assignment, unused-ignore]
        yield
