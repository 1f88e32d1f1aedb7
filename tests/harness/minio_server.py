"""MinIO on loopback: an independent S3 implementation."""

import json
import os
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

import pyarrow.fs
import pytest
from minio import MinioAdmin
from minio.credentials.providers import StaticProvider

from harness.cluster import Cluster, Settings, format_settings
from harness.paths import REPOSITORY_DIRECTORY, TOOLS_DIRECTORY
from harness.polling import wait_until
from harness.ports import reserve_ports

BUCKET, WRITER, READER, SECRET_KEY = "waterline", "minio-root", "minio-reader", "minio-password"


def format_key(user: str) -> str:
    return f'{{access_key_id = "{user}", secret_access_key = "{SECRET_KEY}"}}'


class MinioCluster(Cluster):
    object_directory: Path

    def list_objects(self, pattern: str = "*") -> list[Path]:
        """MinIO stores each object as a directory."""
        paths = (Path(path) for path, _, file_names in os.walk(self.object_directory) if "xl.meta" in file_names)
        return sorted(path for path in paths if path.match(pattern))

    def send_object_store_request(self, path: str, body: object = None, node_name: str = "") -> str:
        pytest.skip(f"MinIO has no {path}")


@dataclass
class MinioServer:
    address: str
    bucket_directory: Path

    def connect_admin(self) -> MinioAdmin:
        return MinioAdmin(endpoint=self.address, credentials=StaticProvider(WRITER, SECRET_KEY), secure=False)

    @contextmanager
    def create_cluster(self, directory: Path, settings: Settings = (), **options: int) -> Iterator[Cluster]:
        """Like `Cluster.create`. The cluster gets its own prefix, and an engine key with the documented policy."""
        prefix, engine_user, admin = f"clusters/{directory.name}", f"engine-{directory.name}", self.connect_admin()
        policy = (REPOSITORY_DIRECTORY / "docs/guide/analytics.md").read_text().split("```json\n")[1].split("```")[0]
        admin.user_add(engine_user, SECRET_KEY)
        admin.policy_add(engine_user, policy=json.loads(policy.replace("BUCKET/PREFIX", f"{BUCKET}/{prefix}")))
        admin.policy_set(engine_user, user=engine_user)
        assignments = [
            *format_settings(settings),
            f'object_store.endpoint="http://{self.address}"',
            f'object_store.prefix="{prefix}"',
            f"object_store.read_write={format_key(WRITER)}",
            f"object_store.read_only={format_key(READER)}",
            f"analytics.engine_key={format_key(engine_user)}",
        ]
        with MinioCluster.create(directory, assignments, **options) as cluster:
            cluster.object_directory = self.bucket_directory / prefix
            yield cluster


@contextmanager
def start_minio(directory: Path) -> Iterator[MinioServer]:
    environment = os.environ | {"MINIO_ROOT_USER": WRITER, "MINIO_ROOT_PASSWORD": SECRET_KEY}
    environment |= {"MINIO_UPDATE": "off", "MINIO_BROWSER": "off", "HOME": str(directory)}
    with reserve_ports() as port:
        server = MinioServer(f"127.0.0.1:{port}", directory / "data" / BUCKET)
        command = [str(TOOLS_DIRECTORY / "minio/bin/minio"), "server", "--quiet", f"--address={server.address}", "data"]
        with subprocess.Popen(command, cwd=directory, env=environment) as process:
            try:
                keys = {"access_key": WRITER, "secret_key": SECRET_KEY, "region": "us-east-1"}
                endpoint = f"http://{server.address}"
                store = pyarrow.fs.S3FileSystem(endpoint_override=endpoint, allow_bucket_creation=True, **keys)
                wait_until(lambda: store.create_dir(BUCKET) is None, "MinIO", ignored_errors=(OSError,))
                admin = server.connect_admin()
                admin.user_add(READER, SECRET_KEY)
                admin.policy_set("readonly", user=READER)
                yield server
            finally:
                process.kill()
