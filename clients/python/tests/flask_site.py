# mypy: ignore-errors
"""A Flask service whose requests end in every way."""

import os
from contextlib import suppress

from flask import Flask, abort, redirect, request
from sqlalchemy import text
from sqlalchemy.exc import IntegrityError

from amalgam.sqlalchemy import Database
from amalgam.wsgi import Join

BUMP = text("UPDATE cells SET n = n + 1 WHERE id = 1 RETURNING n")

database = Database(os.environ["DATABASE_URL"])
app = Flask(__name__)
app.register_error_handler(KeyError, lambda _: redirect("/sorry"))
if "NO_JOIN" not in os.environ:
    app.wsgi_app = Join(app.wsgi_app, database)


@app.post("/<how>")
def work(how):
    if how == "streams":
        return stream(request.environ)
    if how == "idles":
        return ""
    if how == "twice":
        with database.session(request.environ):
            pass
    with database.session(request.environ) as session:
        if how == "rejects":
            abort(404)
        total = session.scalar(BUMP)
        session.commit()
        if how == "rolls-back":
            session.scalar(BUMP)
            with suppress(IntegrityError):
                session.execute(text("INSERT INTO cells VALUES (1, 0)"))
            session.rollback()
        if how in ("fails", "crashes"):
            raise KeyError if how == "fails" else ValueError
        return str(total), 409 if how == "rejects-late" else 200


def stream(environ):
    with database.session(environ) as session:
        yield str(session.scalar(BUMP))
        yield str(session.scalar(BUMP))
