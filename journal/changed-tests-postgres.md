# Changed tests of the PostgreSQL adapter

| test | change | why |
| --- | --- | --- |
| The proxy's fixture in `crates/cli/tests/postgres/proxy/mod.rs` | It passes `--all-settings-declared` | Many tests run hidden SQL, which is now refused without that. `hidden_sql_is_refused_until_all_settings_are_said_to_be_declared` covers the default |
| `a_cycle_through_a_second_sharer_is_broken_although_nothing_names_its_row` | It is no longer expected to fail, and is now in `suspects.rs` | That case is fixed, and the body is the same. Two new expected failures show the rest of its bug |
| `readers_that_can_yield_are_turned_away_from_a_long_queue_for_a_row` | It is no longer expected to fail | That case is fixed. A new expected failure shows what still feeds its bug |
| `a_text_is_cut_where_postgres_cuts_it`, `no_comment_hides_the_first_word` and `only_a_semicolon_between_statements_splits_them` | They are now in `crates/sql`, with more cases | Their code has moved |
| `an_absence_conflicts_with_whatever_may_make_its_key` | It gives its tables ids | Claims go by ids. It now also shows that the name does not count |

An independent check has compared each with its former text. None is weaker. The fixture's new option hides the default from most tests, but one of its own covers that. The check then only added cases, to `a_reader_cannot_reach_what_read_only_mode_allows`, `a_list_of_callers_covers_work_outside_a_join`, `a_function_cannot_swallow_the_refusal_of_its_write_outside_a_join` and two tests in `crates/sql`.
