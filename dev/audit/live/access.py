"""What docs/security.md lets local users do, tried as really different users. Only root can."""

import asyncio
import json
import subprocess
import sys

import amalgam
from traffic import read

from .steps import Steps

CLIENT, INSPECTOR, ADMIN, SERVICE, MEMBER, STRANGER = range(61001, 61007)
GROUP = 61010
POLICY = f"""
[access]
clients = ["{CLIENT}", "@{GROUP}"]
inspectors = ["{INSPECTOR}"]
admins = ["{ADMIN}"]
[access.services]
guest = ["{SERVICE}"]
"""
RIGHTS = {
    "call": [CLIENT, SERVICE, MEMBER],
    "txns": [INSPECTOR, ADMIN],
    "waits": [INSPECTOR, ADMIN],
    "reload": [ADMIN],
    "guest": [SERVICE],
    "unlisted": [],
}
# It gives up root only after its imports, since other users may be unable to read them.
SERVE = """
import asyncio, os, sys
from amalgam import store
socket, name, user, *groups = sys.argv[1:]
async def echo(cells, request):
    return request
async def main():
    os.setgroups([*map(int, groups)]), os.setgid(int(user)), os.setuid(int(user))
    print(flush=True)
    await store.serve(name, echo, socket=socket)
asyncio.run(main())
"""


def groups_of(user):
    return [GROUP] * (user == MEMBER)


def start(cluster, user, *words):
    pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
    program = f"/proc/self/fd/{(binary := open(cluster.binary, 'rb')).fileno()}"  # Its folder may be closed to them.
    with binary:
        identity = {"user": user, "group": user, "extra_groups": groups_of(user), "pass_fds": [binary.fileno()]}
        return subprocess.Popen([program, *words], text=True, cwd="/", **pipes, **identity)


def call(cluster, host, key):
    step = {"op": "add", "key": key, "delta": 1}
    return f"call {host} {cluster.services[0]['name']} {json.dumps({'writer': 'guest', 'step': step})}\n"


async def may(cluster, host, user, right):
    socket = cluster.socket(host)
    if right in ("guest", "unlisted"):
        command = [sys.executable, "-c", SERVE, socket, right, *map(str, [user, *groups_of(user)])]
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as process:
            await asyncio.to_thread(process.stdout.readline)
            await asyncio.sleep(0.4)
            serves = right in (await cluster.show())["hosts"][host]["services"]
            process.kill()
        return serves
    process = start(cluster, user, "shell" if right == "call" else right, "--socket", socket)
    await asyncio.to_thread(process.communicate, call(cluster, host, "by a guest"))
    return process.returncode == 0


async def try_rights(cluster, host, when, rights):
    for right, wanted in rights.items():
        got = [user for user in range(CLIENT, STRANGER + 1) if await may(cluster, host, user, right)]
        cluster.expect(f"who may {right} {when}", wanted, got)


async def reload(cluster, host, old, new):
    config = cluster.machines[host].directory / "amalgam.toml"
    config.write_text(config.read_text().replace(old, new))
    return (await cluster.amalgam("reload", "--socket", cluster.socket(host))).returncode


async def knock(cluster):
    host, other = cluster.random.sample(list(cluster.machines), 2)
    await try_rights(cluster, host, "at first", RIGHTS)
    failed = await reload(cluster, host, f'clients = ["{CLIENT}"', f'clyents = ["{STRANGER}"')
    cluster.expect("whether a policy with a mistake is refused", True, failed != 0)
    await try_rights(cluster, host, "after a mistake", {"call": RIGHTS["call"]})

    with start(cluster, CLIENT, "shell", "--socket", cluster.socket(host)) as shell:
        print("begin", call(cluster, other, "revoked"), sep="\n", file=shell.stdin, flush=True)
        while "writer" not in (line := await asyncio.to_thread(shell.stdout.readline)) and line:
            pass
        cluster.expect("whether the client holds its lock", True, bool(line))
        cluster.expect("the exit code of reload", 0, await reload(cluster, host, "clyents", "clients"))
        link = amalgam.AsyncHost(cluster.socket(other), timeout=3)
        async with link.transaction() as tx:
            [saw] = await Steps(cluster.root, cluster.services, tx, None).call(read((other, 0, "revoked")))
        await link.close()
        cluster.expect("what is left of a client that lost its right", 0, saw["value"])
        await asyncio.to_thread(shell.communicate, "commit\n")
        cluster.expect("whether its commit fails", True, shell.returncode != 0)

    await cluster.strike("kill_manager", host, 0.05)
    await cluster.settle()
    await try_rights(cluster, host, "after a restart", {"call": [SERVICE, MEMBER, STRANGER], "reload": [ADMIN]})
