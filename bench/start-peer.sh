#!/usr/bin/env bash
# Starts the servers of workload/postgres-cdc.sh, prints their data root, and stops them when standard input closes.
source "$(dirname "${BASH_SOURCE[0]}")/../workload/postgres-cdc.sh"

parse_options "$@"
create_data_root
trap delete_data_root EXIT
{
    load_history
    start_stack logical 2
    start_consumer
} >/dev/null
echo "$data_root"
cat >/dev/null
