"""The benchmark (`cargo xtask bench`) and the demo (`cargo xtask demo`)."""
