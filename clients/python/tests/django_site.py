# mypy: ignore-errors
"""A Django service in one file. Its hooks write to the file `sent`."""

import logging
import os
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from asgiref.sync import sync_to_async
from django.conf import settings
from django.core.asgi import get_asgi_application
from django.core.wsgi import get_wsgi_application
from django.db import DatabaseError, connections, transaction
from django.http import Http404, HttpResponse, HttpResponseRedirect, StreamingHttpResponse
from django.template import Context, Engine
from django.urls import path
from django.utils.deprecation import MiddlewareMixin
from django.views.decorators.cache import cache_page

import amalgam
from amalgam.django import joined

DATABASE = {"ENGINE": "django.db.backends.postgresql", "NAME": "shop", "USER": "app", "PORT": 6432}
DATABASE |= {"HOST": os.environ["PROXY"], "ATOMIC_REQUESTS": os.environ["ATOMIC"] == "True"}
if "SERVICE" in os.environ:
    DATABASE["OPTIONS"] = {"service": os.environ["SERVICE"]}
OTHER = DATABASE | {"ATOMIC_REQUESTS": False}
SQLITE = {"ENGINE": "django.db.backends.sqlite3", "NAME": "notes"}
JOIN = [] if "NO_JOIN" in os.environ else ["amalgam.django.Join"]
CACHE = [f"django.middleware.cache.{it}CacheMiddleware" for it in ["Update", "FetchFrom"]]
logging.getLogger("amalgam").addHandler(logging.FileHandler("site-log"))
settings.configure(
    DATABASES={
        "default": DATABASE,
        "other": OTHER,
        "notes": SQLITE,
    },
    MIDDLEWARE=[*JOIN, f"{__name__}.Sorry", *(CACHE if "CACHE" in os.environ else [])],
    ROOT_URLCONF=__name__,
    ALLOWED_HOSTS=["*"],
    SECRET_KEY="test",
)


class Sorry(MiddlewareMixin):
    def process_request(self, request):
        run("SELECT n FROM cells WHERE id = 2")  # As a session is read.

    def process_exception(self, request, error):
        return HttpResponseRedirect("/sorry") if isinstance(error, KeyError) else None


def run(query, alias="default"):
    with connections[alias].cursor() as cursor:
        cursor.execute(query)
        return cursor.fetchone()[0]


def bump():
    return run("UPDATE cells SET n = n + 1 WHERE id = 1 RETURNING n")


def fail_as_the_orm_does():
    with transaction.mark_for_rollback_on_error():
        run("INSERT INTO cells VALUES (1, 0)")


def swallow_an_error():
    with suppress(DatabaseError):
        fail_as_the_orm_does()


def announce(name):
    def send():
        seen = run("SELECT n FROM cells WHERE id = 1")
        with open("sent", "a") as file:
            file.write(f"{name} {seen}\n")

    transaction.on_commit(send)


def work(request, how):
    announce(request.GET.get("name", how))
    if how == "reads":
        return HttpResponse()
    if how == "rejects":
        raise Http404
    if how == "crashes":
        raise ValueError
    total = bump()
    if how == "fails":
        raise KeyError
    if how == "rolls-back":
        with transaction.atomic():
            bump()
            announce("undone")
            transaction.set_rollback(True)
    if how == "swallows":
        swallow_an_error()
    if how == "is-marked":
        transaction.set_rollback(True)
    if how == "recovers":
        with suppress(DatabaseError), transaction.atomic():
            fail_as_the_orm_does()
    if how == "streams":
        return StreamingHttpResponse(str(bump()) for _ in range(2))
    return HttpResponse(str(total), status=409 if how == "rejects-late" else 200)


@transaction.non_atomic_requests
@joined
async def work_async(request, how):
    return await sync_to_async(work)(request, how)


def after_the_view(request, how):
    """As a decorator does that lies around `joined`."""
    response = joined(work)(request, "writes")
    if how == "fails":
        raise KeyError
    swallow_an_error()
    return response


POOL = ThreadPoolExecutor(1)
BUMP_ALONE = "UPDATE cells SET n = n + 1 WHERE id = 3 RETURNING n"


def beside(request, how):
    """Uses a connection that has not joined, and hides what comes of it."""
    bump()
    with suppress(Exception):
        if how == "alias":
            run(BUMP_ALONE, "other")
        if how == "sqlite":
            run("CREATE TABLE notes (n int)", "notes")
        if how == "thread":
            (thread := threading.Thread(target=run, args=[BUMP_ALONE])).start()
            thread.join()
        if how == "pool":
            POOL.submit(run, BUMP_ALONE).result()
    if how == "marked":
        with amalgam.outside():
            POOL.submit(run, BUMP_ALONE).result()
    return HttpResponse(run("SELECT n FROM cells WHERE id = 3", "other") + run("SELECT 0", "notes"))


def page(request):
    return HttpResponse(run("SELECT n FROM cells WHERE id = 1"))


def fragment(request):
    engine = Engine(builtins=["django.templatetags.cache"])
    template = engine.from_string("{% cache 600 total %}{{ total }}{% endcache %}")
    return HttpResponse(template.render(Context({"total": int(page(request).content)})))


urlpatterns = [
    path("after/<how>", after_the_view),
    path("beside/<how>", joined(beside)),
    path("path", joined(lambda _: HttpResponse(run("SHOW search_path")))),
    path("atomic/<how>", joined(transaction.atomic(work))),
    path("page/plain", joined(page)),
    path("page/inner", joined(cache_page(600)(page))),
    path("page/outer", cache_page(600)(joined(page))),
    path("page/fragment", joined(fragment)),
    path("started", lambda _: HttpResponse()),
    path("plain/<how>", work),
    path("async/<how>", work_async),
    path("<how>", joined(work)),
]
wsgi, asgi = get_wsgi_application(), get_asgi_application()
