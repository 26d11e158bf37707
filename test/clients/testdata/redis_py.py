"""Driver of redis-py. Usage: redis_py.py HOST PORT AUTHORITY_FILE, with the password in REDIS_PASSWORD."""

import os
import sys

from redis.cluster import RedisCluster
from redis.exceptions import RedisClusterException, RedisError


def serve_commands(host: str, port: int, authority_file: str) -> None:
    client = RedisCluster(
        host=host, port=port, ssl=True, ssl_ca_certs=authority_file, password=os.environ["REDIS_PASSWORD"], client_name="parcels"
    )
    for line in sys.stdin:
        if line == "REFRESH\n":
            client.nodes_manager.initialize()
            print("+", flush=True)
            continue
        name, key, *values = line.split()
        try:
            result = client.set(key, values[0]) if name == "SET" else (client.get(key) or b"").decode()
            print(f"+{result}", flush=True)
        except (RedisError, RedisClusterException) as error:
            print(f"-{type(error).__name__}: {str(error)!r}", flush=True)


serve_commands(sys.argv[1], int(sys.argv[2]), sys.argv[3])
