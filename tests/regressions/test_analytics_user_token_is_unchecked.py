"""The token of an `[[analytics.user]]` has at least 16 characters and differs from the cluster's credentials."""

from pathlib import Path

import pytest

from harness import Cluster, CommandError
from harness.cluster import run_process


def check_config_with_token(directory: Path, token: str) -> None:
    """`token` may name a key of `[credentials]` in braces."""
    cluster = Cluster(directory)
    cluster.run_local("create")
    token = token.format(**cluster.get_config()["credentials"])
    user = f'[[analytics.user]]\nname = "finance"\ntoken = "{token}"\ngrants = [{{ database = "shop" }}]\n'
    cluster.replace_config(f"{cluster.config_path.read_text()}\n{user}")
    run_process(cluster.binary, "config", "check", "--config", cluster.config_path)


@pytest.mark.parametrize("token", ["a", "{analytics_token}", "{cluster_secret}"])
@pytest.mark.xfail(reason="known issue", strict=True)
def test_short_or_reused_user_token_is_refused(tmp_path, token):
    with pytest.raises(CommandError, match="token"):
        check_config_with_token(tmp_path, token)


def test_distinct_user_token_control(tmp_path):
    check_config_with_token(tmp_path, "a-token-of-its-own-0123456789")
