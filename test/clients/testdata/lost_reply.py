"""Sends one SET through redis-py. Usage: lost_reply.py PORT single|pipeline default|off [async]. Prints "error" or "success"."""

import asyncio
import sys
from typing import Any

import redis.asyncio.cluster
import redis.asyncio.retry
from redis.backoff import NoBackoff
from redis.cluster import RedisCluster
from redis.exceptions import RedisClusterException, RedisError
from redis.retry import Retry

port, mode, resends, *flags = sys.argv[1:]


def create_options(retry_class: type) -> dict[str, Any]:
    return {"host": "127.0.0.1", "port": int(port)} | ({"retry": retry_class(NoBackoff(), 0)} if resends == "off" else {})


def send_write(client: Any) -> Any:
    return client.pipeline().set("key", "payload").get("key").execute() if mode == "pipeline" else client.set("key", "payload")


async def send_async_write() -> None:
    async with redis.asyncio.cluster.RedisCluster(**create_options(redis.asyncio.retry.Retry)) as client:
        await send_write(client)


try:
    if flags:
        asyncio.run(send_async_write())
    else:
        send_write(RedisCluster(**create_options(Retry)))
    print("success")
except (RedisError, RedisClusterException):
    print("error")
