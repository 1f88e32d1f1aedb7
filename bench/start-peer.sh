#!/usr/bin/env bash
# Starts the servers of workload/postgres-cdc.sh, prints their data root, and stops them when standard input closes.
# The first argument is "replicated", or "single" for a primary without standbys or a slot.
source "$(dirname "${BASH_SOURCE[0]}")/../workload/postgres-cdc.sh"

topology=$1
parse_options "${@:2}"
create_data_root
trap delete_data_root EXIT
{
    load_history
    if [[ $topology == single ]]; then
        start_stack replica 0
    else
        start_stack logical 2
        start_consumer
    fi
} >/dev/null
echo "$data_root"
cat >/dev/null
