# The unreleased work in 6f70970

Work on pipelines, event loops and wide rows followed a0916a8 and failed CI. Its own commits were lost, so 6f70970 holds its final tree as one commit,
which main merged without its changes: every known bug had been reproduced on a0916a8. Its bug fixes were applied separately, and their entries say so.

Its journal describes code that the product does not have, so it stays there. `git show 6f70970:journal/NAME.md` prints `event-loops`,
`latency-between-machines`, `pipelines`, `two-hundred-million-orders` and `wide-rows`.

## A test that failed now and then

`test_uncached_read_takes_one_request` waited for a statement during which `waterline_client_requests_total` rose by exactly one. That counter includes the
periodic requests of the node's background workers, so on a slow machine no such statement might come. As in 6f70970, the test now reads
`waterline_client_pooled_requests_total`, which counts only the requests of the backends that run clients' statements. Its assertion is unchanged.
