// Driver of ioredis and node-redis. Usage: node_driver.js LIBRARY HOST PORT AUTHORITY_FILE, with the password in REDIS_PASSWORD.
import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";

const [library, host, portText, authorityFile] = process.argv.slice(2);
const seed = { host, port: Number(portText) };
const ca = readFileSync(authorityFile);
const password = process.env.REDIS_PASSWORD;

/** @type {Record<string, () => Promise<{get(key: string): Promise<unknown>, set(key: string, value: string): Promise<unknown>}>>} */
const connectors = {
  async ioredis() {
    const { Cluster } = await import("ioredis");
    return new Cluster([seed], { redisOptions: { tls: { ca }, password, connectionName: "parcels" } }).on("error", console.error);
  },
  async "node-redis"() {
    const { createCluster } = await import("redis");
    const defaults = { socket: { tls: true, ca }, password, name: "parcels" };
    return createCluster({ rootNodes: [{ socket: seed }], defaults }).on("error", console.error).connect();
  },
};

const client = await connectors[library]();
for await (const line of createInterface({ input: process.stdin })) {
  const [name, key, value] = line.split(" ");
  try {
    console.log(`+${(await (name === "SET" ? client.set(key, value) : client.get(key))) ?? ""}`);
  } catch (error) {
    console.log(`-${JSON.stringify(String(error))}`);
  }
}
process.exit();
