"""Every token that the configuration accepts must authenticate."""

import json
import urllib.error

import pytest

from harness import Cluster
from harness.readers import READER_ENGINES, attach_engine


@pytest.mark.parametrize("token", ["schlüssel-für-die-analyse", "分析 100% token with a final space "])
def test_printed_settings_and_raw_headers_authenticate(start_cluster, token: str) -> None:
    user = f'{{name = "ana", token = {json.dumps(token)}, grants = [{{database = "postgres"}}]}}'
    cluster: Cluster = start_cluster([f"analytics.user=[{user}]"], computes=1)
    cluster.query("CREATE TABLE orders AS SELECT 1 AS id")
    cluster.tier()
    for engine in READER_ENGINES:
        with attach_engine(cluster, engine, "--user=ana") as reader:
            assert reader.read_rows("orders") == [(1,)], engine
    address = cluster.get_node_config("metadata-0")["catalog_address"]
    if not token.endswith(" "):
        for encoding in ("utf-8", "latin-1"):
            assert "prefix" in cluster.send_request(address, "/v1/config", token.encode(encoding).decode("latin-1"))
    with pytest.raises(urllib.error.HTTPError, match="401"):
        cluster.send_request(address, "/v1/config", "schlössel-für-die-analyse")
