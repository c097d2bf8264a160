# mypy: ignore-errors
"""A Django service in one file. Its hooks write to the file `sent`."""

import os

from asgiref.sync import sync_to_async
from django.conf import settings
from django.core.asgi import get_asgi_application
from django.core.wsgi import get_wsgi_application
from django.db import connection, transaction
from django.http import Http404, HttpResponse, HttpResponseRedirect, StreamingHttpResponse
from django.urls import path
from django.utils.deprecation import MiddlewareMixin

from amalgam.django import joined

DATABASE = {"ENGINE": "django.db.backends.postgresql", "NAME": "shop", "USER": "app", "PORT": 6432}
DATABASE |= {"HOST": os.environ["PROXY"], "ATOMIC_REQUESTS": os.environ["ATOMIC"] == "True"}
JOIN = [] if "NO_JOIN" in os.environ else ["amalgam.django.Join"]
settings.configure(
    DATABASES={"default": DATABASE},
    MIDDLEWARE=[*JOIN, f"{__name__}.Sorry"],
    ROOT_URLCONF=__name__,
    ALLOWED_HOSTS=["*"],
    SECRET_KEY="test",
)


class Sorry(MiddlewareMixin):
    def process_request(self, request):
        run("SELECT n FROM cells WHERE id = 2")  # As a session is read.

    def process_exception(self, request, error):
        return HttpResponseRedirect("/sorry") if isinstance(error, KeyError) else None


def run(query):
    with connection.cursor() as cursor:
        cursor.execute(query)
        return cursor.fetchone()[0]


def bump():
    return run("UPDATE cells SET n = n + 1 WHERE id = 1 RETURNING n")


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
    if how == "streams":
        return StreamingHttpResponse(str(bump()) for _ in range(2))
    return HttpResponse(str(total), status=409 if how == "rejects-late" else 200)


@transaction.non_atomic_requests
@joined
async def work_async(request, how):
    return await sync_to_async(work)(request, how)


urlpatterns = [
    path("started", lambda _: HttpResponse()),
    path("plain/<how>", work),
    path("async/<how>", work_async),
    path("<how>", joined(work)),
]
wsgi, asgi = get_wsgi_application(), get_asgi_application()
