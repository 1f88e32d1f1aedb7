"""The stored data of a cluster that an earlier release wrote, and the script that generates it."""
