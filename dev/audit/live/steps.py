"""Runs a trace's steps, for an owner or a service. A step with `http` travels by token, over a network that misbehaves."""

import asyncio
import functools
import json
import random

import amalgam
import httpx

stragglers, accepted_forgeries, cache = set(), [], {}


@functools.cache
def client(path):
    return httpx.AsyncClient(transport=httpx.AsyncHTTPTransport(uds=path, verify=False), timeout=20, trust_env=False)


def straggle(request, after):
    async def send():
        await asyncio.sleep(after)
        try:
            await request()
        except (httpx.HTTPError, amalgam.Error):
            pass

    stragglers.add(task := asyncio.create_task(send()))
    task.add_done_callback(stragglers.discard)


async def post(path, body, mishap, headers, method="POST"):
    """A request that takes effect twice, or behind its caller's back, shows in the cells."""
    if method == "OPTIONS":
        return await client(path).options("http://cells/", headers=headers)

    def request(headers=headers):
        return client(path).post("http://cells/", content=body, headers=headers)

    if mishap == "doubled":
        straggle(request, random.uniform(0, 0.002))
    elif mishap == "forged":
        token = list(headers["amalgam-token"])
        place = -random.randint(1, 32)
        token[place] = "1" if token[place] == "0" else "0"
        response = await request({"amalgam-token": "".join(token)})
        if response.is_success:
            accepted_forgeries.append(response)
        return response
    elif mishap == "delayed":
        straggle(request, 0)
        await asyncio.sleep(random.uniform(0, 0.006))
        raise httpx.ReadTimeout("the caller gave up")
    elif mishap == "cached":
        asked = path, json.loads(body)["step"]["key"]
        if asked not in cache and (response := await request()).is_success:
            cache[asked] = response
        return cache.get(asked) or response
    response = await request()
    if mishap == "replayed":
        straggle(request, random.uniform(0, 0.02))
    elif mishap == "unanswered":
        raise httpx.ReadError("the response was lost")
    return response


class Unreachable(Exception):
    """No handler began, twice; or one did, and its own callee was unreachable."""


class Steps:
    def __init__(self, root, services, tx, writer):
        # Each step is atomic, so the tasks of parallel steps are one flow, as a gateway's handle is anyway.
        tx = tx.shared() if isinstance(tx, amalgam.AsyncCaller) else tx
        self.root, self.services, self.tx, self.writer = root, services, tx, writer

    async def run(self, steps):
        """What each read and add saw, in the order in which they are written."""
        return [saw for step in steps for saw in await self.step(step)]

    async def step(self, step):
        if step["op"] == "sleep":
            await asyncio.sleep(step["us"] / 1e6)
            return []
        if step["op"] == "in_turn":
            return await self.run(step["steps"])
        if step["op"] != "all":
            return await self.call(step)
        results = await asyncio.gather(*map(self.step, step["steps"]), return_exceptions=True)
        if errors := [each for each in results if isinstance(each, BaseException)]:
            raise max(errors, key=lambda error: isinstance(error, amalgam.Aborted))
        return [saw for result in results for saw in result]

    async def call(self, step):
        body, name = json.dumps({"writer": self.writer, "step": step}), self.services[step["service"]]["name"]
        if "by_name" in step:
            return json.loads(await self.tx.call(step["by_name"], body))
        if "http" not in step:
            return json.loads(await self.tx.call(step["host"], name, body))
        path = f"{self.root}/{step['host']}.{name}.http"
        for mishap in (step["http"], None):  # Without a receipt or an abort, a retry is said to be safe.
            try:
                response = await self.tx.request(functools.partial(post, path, body, mishap))
                if response.status_code == 200:
                    return response.json()
                if "amalgam-receipt" in response.headers:
                    break  # A handler that rejects leaves what its own calls did in the transaction.
            except httpx.HTTPError:
                pass
        raise Unreachable(path)
