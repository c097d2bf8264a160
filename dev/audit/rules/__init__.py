"""The promises. A rule is a function of a `Record` that yields one sentence for each violation."""

from . import backups, cells, deadlocks, form, long_work, operations, progress, rights, store, views

RULES = [rule for part in (form, cells, views, deadlocks, progress, long_work, operations, backups, store, rights) for rule in part.RULES]


def rules_for(record):
    """Most of `form` holds `amalgam replay` to a trace, and a deadline is known only from the trace."""
    if record.trace_header and "driver" not in record.header:
        return RULES
    skipped = set(form.RULES) - {form.written_cells_have_finals}
    if not record.trace_header:
        skipped.add(deadlocks.deadlines_are_kept)
    return [rule for rule in RULES if rule not in skipped]


def judge(record):
    """{rule's name: its violations}, for the rules that were broken."""
    verdicts = {rule.__name__: list(rule(record)) for rule in rules_for(record)}
    return {rule: violations for rule, violations in verdicts.items() if violations}
