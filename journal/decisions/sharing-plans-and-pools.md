# Three common setups that turned sharing off

**Problem.** Backends gain from shared plans and shared pools. Three things that ordinary applications have each removed one of those gains. The figures are counts from
`tests/sessions/test_shared_plans.py` and `test_application_names.py`, in development builds. No rate was measured.

| Setup | Count | b3081022 | Now |
|---|---|---|---|
| Two sessions alternate, and call an IMMUTABLE function | Plans for 40 executions of a prepared statement | 40 | 2 |
| `pg_stat_statements` is loaded | Plans for 40 executions of an unprepared statement, in both protocols | 40 | At most 10, the test's limit |
| 48 values of `application_name`, 16 backends | Backend starts for 48 logins and 144 statements | 147 | Under 16, the test's limit |

## Immutable functions

Applications declare functions immutable that read a setting, so a plan with a folded result must not reach another session. Every call or look-up marked the caches as private.

| Option | Why not |
|---|---|
| Mark only while the planner hook runs | Domain constraints and PL/pgSQL's casts are folded outside it. Inlining also looks the function up in the planner, so each new plan would discard itself |
| Mark every folded call | A custom plan folds calls on its parameters. The discard recompiles PL/pgSQL functions, which then make five more custom plans, so it would never end |
| Discard only the domain constraints after a call outside the planner | That invalidation also empties the statement cache and the idle executors |
| **Mark a folded call, unless it is for a custom plan** | |

PostgreSQL has no hook for folding. `evaluate_expr` is recognized by its memory context: a new executor state without an expression context. Other callers that look alike are marked too,
which is safe. The tests fold through a plan, an inlined function, PL/pgSQL, a domain and a cast, so a PostgreSQL version that changes this would fail them.

## Query ids

A stub's analysis gives the id of `SELECT`, so the cache was off whenever ids were computed. An entry now keeps the id of its analysis.

That alone would store literals: after `pg_stat_statements_reset()` or an eviction, the library's hook after the executor stores the text that it is given. Mapping the constants' offsets
to each new text was rejected, since comments, `TRUE` and squashed lists are not the lexer's literals. Instead each use calls the hook again with the text and the offsets
of the analysis. That costs one look-up in the library's table, as in PostgreSQL.

## application_name

Pools were keyed by all startup parameters, and frameworks put a host name or a process id into this one. The pool's key now has an empty value, and each dispatch carries the session's. It is
assigned with the source `client`, so RESET and `pg_settings` behave as in PostgreSQL. A name that PostgreSQL would truncate or escape keeps a pool of its own, so that the gateway need not imitate that.
