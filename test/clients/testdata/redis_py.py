"""Driver of redis-py. Usage: redis_py.py cluster|standalone HOST PORT AUTHORITY_FILE, with the password in REDIS_PASSWORD."""

import os
import sys

from redis import Redis
from redis.cluster import RedisCluster
from redis.exceptions import RedisClusterException, RedisError


def run_operation(client: Redis | RedisCluster, name: str, key: str, *values: str) -> object:
    if name == "SET":
        return client.set(key, values[0])
    if name == "GET":
        return (client.get(key) or b"").decode()
    if name == "SCAN":
        return sum(1 for _ in client.scan_iter(match=key, count=100))
    batch = client.pipeline(transaction=name == "TRANSACTION")
    return b",".join(batch.rpush(key, 1).rpush(key, 2).rpush(key, 3).lrange(key, 0, -1).execute()[-1]).decode()


def serve_commands(mode: str, host: str, port: int, authority_file: str) -> None:
    client = (RedisCluster if mode == "cluster" else Redis)(
        host=host, port=port, ssl=True, ssl_ca_certs=authority_file, password=os.environ["REDIS_PASSWORD"], client_name="parcels"
    )
    for line in sys.stdin:
        try:
            print(f"+{run_operation(client, *line.split())}", flush=True)
        except (RedisError, RedisClusterException) as error:
            print(f"-{type(error).__name__}: {str(error)!r}", flush=True)


serve_commands(sys.argv[1], sys.argv[2], int(sys.argv[3]), sys.argv[4])
