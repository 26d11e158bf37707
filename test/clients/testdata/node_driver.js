// Driver of ioredis and node-redis.
// Usage: node_driver.js LIBRARY cluster|standalone HOST PORT AUTHORITY_FILE, with the password in REDIS_PASSWORD.
import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";

const [library, mode, host, portText, authorityFile] = process.argv.slice(2);
const seed = { host, port: Number(portText) };
const ca = readFileSync(authorityFile);
const password = process.env.REDIS_PASSWORD;

/** @typedef {Record<string, (key: string, value: string) => Promise<unknown>>} Operations */

/** @type {(scans: AsyncIterable<string[]>[]) => Promise<number>} */
async function countKeys(scans) {
  let keyCount = 0;
  for (const scan of scans) {
    for await (const keys of scan) keyCount += keys.length;
  }
  return keyCount;
}

/** @type {Record<string, () => Promise<Operations>>} */
const connectors = {
  async ioredis() {
    const { Cluster, Redis } = await import("ioredis");
    const redisOptions = { tls: { ca }, password, connectionName: "parcels" };
    const client = (mode === "cluster" ? new Cluster([seed], { redisOptions }) : new Redis({ ...seed, ...redisOptions })).on("error", console.error);
    /** @type {(batch: import("ioredis").ChainableCommander, key: string) => Promise<unknown>} */
    const pushElements = async (batch, key) => {
      const [error, elements] = (await batch.rpush(key, 1).rpush(key, 2).rpush(key, 3).lrange(key, 0, -1).exec()).at(-1);
      if (error) throw error;
      return elements;
    };
    return {
      SET: (key, value) => client.set(key, value),
      GET: (key) => client.get(key),
      PIPELINE: (key) => pushElements(client.pipeline(), key),
      TRANSACTION: (key) => pushElements(client.multi(), key),
      SCAN: (match) => countKeys((mode === "cluster" ? client.nodes("master") : [client]).map((node) => node.scanStream({ match, count: 100 }))),
    };
  },
  async "node-redis"() {
    const { createClient, createCluster } = await import("redis");
    const defaults = { socket: { tls: true, ca }, password, name: "parcels" };
    const created = mode === "cluster"
      ? createCluster({ rootNodes: [{ socket: seed }], defaults })
      : createClient({ ...defaults, socket: { ...seed, ...defaults.socket } });
    const client = await created.on("error", console.error).connect();
    /** @type {(key: string) => ReturnType<typeof client.multi>} */
    const queueElements = (key) => client.multi().rPush(key, "1").rPush(key, "2").rPush(key, "3").lRange(key, 0, -1);
    return {
      SET: (key, value) => client.set(key, value),
      GET: (key) => client.get(key),
      PIPELINE: async (key) => (await queueElements(key).execAsPipeline()).at(-1),
      TRANSACTION: async (key) => (await queueElements(key).exec()).at(-1),
      async SCAN(pattern) {
        const nodes = mode === "cluster" ? await Promise.all(client.masters.map((master) => client.nodeClient(master))) : [client];
        return countKeys(nodes.map((node) => node.scanIterator({ MATCH: pattern, COUNT: 100 })));
      },
    };
  },
};

const operations = await connectors[library]();
for await (const line of createInterface({ input: process.stdin })) {
  const [name, key, value] = line.split(" ");
  try {
    console.log(`+${(await operations[name](key, value)) ?? ""}`);
  } catch (error) {
    console.log(`-${JSON.stringify(String(error))}`);
  }
}
process.exit();
