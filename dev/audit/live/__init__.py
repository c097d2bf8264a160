"""Scenarios with the audit's own driver, for what a trace cannot say: fleet changes, HTTP, checkpoints and PostgreSQL.

The daemons are plain ones, so they force through io_uring. Owners and services use the Python package, except those
of `sql_cells` and `tower_cells`. The scenarios of `hazards` and `packaging` need root.
"""
