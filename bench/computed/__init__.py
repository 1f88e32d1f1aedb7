"""The computed history, whose column files `bench/history` generates on demand."""
