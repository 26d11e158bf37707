"""Runs the Python code of docs/parcels.md. Usage: parcel_example.py PORT."""

import sys
from pathlib import Path
from typing import Any

from redis.cluster import RedisCluster

example: dict[str, Any] = {}
exec(Path("../../docs/parcels.md").read_text().split("```python")[1].split("```")[0], example)
store = RedisCluster(host="127.0.0.1", port=int(sys.argv[1]))
receipts = [example["record_scan"](store, "17", scan_id, "oslo", status) for scan_id, status in [("a", "sorted"), ("b", "loaded"), ("a", "sorted")]]
assert receipts[0] == receipts[2] and receipts[0][2] < receipts[1][2], receipts
status, events = example["get_parcel"](store, "17")
print(status, events, store.get("depot:{oslo}:scans"))
