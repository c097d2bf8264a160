"""Billing over HTTP, with Flask and SQLAlchemy. `DATABASE_URL` leads to `amalgam postgres`.

gunicorn billing_flask:app
"""

import os

from flask import Flask, abort, request
from sqlalchemy import BigInteger, ForeignKey
from sqlalchemy.orm import DeclarativeBase, Mapped, mapped_column, relationship

from amalgam.sqlalchemy import Database
from amalgam.wsgi import Join

PRICE = 10

database = Database(os.environ["DATABASE_URL"])
app = Flask(__name__)
app.wsgi_app = Join(app.wsgi_app, database)  # type: ignore[method-assign]


class Base(DeclarativeBase):
    pass


class Account(Base):
    __tablename__ = "accounts"
    customer: Mapped[str] = mapped_column(primary_key=True)
    balance: Mapped[int] = mapped_column(BigInteger)


class Invoice(Base):
    __tablename__ = "invoices"
    number: Mapped[int] = mapped_column(BigInteger, primary_key=True)
    customer: Mapped[str] = mapped_column(ForeignKey(Account.customer))
    sku: Mapped[str]
    crates: Mapped[int] = mapped_column(BigInteger)
    account: Mapped[Account] = relationship()


@app.post("/charge/<int:number>/<customer>/<sku>/<int:crates>")
def charge(number: int, customer: str, sku: str, crates: int) -> str:
    with database.session(request.environ) as session:
        account = session.get(Account, customer, with_for_update=True) or abort(404)
        account.balance -= crates * PRICE
        session.add(Invoice(number=number, account=account, sku=sku, crates=crates))
        return str(account.balance)


@app.get("/invoices/<int:number>")
def invoice(number: int) -> dict[str, object]:
    with database.session(request.environ) as session:
        found = session.get(Invoice, number) or abort(404)
        return {"sku": found.sku, "balance": found.account.balance}
