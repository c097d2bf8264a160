# mypy: ignore-errors
"""A FastAPI dependency that owns a transaction, declared as docs/python.md says."""

import re
from typing import Annotated

import httpx
import pytest
from cluster import ROOT
from fastapi import Depends, FastAPI

from amalgam import Vetoed

pytestmark = pytest.mark.anyio


async def test_no_success_is_sent_before_the_commit(host):
    manual = (ROOT / "docs/python.md").read_text()
    (scope,) = re.findall(r'`Depends\(transaction, scope="(\w+)"\)`', manual)
    app = FastAPI()

    def transaction():
        with host.transaction() as tx:
            yield tx.shared()

    @app.post("/")
    def order(tx: Annotated[object, Depends(transaction, scope=scope)]):
        tx._caller._doom(Vetoed("as if a server had voted against it"))

    transport = httpx.ASGITransport(app, raise_app_exceptions=False)
    async with httpx.AsyncClient(transport=transport, base_url="http://shop") as client:
        assert (await client.post("/")).status_code == 500
