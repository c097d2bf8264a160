"""The conformance driver for `amalgam shell`, whose binary is the first argument.

It types at a terminal, since a script would end at its first error.
"""

import os
import re
import subprocess
import sys
import time
import tty

_PROMPT = re.compile(rb"(^|\n)\S*> \Z")


class Shell:
    def __init__(self, timeout_s: int) -> None:
        self.timeout_s = timeout_s
        keys, terminal = os.openpty()
        tty.setraw(terminal)
        self._keys = os.fdopen(keys, "wb")
        command = [sys.argv[1], "shell", "--timeout-s", str(timeout_s)]
        self.process = subprocess.Popen(command, stdin=terminal, stdout=subprocess.PIPE)
        self._last = self._answer()

    def ask(self, line: str) -> str:
        self._keys.write(line.encode() + b"\n")
        self._keys.flush()
        # The shell gives the reason for an abort only once.
        if not (answer := self._answer()).startswith("not run, since its transaction has failed"):
            self._last = answer
        return self._last

    def _answer(self) -> str:
        """The last line before the prompt."""
        shown = b""
        while not _PROMPT.search(shown):
            assert self.process.stdout
            shown += os.read(self.process.stdout.fileno(), 1 << 16) or sys.exit("the shell is gone")
        return ("\n" + shown.decode()).split("\n")[-2]


def error_in(answer: str) -> str | None:
    if abort := re.match(r"aborted \((\w+)\)", answer):
        return f"aborted {abort[1]}"
    if answer.startswith("rejected: "):
        return answer.replace(":", "", 1)
    return {"refused": "refused", "the": "unknown"}.get(re.split("[: ]", answer)[0])


def perform(shell: Shell, line: str) -> str:
    match line.split(" "):
        case ["begin", _]:
            shell.ask("abort")
            answer = shell.ask("begin")
            result = answer.removeprefix("begun ")
        case ["call", host, service, payload]:
            answer = shell.ask(f"call {host} {service} {bytes.fromhex(payload).decode()}")
            result = "" if answer == "ok" else answer.encode().hex()
            if answer.startswith(("rejected", "refused")):
                shell.ask("continue")
        case ["resolve", txn]:
            while (answer := shell.ask(f"outcome {txn}")) == "undecided":
                time.sleep(0.01)
            result = {"took_effect": "committed", "no_effect": "aborted"}.get(answer, answer)
        case _:
            answer, result = shell.ask(line), ""
            assert answer.startswith(("committed", "aborted")) or error_in(answer), answer
    return error_in(answer) or f"ok {result}"


def main() -> None:
    shell = Shell(600)
    for line in sys.stdin:
        if line.startswith("begin ") and (seconds := int(line[6:]) // 1000) != shell.timeout_s:
            shell.process.kill()
            shell = Shell(seconds)
        print(perform(shell, line.removesuffix("\n")), flush=True)


main()
