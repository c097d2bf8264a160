"""The shop: each order is one transaction, over a warehouse's stock and a bank's books."""

from typing import Annotated

from fastapi import FastAPI, HTTPException
from pydantic import BaseModel, Field

import amalgam

app = FastAPI()
host = amalgam.AsyncHost()

Word = Annotated[str, Field(pattern=r"^\S+$")]
Number = Annotated[int, Field(ge=0, lt=2**31)]


class Order(BaseModel):
    id: Annotated[int, Field(ge=0)]
    customer: Word
    sku: Word
    crates: Number
    warehouse: Number
    bank: Number
    # Orders that differ in this can deadlock, which the example wants to show.
    pay_first: bool = False


@host.transactional
async def place(tx: amalgam.AsyncTransaction, order: Order) -> amalgam.TxnId:
    take = order.warehouse, "inventory", f"take {order.sku} {order.crates}"
    charge = order.bank, "billing", f"charge {order.id} {order.customer} {order.sku} {order.crates}"
    for call in (charge, take) if order.pay_first else (take, charge):
        await tx.call(*call)
    return tx.id


@app.post("/orders")
async def post_order(order: Order) -> dict[str, str]:
    """200 if the order is placed, 409 if it certainly is not, and 503 if nobody knows yet."""
    try:
        return {"transaction": str(await place(order))}
    except amalgam.OutcomeUnknown as unknown:
        raise HTTPException(503, {"transaction": str(unknown.txn)}) from None
    except (amalgam.Aborted, amalgam.Rejected, amalgam.Refused) as error:
        raise HTTPException(409, f"{type(error).__name__}: {error}") from None
