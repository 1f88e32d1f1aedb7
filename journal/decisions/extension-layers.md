# The extension's upward imports, and fail points

Moving files into six layers left 42 upward imports. Most came from three files whose PostgreSQL callbacks call every layer, and from
helpers that had stayed beside their first user.

- The executor, utility and transaction callbacks moved up to `hooks`, and the checks of leases and side effects to `session`.
- State that lower layers read moved down: the node registry, sequence ranges, missed locks, interrupts and each backend's client.
- The history's entry type moved up to `ddl`, its only user.

That leaves 11, which [the extension's page](../../docs/internals/extension.md#layers) explains. Function pointers that a higher layer registers would
remove those from the list, but not the dependencies, and would add an indirect call to scans and writes. The moves were not benchmarked.

## Fail points

The `fail` crate pauses a thread until another thread of its process reconfigures the point. A backend has one thread, so it would need
a parameter and a signal anyway, and those are the whole mechanism: a backend stops itself with SIGSTOP at the point that
`waterline.fail_point` names. A test then resumes or kills it. The code is under `cfg!(debug_assertions)`.

There are two points, around the storage commit. The sleep in `test_answer_after_the_crash_is_final` stays: it waits for a commit
that is submitted and not yet durable, a state inside the gateway.
