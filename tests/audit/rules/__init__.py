"""The promises. A rule is a function of a `Record` that yields one sentence for each violation."""

from . import cells, deadlocks, form, progress

RULES = [*form.RULES, *cells.RULES, *deadlocks.RULES, *progress.RULES]


def judge(record):
    """{rule's name: its violations}, for the rules that were broken."""
    verdicts = {rule.__name__: list(rule(record)) for rule in RULES}
    return {rule: violations for rule, violations in verdicts.items() if violations}
