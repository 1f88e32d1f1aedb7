# Getting PostgreSQL and the test tools onto a fresh machine

**Problem.** `cargo xtask demo` must work with only Rust, Python and git, with or without root. It needs PostgreSQL 18 with
headers, libclang for bindgen, and pinned clients.

| Option | Why not, or why |
|---|---|
| Debian's packages | Need root, and Debian 12 has PostgreSQL 15 |
| Building PostgreSQL | Needs bison, flex and ICU headers, and still no libclang |
| micromamba | Has to be installed first |
| The `rattler` crates inside xtask | Every task would first compile an HTTP client and a solver |
| **conda-forge through the `py-rattler` wheel** | Chosen: one `pip install --target`, then any package without root |

Python itself also comes from conda-forge, so the pinned wheels do not depend on the system's version or on `venv`.

**The archive.** conda writes the installation prefix into binaries. The first guess was that PostgreSQL finds everything but
its time zones relative to its executable, so that the embedded prefix `/usr` would give an archive that works anywhere.
Tried: `initdb` looked for `/usr/share/postgres.bki`, so conda-forge's build does not relocate itself. Patching on unpacking
would need a writable installation and a tool to do it. The archive is instead built for one prefix, `/opt/waterline` by default.
