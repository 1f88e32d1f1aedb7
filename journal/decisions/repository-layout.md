# Crates, layers and areas

## Problem

152 of the extension's 184 files formed one import cycle, and the extension imported all of `client`, although it
uses none of the routing. Tests, docs and the journal were flat directories of up to 553 files. Of the last 400
commits, 167 edited the README's known issues or other parts of it and 117 the changelog, so parallel work conflicted.

## Decision

A script moved the files and rewrote imports and links. pytest collected the same 3,236 tests before and after.
Open branches were converted by running the script on each of their commits.

- `ipc` depends on `transaction`, because its messages carry requests and its connection maps the row cache.
- `client` re-exports `transaction`, so a Rust program needs one crate.
- `speculation/side_effects.rs` stayed in the `transaction` layer and did not move to `hooks`: `speculation` re-exports
  three of its functions, which would have become upward imports.
- The allowlist counts pairs of modules, each a layer's root or a child of it. The move left 43. A list by file would
  grow whenever a file is split. The price is that an allowed pair can gain further uses unnoticed.
- The known issues come from parsing the tests, not from pytest's collection, which misses marks applied at run time.

## What failed

The script did not adjust visibility within the extension. Items that a module had used from its former parent, such
as those of `wait_reporter`, were made public one by one after compiler errors.

The extension still links `protocol` and `columnar` through `transaction`, for their message and range types.
