"""The driver for the Python package."""

import asyncio
import sys
from contextlib import ExitStack, suppress

import amalgam
from amalgam import store


class Abandoned(BaseException):
    pass


class Owner:
    def __init__(self):
        self.host, self.block, self.tx = amalgam.Host(), ExitStack(), None

    def obey(self, words):
        match words:
            case ["begin", timeout_ms]:
                self.obey(["abort"])
                host = self.block.enter_context(amalgam.Host(timeout=int(timeout_ms) / 1000))
                self.tx = self.block.enter_context(host.transaction())
                return self.tx.id
            case ["call", host, service, payload]:
                return self.tx.call(int(host), service, bytes.fromhex(payload)).hex()
            case ["plan", key, at, name, *calls]:
                plan = amalgam.Plan()
                for host, service, payload in zip(*[iter(calls)] * 3, strict=True):
                    plan.call(int(host), service, bytes.fromhex(payload))
                once = {} if key == "-" else {"key": key, "at": (int(at), name)}
                return ",".join(it.hex() for it in self.host.run_plan(plan, **once).replies)
            case ["commit"]:
                self.block.close()
            case ["abort"]:
                with suppress(Abandoned), self.block:
                    raise Abandoned
            case ["resolve", txn]:
                return "committed" if self.host.resolve(amalgam.TxnId.parse(txn)) else "aborted"
            case ["confirm"]:
                self.tx.confirm()
            case ["checkpoint"]:
                self.tx.checkpoint()
            case ["hand-over"]:
                with self.block:
                    return self.tx.hand_over()
            case ["take-over", token]:
                self.tx = self.block.enter_context(self.host.take_over(token))
        return ""

    def answer(self, line):
        try:
            return f"ok {self.obey(line.split(' '))}"
        except amalgam.Aborted as abort:
            place = "" if abort.plan_call is None else abort.plan_call
            return f"aborted {type(abort).__name__.lower()} {place}"
        except amalgam.Rejected as why:
            return f"rejected {why}"
        except amalgam.Refused:
            return "refused"
        except amalgam.OutcomeUnknown:
            return "unknown"


async def step(access, words):
    match words:
        case ["put" | "append" | "delete" as verb, *arguments]:
            await getattr(access, verb)(*arguments)
            return ""
        case ["get", key]:
            value = await access.get(key)
            return "none" if value is None else value
        case ["add", key, delta]:
            return str(await access.add(key, int(delta), floor=0)).lower()
        case ["scan", prefix]:
            return b"".join([b"%s=%s," % entry async for entry in access.scan(prefix=prefix)])
        case ["call", host, service, *rest]:
            return await access.tx.call(int(host), service, " ".join(rest))
        case ["both", host, service, *rest]:
            requests = " ".join(rest).replace(", ", "; ").split(" & ")
            calls = [access.tx.call(int(host), service, it) for it in requests]
            return b"".join(await asyncio.gather(*calls))
        case ["reject"]:
            raise amalgam.Rejected("no")
    raise RuntimeError("the handler was told to fail")


async def handle(access, request):
    if request.startswith((b"=", b"\xff")):
        return request
    return [await step(access, each.split(" ")) for each in request.decode().split("; ")][-1]


if sys.argv[1] == "store":
    asyncio.run(store.serve(sys.argv[2], handle))
owner = Owner()
for line in sys.stdin:
    print(owner.answer(line.removesuffix("\n")), flush=True)
