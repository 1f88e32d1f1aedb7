# A page server panicked when it restarted from the manifest

**Symptom.** `test_page_server_behind_the_truncated_log_restarts_from_the_manifest` failed once on a loaded machine: the server panicked on a Tokio worker and exited. The report lacked the panic's message.

**Cause, inferred.** The restart drops the runtimes. A task inside `block_in_place` keeps running while the timers shut down, and Tokio panics at its next `sleep`. Several background loops have that form,
and the backtrace's depth fits. Dozens of further runs did not reproduce it.

**Fix.** The server waits for its tasks to end before it drops the runtimes. No test forces the race.
