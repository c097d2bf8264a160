# What the fixes for correctness cost

Each bug's file says what its fix costs in kind. This page has the measurements, against `7223469`.
