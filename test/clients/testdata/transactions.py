"""Runs pipelines and transactions of redis-py with default settings. Usage: transactions.py PORT cluster|standalone TAG."""

import json
import sys

from redis import Redis
from redis.cluster import RedisCluster
from redis.exceptions import WatchError

port, mode, tag = sys.argv[1:]
key, events = f"parcel:{{{tag}}}", f"parcel:{{{tag}}}:events"
client = (RedisCluster if mode == "cluster" else Redis)(host="127.0.0.1", port=int(port), decode_responses=True)
results = [client.pipeline().rpush(events, "created").hset(key, "status", "created").incr(f"{key}:count").execute()]
for _ in range(2):
    transaction = client.pipeline(transaction=True).execute_command("SALVOR.ONCE", key, "scan-1")
    results.append(transaction.rpush(events, "sorted").hset(key, "status", "sorted").execute())
for has_conflict in (True, False):
    with client.pipeline(transaction=True) as transaction:
        transaction.watch(key)
        if has_conflict:
            client.hset(key, "status", "held")
        transaction.multi()
        try:
            results.append(transaction.rpush(events, "delivered").execute())
        except WatchError:
            results.append(None)
print(json.dumps(results, separators=(",", ":")))
