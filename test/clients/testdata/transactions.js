// Runs pipelines and transactions with default settings. Usage: transactions.js PORT cluster|standalone TAG ioredis|node-redis.
import assert from "node:assert";
import { Cluster, Redis } from "ioredis";
import { WatchError, createClient, createCluster } from "redis";

const [portText, mode, tag, library] = process.argv.slice(2);
const address = { host: "127.0.0.1", port: Number(portText) };
const key = `parcel:{${tag}}`;
const events = `${key}:events`;
const once = ["SALVOR.ONCE", key, "scan-1"];
/** @type {unknown[]} */
const results = [];

if (library === "ioredis") {
  const client = mode === "cluster" ? new Cluster([address]) : new Redis(address);
  /** @type {(replies: [Error | null, unknown][] | null) => number} */
  const addResult = (replies) => results.push(replies && replies.map(([error, reply]) => error?.message ?? reply));
  addResult(await client.pipeline().rpush(events, "created").hset(key, "status", "created").incr(`${key}:count`).exec());
  for (let count = 0; count < 2; count++) {
    addResult(await client.multi().call(...once).rpush(events, "sorted").hset(key, "status", "sorted").exec());
  }
  // The cluster client could send EXEC to another node than WATCH.
  const unnamed = { protocol: 2, disableClientInfo: true };
  const variants = [{}, { protocol: 2 }, { disableClientInfo: true }, unnamed, { ...unnamed, enableReadyCheck: false }];
  for (const redisOptions of mode === "cluster" ? variants : []) {
    await assert.rejects(new Cluster([address], { redisOptions }).watch(key), /^ReplyError: ERR WATCH is refused/);
  }
  const watcher = mode === "cluster" ? new Redis({ ...address, protocol: 2 }) : client;
  for (const hasConflict of [true, false]) {
    await watcher.watch(key);
    if (hasConflict) await client.hset(key, "status", "held");
    addResult(await watcher.multi().rpush(events, "delivered").exec());
  }
} else {
  const client = await (mode === "cluster" ? createCluster({ rootNodes: [{ socket: address }] }) : createClient({ socket: address })).connect();
  results.push(await client.multi().rPush(events, "created").hSet(key, "status", "created").incr(`${key}:count`).execAsPipeline());
  for (let count = 0; count < 2; count++) {
    const transaction = mode === "cluster" ? client.multi().addCommand(key, false, once) : client.multi().addCommand(once);
    results.push(await transaction.rPush(events, "sorted").hSet(key, "status", "sorted").exec());
  }
  // The cluster client has no WATCH, and could move the EXEC of a node's client to another node.
  if (mode === "cluster") {
    await assert.rejects((await client.nodeClient(client.masters[0])).watch(key), /^Error: ERR WATCH is refused/);
  }
  const watcher = await createClient({ socket: address }).connect();
  for (const hasConflict of [true, false]) {
    await watcher.watch(key);
    if (hasConflict) await client.hSet(key, "status", "held");
    results.push(await watcher.multi().rPush(events, "delivered").exec().catch((error) => (error instanceof WatchError ? null : error.message)));
  }
}
console.log(JSON.stringify(results));
process.exit();
